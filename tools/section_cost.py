"""What sections cost a round's builder, and what they give a laptop, with the large fleet's teams and records.

It builds rounds with no bucket, at 10 a second: 6 jobs a second for each 50 commits, and a layer every 30 s.
"""

import statistics
import time
from collections.abc import Iterator
from random import Random

from msgspec import json
from msgspec.structs import replace

from bucketlog.protocol.channels import CHANNELS_KEY, SLOTS, Channel, Channels
from bucketlog.protocol.frames import Draft, Note, Verdict
from bucketlog.protocol.head import HEADER_ROOM, CombinerInfo, Head, first_head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.position import genesis
from bucketlog.protocol.records import SYSTEM, Entry, Row
from bucketlog.protocol.sections import RECENT_KEYS, Verified, read_directory, read_section
from bucketlog.tuning import Tuning
from bucketlog.writer.round.section_keeper import SectionKeeper
from bucketlog_lab.bench.dataset import area_prefix, run_key, written_value, zipf_rank
from bucketlog_lab.bench.large_fleet import teams

ROUNDS_PER_S = 10
CHANNEL = Channel([area_prefix(0)[:-4] + "*/", area_prefix(teams.SHARED)], SLOTS)


class Settings:
    def __init__(self, declared: dict[str, Channel]) -> None:
        self._entry = (json.encode(declared), 1) if declared else None

    def get(self, key: bytes) -> Entry | None:
        return self._entry if key == CHANNELS_KEY else None

    def scan(self, start: bytes, end: bytes) -> Iterator[Row]:
        return iter(())


def draft_of(head: Head, commits: int, rng: Random) -> Draft:
    draft = Draft(head.position.lineage, head.position.commit, head.position.digest)
    for _ in range(commits):
        area = teams.draw_area(rng, [])
        draft.decide(bytes(8) + rng.randbytes(8), Verdict.COMMITTED, Note(f"runner-{rng.randrange(9999)}"))
        keys = [run_key("run", zipf_rank(rng), area).encode() for _ in range(3)]
        keys += [SYSTEM + b"jobs/run/" + rng.randbytes(8).hex().encode() for _ in range(8) if rng.random() < 6 / 50]
        draft.changes.extend(
            keys, [json.encode(written_value(rng, "runner")) for _ in keys], [draft.commit] * len(keys)
        )
    return draft


def measure(name: str, rates: list[int], settings: Settings) -> None:
    """`rates` has each second's commits. The figures are for the last third."""
    rng, tuning, combining = Random(1), Tuning(sections_after_s=0), CombinerInfo(b"c" * 8, crowd=50)
    keeper, head = SectionKeeper(tuning), first_head(genesis(b"s" * 16, b"l" * 8, 0.0))
    costs, sizes, shifts, hops = list[float](), list[int](), 0, 0
    for rate in (rate for rate in rates for _ in range(ROUNDS_PER_S)):
        before = head
        at, draft = head.position, draft_of(head, rate // ROUNDS_PER_S, rng)
        index = replace(head.index, sealed_through=at.round)
        if at.round % (30 * ROUNDS_PER_S) == 1:
            index = replace(index, snapshots=[index.snapshots[0], index.snapshots[-1], SnapshotRef("layer", at, 1)])
        frame, began = draft.frame(at, at.time + 1 / ROUNDS_PER_S), time.process_time()
        layout, spent = keeper.after(head, frame, draft.changes, index, settings), time.process_time() - began
        head, began = head.then(frame, index, combining, tuning, layout.sections_end), time.process_time()
        head = replace(head, sections=layout.encode(head.header())) if layout.sections_end else head
        costs.append(spent + time.process_time() - began)
        sizes.append(len(head.encode()))
        shifts += head.sections_end != before.sections_end
        old, new = (read_directory(each.sections) for each in (before, head))
        hops += sum(row.offset != new[id].offset for id, row in old.items())
        if at.round == len(rates) * ROUNDS_PER_S * 2 // 3:
            first, costs, sizes, shifts, hops = head, [], [], 0, 0
    line = f"{name:24} {1000 * statistics.mean(costs):6.3f} ms a round; head {statistics.mean(sizes) / 1000:5.0f} kB"
    logged = head.position.log_bytes - first.position.log_bytes
    line += f" (at most {max(sizes) / 1000:.0f}); log {per_s(first, head, logged)}"
    if head.sections_end:
        line += f"; {hops} sections moved, and the frames {shifts} times"
        scopes = [
            Channels.of(settings).covering([area_prefix(team).encode()])
            for team in rng.choices(teams.TEAMS, teams._SIZES, k=200)
        ]
        gained = {id: total(head, id) - total(first, id) for id in read_directory(head.sections)}
        line += f"; a laptop {per_s(first, head, statistics.mean(gained[it[0].id] for it in scopes if it))}"
        began = time.process_time()
        SectionKeeper(tuning)._inherited(head, Channels.of(settings))
        line += f"; inheriting {1000 * (time.process_time() - began):.0f} ms"
        line += f"; recent keys {per_s(first, head, gained[RECENT_KEYS])}"
    print(line)


def total(head: Head, id: bytes) -> int:
    data = head.sections[read_directory(head.sections)[id].offset - HEADER_ROOM :]
    return found.header.channel_bytes if isinstance(found := read_section(data, id, head.position), Verified) else 0


def per_s(first: Head, last: Head, size: float) -> str:
    return f"{size / 1000 / (last.position.time - first.position.time):.1f} kB/s"


if __name__ == "__main__":
    for name, rates in {
        "50 commits/s": [50] * 240,
        "and a peak of 1,000": [50] * 180 + [1000] * 2 + [50] * 88,
        "500 commits/s": [500] * 150,
        "rounds of 1,000 commits": [10_000] * 12,
    }.items():
        measure(name, rates, Settings({"teams": CHANNEL}))
        measure("  with no channels", rates, Settings({}))
