"""The rule by which a copy moves on: it passes only those of its checkout's claims that were proved to be in the log.

A *claim* is a round that the checkout has shown or saved: the copy's own, the last thin one, or the one that is owed.
After a rollback any of them may be of a lost history, and once the copy has passed it, nothing can tell.
They lie in three files, which any process may change, and may be stopped at any line. So:

1. Whoever moves the copy first *sets out*, by noting the round that it is going to. Only then does it read the claims.
   It swaps the state that it read them with, so the copy's own round cannot change unseen.
2. Whoever claims an owed round notes it first, and relies on that only if nobody has set out to pass it.
3. Thin rounds show as soon as they are stored, so their writer looks first. Setting out adds an entry to their file,
   which makes the append of anyone who looked too early fail.
4. Thin rounds may pass an owed round that is noted just then. So no later round takes the place of one that they
   contradict.

So of a move and a claim that race, at least one sees the other. Nobody waits, and owing a round takes no room.
"""

from contextlib import suppress

from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.local.disk import disk_errors, exists
from bucketlog.local.files import Files
from bucketlog.local.owed import NotedRound, Owed, OwedRound
from bucketlog.local.state import THIN_FOLDER, CopyState
from bucketlog.protocol.position import Position

Claim = Position | Owed


class Unproved(Exception):
    """The copy was not switched, since that would pass these claims."""

    def __init__(self, claims: list[Claim]) -> None:
        self.claims = claims


class Claims:
    def __init__(self, files: Files, owed: OwedRound) -> None:
        self._files, self._owed = files, owed
        self._passing = NotedRound(files.folder / "passing")  # with a chain, if all who go that far agree on it

    def set_out(self, state: CopyState | None, goal: Position) -> list[Claim]:
        """Like `on_the_way`, but no other claim will be made there while the copy has that state."""
        if state and state.position.round >= goal.round:
            return []
        with disk_errors(self._files.folder), suppress(FileNotFoundError):  # a deleted checkout answers no read
            while (noted := self._passing.raise_to(goal.round, goal.chain)).round == goal.round:
                if not noted.is_contradicted_by(goal.chain) or self._passing.drop_chain(noted):
                    break
        if state and state.has_thin and state.keep is not None:
            with suppress(Corrupt):  # then nobody can append
                self._files.thin.interrupt()
        claims = self.on_the_way(state, goal)
        return claims if state else [*claims, *self._in_unreadable_state(goal)]

    def _in_unreadable_state(self, goal: Position) -> list[Claim]:
        """A process that read the file before it was damaged goes on appending. A round beyond the goal is owed."""
        if (reached := self._files.database.furthest_stated()) is None or reached == goal:
            return []
        if reached.round <= goal.round:
            return [reached]
        self._owed.add(reached.round, reached.chain, must_stay=lambda owed: owed.round > goal.round)
        return []

    def on_the_way(self, state: CopyState | None, goal: Position) -> list[Claim]:
        """Those that a copy would pass in going there. It has no state if it is new, or that is unreadable."""
        at = state.position if state else replace(goal, round=0)
        beyond = self._last_thin(state, at), self._owed.highest()
        own = [at] if state and at.round < goal.round else []
        return [*(claim for claim in beyond if claim and at.round < claim.round <= goal.round), *own]

    def may_be_passed(self, round: int, chain: bytes = b"") -> bool:
        """Whether a move that has read the claims already may pass that round, and perhaps in another history."""
        passing = self._passing.on_disk()
        is_same = bool(passing.chain) and not passing.is_contradicted_by(chain)
        return round < passing.round or (round == passing.round and not is_same)

    def _last_thin(self, state: CopyState | None, at: Position) -> Position | None:
        if not (state.has_thin if state else exists(self._files.folder / THIN_FOLDER)):
            return None
        thin = self._files.thin
        with suppress(Corrupt):
            if state:
                return last.position if (last := thin.ahead_of(state, thin.contents())) else None
        return last.position if (last := thin.furthest_beyond(at)) else None
