"""Plans merges of segments, so that `head` stays small and any catch-up takes few requests.

A segment may be a few times as large as all the log after it. So whoever needs part of one is far enough behind
that downloading all of it wastes little, and the number of segments grows only with the logarithm of the distance.
"""

from bucketlog.protocol.index import Index
from bucketlog.protocol.segments import SegmentRef
from bucketlog.tuning import Tuning

_SIZE_PER_DEPTH = 4
_FULL_SEGMENTS = 128  # beyond this many, segments grow larger instead
_LARGEST_GROWTH = 8


def plan_merges(index: Index, tuning: Tuning) -> list[list[SegmentRef]]:
    """Runs of segments to merge, newest first. None crosses a snapshot, where restores start and history ends."""
    total_bytes = sum(segment.size for segment in index.segments)
    most_bytes = tuning.merge_most_bytes
    most_bytes = min(max(most_bytes, total_bytes // _FULL_SEGMENTS), most_bytes * _LARGEST_GROWTH)
    barriers = [snapshot.position.round for snapshot in index.snapshots]
    runs: list[list[SegmentRef]] = []
    depth_bytes = room_bytes = 0
    for segment in reversed(index.segments):
        crosses = bool(barriers) and segment.last_round <= barriers[-1]
        while barriers and segment.last_round <= barriers[-1]:
            barriers.pop()
        if crosses or not runs or segment.size > room_bytes:
            runs.append([])
            room_bytes = min(most_bytes, max(tuning.merge_least_bytes, depth_bytes * _SIZE_PER_DEPTH))
        runs[-1].insert(0, segment)
        room_bytes -= segment.size
        depth_bytes += segment.size
    return [run for run in runs if len(run) > 1]
