"""The commits that a recovery has come across and does not keep. It goes on without them only when it is told to."""

from contextlib import suppress
from functools import partial

from msgspec import Struct

from bucketlog.bucket.client import DamagedObject, Missing, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, Diverged, Unavailable
from bucketlog.local.state_db import has_come_from
from bucketlog.protocol.frames import Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.resets.ancestry import Ancestry, descends
from bucketlog.snapshots.folding import in_thread

_CLOCK_LAG_S = 1.0


class _Branch(Struct, frozen=True):
    url: str
    tip: Position
    shared_round: int  # the last that is known to be the local copy's too
    is_older_recovery: bool = False  # only its snapshot is left, which was made from an older state than the copy's
    is_unproven: bool = False  # its records fit the local copy's, and nothing more is known


class LeftOut:
    """Show it each trace of a commit once the local copy has come as far as it can."""

    def __init__(self, checkout: Checkout, ancestry: Ancestry) -> None:
        self._checkout = checkout
        self._ancestry = ancestry
        self._began_at = checkout.position
        self._branches: list[_Branch] = []
        self._proofs: dict[Position, bool] = {}

    async def compare(self, earlier: Head, reached: Head) -> None:
        """With a `head` that the local copy has just reached, while the client is at that place."""
        with suppress(Corrupt, Unavailable):
            try:
                if await self._checkout.is_proven_prefix(earlier.position, reached):
                    self._proofs[earlier.position] = True
            except Diverged:
                self._proofs[earlier.position] = False

    async def note_snapshot(
        self, url: str, head: Head, held: Position, stored_at: float, unopened_from: Position | None
    ) -> None:
        """`head` would restore it. The client must be at its place.

        That of a recovery which never opened is just a snapshot of the position from which it was begun.
        """
        tip = head.position
        if tip.digest == held.digest or self._ancestry.has_contents_of(tip):
            return
        if tip.round < held.round + RECOVERY_GAP or self._ancestry.is_later(tip, held):
            self.note_remains(url, tip, held)
        # A recovery's, from an older state. It is of no account if the store went on without it, or came from it.
        elif stored_at > held.time and not await self._came_from(url, head, unopened_from):
            is_beyond = not self._ancestry.is_contradicted
            self._branches.append(_Branch(url, tip, held.round if is_beyond else 0, is_older_recovery=True))

    def note_remains(self, url: str, tip: Position, held: Position) -> None:
        """A round that holds a commit, or a snapshot, which no sound `head` need refer to."""
        is_ours = self._ancestry.has(tip.round, tip.chain)
        since = held if is_ours is None else self._began_at
        if not is_ours and tip.round + RECOVERY_GAP <= since.round:  # that recovery has dealt with what came before
            is_ours = not self._ancestry.is_dated_later(tip, held)
        elif is_ours is None:
            is_ours = not (tip.round > held.round or self._ancestry.is_later(tip, held))
        branches = [each for each in self._branches if each.url == url and not each.is_unproven]
        is_noted = any(each.shared_round < tip.round <= each.tip.round for each in branches)
        if not (is_ours or is_noted):
            is_beyond = tip.round > held.round and not self._ancestry.is_contradicted
            self._branches.append(_Branch(url, tip, held.round if is_beyond else 0))

    def goes_on_from(self, before: Head, head: Head) -> bool:
        """Whether it continues a `head` that is left out."""
        is_next = any(frame.follows(before.position) for frame in head.frames)
        return is_next and before.position in [branch.tip for branch in self._branches]

    def is_in_doubt(self, head: Head, held: Position) -> bool:
        return self._is_ours(head, held) is None

    async def note_head(self, url: str, head: Head, held: Position, *, is_copy: bool, is_closed: bool) -> None:
        """The client must be at its place."""
        is_ours = self._is_ours(head, held)
        trace = partial(has_come_from, self._checkout.folder, self._checkout.env, head.position, self._ancestry.has)
        if is_ours is None and await self._checkout.env.offload(trace):
            is_ours = self._proofs[head.position] = True
        needs_proof = is_copy or not is_closed  # a rollback may have brought back another history
        if is_ours is None and not is_closed:
            # The records show nothing of a commit whose keys have all been written since.
            is_ours = not self._ancestry.has_skipped(head.position) and await self._has_records_of(url, head)
            if is_ours and needs_proof:
                self._branches.append(_Branch(url, head.position, 0, is_unproven=True))
        if is_ours is False or (is_ours is None and needs_proof):
            self._add(url, head, held)

    def note_new_head(self, url: str, head: Head, before: Head | None, held: Position) -> None:
        """One that has come since the survey."""
        has_new_commits = not before or _state(before.position) != _state(head.position)
        if has_new_commits and not self._is_ours(head, held):
            self._add(url, head, held)

    async def _came_from(self, url: str, head: Head, source: Position | None) -> bool | None:
        """Only its source says which commit a recovery's snapshot shows, since its own numbers have jumped."""
        if source and self._ancestry.has(source.round, source.chain) is False:
            return False
        return await self._has_records_of(url, head, source)

    async def _has_records_of(self, url: str, head: Head, at: Position | None = None) -> bool | None:
        """Slow. Whether they show that the local copy descends from it; None if they do not tell."""
        try:
            theirs = await self._checkout.view_at(head, head.index.snapshots[-1], head.position.round)
            return await in_thread(
                self._checkout, partial(descends, self._checkout.local.view(), theirs, (at or head.position).commit)
            )
        except (Missing, DamagedObject):
            return None
        except Unavailable as error:  # it may have rotted, which must not stop a recovery for ever
            logger.warning("%s could not be compared with this checkout: %s", url, error)
            return False

    def _is_ours(self, head: Head, held: Position) -> bool | None:
        at = head.position
        if not at.commit or _state(at) == _state(held) or self._shared(head)[1] == at.commit:
            return True
        if (
            at.round > held.round
            or self._ancestry.is_later(at, held)
            or self._ancestry.has(at.round, at.chain) is False
        ):
            return False
        return self._proofs.get(at)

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
        return all(branch.is_older_recovery for branch in self._branches)

    def __str__(self) -> str:
        if self._branches and self._are_older_recoveries:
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
            elif all(branch.is_unproven for branch in self._branches):
                advice = f"Its records fit this checkout's, but the log that would prove it is lost. {advice}"
            raise Diverged(f"Nothing was recovered: {self}", advice=advice)


def _state(at: Position) -> tuple[int, bytes]:
    return at.commit, at.digest
