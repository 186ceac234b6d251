"""What a recovery will commit, worked out from its survey. Nothing here reads or writes the bucket."""

from pathlib import Path
from random import Random

from msgspec.structs import replace

from bucketlog.leases.grants import recovery_writes
from bucketlog.local.view import LocalView
from bucketlog.places.departures import forgetting, recording, recording_noted
from bucketlog.places.failovers import FormerHome, dropping, former_homes, noting_open
from bucketlog.protocol.frames import Draft, Frame, Note
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import Index, Lineage
from bucketlog.protocol.mirroring import MIRROR_KEY, Mirroring
from bucketlog.protocol.places import Home
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.records import Writes
from bucketlog.recovery.lineages import ancestors, beyond_trail
from bucketlog.recovery.numbering import commit_before
from bucketlog.recovery.survey import RecoverySurvey
from bucketlog.resets.noted_lineages import last_noted_in, noting
from bucketlog.resets.replacement import Replacement
from bucketlog.resets.reset import decide_reset
from bucketlog.snapshots.uploads import Uploaded
from bucketlog.stored_log.end_marks import summary_of_segments


class Plan:
    """The new lineage's numbers, its own writes, and its first `head`."""

    def __init__(
        self,
        survey: RecoverySurvey,
        view: LocalView,
        folder: Path,
        date: float,
        latest_date: float,
        is_copy: bool,
        random: Random,
    ) -> None:
        """`is_copy` if the store's earlier places may go on being another's."""
        self._survey, self._view = survey, view
        held, salvage = view.position, survey.salvage
        # One more for each millisecond since the checkout's last round, so that lost numbers are never given again.
        gap = RECOVERY_GAP + max(0, int(1000 * (latest_date - held.time)))
        self._opening = salvage.origins.last_opening_from(held)  # whose followers are then only behind
        self.held, self.fork = held, (self._opening and self._opening.first) or held
        self.start = replace(
            held,
            lineage=random.randbytes(8),
            round=max(salvage.highest_round, self.fork.round) + gap,
            commit=commit_before(date, max(salvage.highest_commit, self.fork.commit), gap),
            chain=random.randbytes(16),
        )
        self.commit, self.id = self.start.commit + 1, new_id(self.start.round, 1, random)
        self._writes = [recovery_writes(view), self._leaving_mirrors(), self._noting_places(is_copy)]
        self._writes.append(self._noting_former_homes())
        if not survey.waivers.force and (noted := recording_noted(view, folder, {})):
            self._writes.append(noted.writes)  # the rounds that recorded them may be lost or discarded

    def _leaving_mirrors(self) -> Writes:
        if not (self._survey.is_elsewhere and (mirroring := Mirroring.of(self._view)).urls):
            return Writes()
        left = Mirroring() if self._survey.waivers.force else mirroring.changed_to(None)  # the original may use them
        return Writes([MIRROR_KEY], [left.encode()])

    def _noting_places(self, is_copy: bool) -> Writes:
        earlier, view = self._survey.predecessors, self._view
        if not self._survey.waivers.force:
            return recording(each for each in earlier.departures(self.held, self.start.round) if not view.get(each.key))
        if not is_copy:
            return Writes()
        # A live original keeps all its earlier places. One that is silent may still be at its own.
        return forgetting(view, None if any(place.is_live for place in earlier.places) else earlier.unread)

    def _noting_former_homes(self) -> Writes:
        waivers, start = self._survey.waivers, self.start
        if waivers.is_failover:
            homes = self._survey.predecessors.open_homes()
            return noting_open(FormerHome(home, self.held, start.lineage, start.round) for home in homes)
        return dropping(former_homes(self._view) if waivers.force else ())  # a rehearsal leaves those to its original

    def head(
        self,
        records: Replacement,
        uploaded: Uploaded,
        home: Home,
        note: Note,
        time: float,
        on_trail: list[Frame],
        found_end_free: bool,
        segments: list[str] | None,
    ) -> Head:
        """For each try of the swap, since more commits may have been left out by then."""
        survey, held, start, commit = self._survey, self.held, self.start, self.commit
        disputed, noted = survey.left_out.rounds, last_noted_in(self._view)
        earlier = self._opening.lineages if self._opening else ancestors(noted, survey.salvage, held, disputed)
        own = Lineage(start.lineage, self.fork, "recover", commit, held.commit, beyond_trail(disputed, on_trail))
        seen = None if segments is None else summary_of_segments(segments, self.fork)
        own = replace(own, number=survey.number, segments_seen=seen, is_failover=survey.waivers.is_failover)
        lineages = [*earlier, own]
        purging = purge.stating(time, home.id, held.round, start.round) if (purge := survey.due_purge) else Writes()
        for writes in *self._writes, noting(lineages), purging:
            records = records.with_writes(writes, commit)
        draft = Draft(start.lineage, start.commit, records.digest(commit), carried=records.carried())
        draft.found_end_free = found_end_free
        decide_reset(draft, self.id, note, uploaded)
        frame, features = draft.frame(start, time), self._view.status.features
        index = Index(lineages, [], [], start.round, start.round, survey.history_s(), home=home, features=features)
        index = replace(index, snapshots=[uploaded.edit(start, index, frame.time, commit).snapshot])
        return Head(frame.position(held.store_id), CombinerInfo(), [frame], index)
