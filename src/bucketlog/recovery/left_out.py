"""The commits that a recovery has come across and does not keep. It goes on without them only when it is told to."""

from functools import partial

from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.errors import Diverged
from bucketlog.leases.grants import RECOVERY
from bucketlog.local.state_db import has_come_from
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.records import version_of
from bucketlog.recovery.salvage import Remains, Salvage
from bucketlog.recovery.superseded import superseded_in
from bucketlog.resets.noted_lineages import noted_in

_CLOCK_LAG_S = 1.0


class _Branch(Struct, frozen=True):
    url: str
    tip: Position
    shared_round: int  # the last that is known to be the local copy's too
    is_older_recovery: bool = False  # only its snapshot is left, which was made from an older state than the copy's
    is_unproven: bool = False  # nothing shows whether the local copy came through it


class LeftOut:
    """Show it each trace of a commit once the local copy has come as far as it can. Only proof clears one."""

    def __init__(self, checkout: Checkout, salvage: Salvage) -> None:
        self._checkout = checkout
        self._salvage = salvage
        self._ancestry = salvage.ancestry
        self._branches: list[_Branch] = []
        self.traces: set[tuple[int, bytes]] = set()  # their rounds and chains, so that no later recovery asks again

    def oldest_in_doubt(self, held: Position) -> int | None:
        """The round back to which the copy's past must be traced, to judge the remains."""
        tips = map(self._held_by, self._remains(held))
        return min((at.round for at in tips if self._has_passed(at, held) is None), default=None)

    async def note_remains(self, held: Position) -> None:
        """The rounds that hold a commit, and the snapshots, which no sound `head` need refer to."""
        for remains in self._remains(held):
            url, tip, at = remains.url, remains.tip, self._held_by(remains)
            is_ours = self._has_passed(at, held)
            if is_ours or (is_ours is None and await self._has_footprints_from(at)):
                continue
            self.traces.add((tip.round, tip.chain))
            branches = [each for each in self._branches if each.url == url and not each.is_unproven]
            if any(each.shared_round < tip.round <= each.tip.round for each in branches):
                continue
            is_older_recovery = tip.round >= held.round + RECOVERY_GAP and not self._ancestry.is_later(tip, held)
            shared = held.round if tip.round > held.round and not self._ancestry.is_contradicted else 0
            self._branches.append(_Branch(url, tip, shared, is_older_recovery, is_unproven=is_ours is None))

    def _remains(self, held: Position) -> list[Remains]:
        salvage, ancestry, view = self._salvage, self._ancestry, self._checkout.local.view()
        # Each of the copy's recoveries begins with one commit. The first release noted that only by its lease record.
        starts = {held.lineage: version_of(view, RECOVERY)} | {each.id: each.commit for each in noted_in(view)}
        discarded = salvage.origins.discarded_by([*ancestry.lineages, *starts])
        superseded = superseded_in(view)

        def needs_proof(each: Remains) -> bool:
            if each.is_snapshot and (each.tip.digest == held.digest or ancestry.has_contents_of(each.tip)):
                return False
            if not superseded.isdisjoint(salvage.remains[each]):
                return False
            is_start = each.tip.commit in ((start := starts.get(each.tip.lineage, -1)) - 1, start)
            return not is_start and (each.tip.round, each.tip.chain) not in discarded

        # In an order that does not depend on the replies', or a dry run would show other effects than its recovery has.
        return sorted(filter(needs_proof, salvage.remains), key=lambda it: (-it.tip.round, it.tip.chain, it.url))

    def _held_by(self, remains: Remains) -> Position:
        """The snapshot of a recovery that never opened holds just the position from which that was begun."""
        source = self._salvage.origins.source_of_unopened(remains.tip.lineage)
        return source if source and remains.is_snapshot and source.digest == remains.tip.digest else remains.tip

    def _has_passed(self, at: Position, held: Position) -> bool | None:
        if self._ancestry.was_set_aside(at):
            return True
        known = self._ancestry.has(at.round, at.chain)
        return False if known is None and (at.round > held.round or self._ancestry.is_later(at, held)) else known

    async def _has_footprints_from(self, at: Position) -> bool:
        checkout = self._checkout
        return await checkout.env.offload(partial(has_come_from, checkout.folder, checkout.env, at, self._ancestry.has))

    def goes_on_from(self, before: Head, head: Head) -> bool:
        """Whether it continues a `head` that is left out."""
        is_next = any(frame.follows(before.position) for frame in head.frames)
        return is_next and before.position in [branch.tip for branch in self._branches]

    def is_in_doubt(self, head: Head, held: Position) -> bool:
        return self._is_ours(head, held) is None

    async def note_head(self, url: str, head: Head, held: Position) -> None:
        is_ours = self._is_ours(head, held)
        if is_ours is None and await self._has_footprints_from(head.position):
            return
        if is_ours is None and not self._ancestry.has_skipped(head.position):
            self._branches.append(_Branch(url, head.position, 0, is_unproven=True))
        elif not is_ours:
            self._add(url, head, held)

    def note_new_head(self, url: str, head: Head, before: Head | None, held: Position) -> None:
        """One that has come since the survey."""
        has_new_commits = not before or _state(before.position) != _state(head.position)
        if has_new_commits and not self._is_ours(head, held):
            self._add(url, head, held)

    def _is_ours(self, head: Head, held: Position) -> bool | None:
        at = head.position
        if not at.commit or _state(at) == _state(held) or self._shared(head)[1] == at.commit:
            return True
        return self._has_passed(at, held)

    def _shared(self, head: Head) -> tuple[int, int]:
        """The last round that is known to be the local copy's too, and its commit."""
        at = head.position
        theirs = [(at.round, at.chain, at.commit)]
        theirs += [(f.round - 1, f.previous, f.commit - f.verdicts().count(Verdict.COMMITTED)) for f in head.frames]
        theirs += [(ref.last_round, ref.last_chain, ref.last_commit) for ref in head.index.segments]
        return max(
            ((round, commit) for round, chain, commit in theirs if self._ancestry.has(round, chain)), default=(0, 0)
        )

    def _add(self, url: str, head: Head, held: Position) -> None:
        shared = self._shared(head)[0]
        if not shared and self._ancestry.is_dated_later(head.position, held):
            # What it had before the local copy's last round is from before the rollback. This guess proves nothing: a
            # checkout that is at one of those rounds still keeps its copy.
            dated = [(frame.round, frame.time) for frame in head.frames]
            dated += [(ref.last_round, ref.last_time) for ref in head.index.segments]
            shared = max((round for round, time in dated if time + _CLOCK_LAG_S < held.time), default=0)
        self._branches.append(_Branch(url, head.position, shared))

    @property
    def commit(self) -> int | None:
        """The highest of them."""
        return max((branch.tip.commit for branch in self._branches), default=None)

    @property
    def effects(self) -> list[str]:
        """A round that holds no commit changes none of them."""
        tips = {(each.url, each.tip.commit, each.tip.digest.hex()) for each in self._branches}
        return [f"discard up to commit {commit} ({digest}) at {url}" for url, commit, digest in sorted(tips)]

    @property
    def rounds(self) -> tuple[int, int] | None:
        """The first and last that they may have been given."""
        if not (branches := [each for each in self._branches if not each.is_unproven]):
            return None
        return min(each.shared_round for each in branches) + 1, max(each.tip.round for each in branches)

    @property
    def _are_older_recoveries(self) -> bool:
        """Such a recovery may also have stored the spare of its last round."""
        others = [each for each in self._branches if not each.is_older_recovery]
        return len(others) < len(self._branches) and all(each.is_unproven for each in others)

    @property
    def _has_later_snapshot(self) -> bool:
        return any(at.round > self._checkout.position.round for at in self._salvage.unproven)

    @property
    def warning(self) -> str:
        """At a prompt, no refusal gives its advice."""
        if not self._branches:
            return ""
        way_out = " To start from the bucket's later snapshot instead, add --set-aside."
        has_way_out = self._has_later_snapshot and not self._are_older_recoveries
        return f" {self}. Those that are not will be DISCARDED.{way_out * has_way_out}"

    def __str__(self) -> str:
        if self._are_older_recoveries:
            return (
                f"{self._branches[0].url} holds the snapshot of an earlier recovery, from an older state than this "
                "checkout's, not all of whose commits are known to be in this checkout"
            )
        highest = {each.url: each.tip.commit for each in sorted(self._branches, key=lambda each: each.tip.commit)}
        places = " and ".join(f"{url} holds commits up to {commit}" for url, commit in highest.items())
        return f"{places}, not all of which are known to be in this checkout or follow from it"

    def refuse(self) -> None:
        if self._branches:
            advice = "Recover in a checkout that has them. Or export what you need from one, and add --discard."
            if self._are_older_recoveries:
                advice = (
                    "If that recovery finished, recover in a checkout that followed it. If not, add --discard here: "
                    "running it again there would drop this checkout's later writes."
                )
            elif self._has_later_snapshot:
                advice = (
                    "Recover in a checkout that has them. Or add --set-aside, which starts from the bucket's later "
                    "snapshot and keeps this checkout's records in a folder. --discard would lose the bucket's."
                )
            elif all(branch.is_unproven for branch in self._branches):
                advice = f"This checkout may have them all, but the log that would prove it is lost. {advice}"
            raise Diverged(f"Nothing was recovered: {self}", advice=advice)


def _state(at: Position) -> tuple[int, bytes]:
    return at.commit, at.digest
