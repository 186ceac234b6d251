"""Other writers' proposals, from when they are found until a round decides them. There is no I/O here."""

import math
from collections.abc import Iterable

from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Post, Proposal, Turn
from bucketlog.writer.policy import timing

_AVERAGED_POSTS = 500


class WaitingRoom:
    def __init__(self) -> None:
        self._proposals: dict[bytes, tuple[Proposal, float]] = {}  # by id, each with its expiry
        self.blocked = 0  # of them, when it last looked: each follows one that has not come
        self._turns: dict[bytes, tuple[Turn, float]] = {}  # by writer, in the order of asking
        self._heard_at: dict[bytes, float] = {}  # by writer, least recent first
        self.last_post_at = -math.inf
        self.last_writer = b""
        self.lone_posts = 0  # in a row from that writer, who could have swapped instead
        self._posts = 0
        self.carried_share = self.starved_share = 0.0  # of recent posts
        self._volunteered: Post | None = None

    def __len__(self) -> int:
        return max(0, len(self._proposals) - self.blocked)

    @property
    def is_empty(self) -> bool:
        return not (self._proposals or self._turns)

    def admit(self, post: Post, now: float, is_carried: bool = False) -> None:
        self._posts += 1
        self.carried_share += (is_carried - self.carried_share) / min(self._posts, _AVERAGED_POSTS)
        self.starved_share += (post.lacks_cores - self.starved_share) / min(self._posts, _AVERAGED_POSTS)
        for entry in post.entries:
            if isinstance(entry, Turn):
                self._turns[post.writer] = entry, post.expires
            # A post that comes late must not undo a cancellation.
            elif not (entry.request and (held := self._proposals.get(entry.id)) and held[0].request is None):
                self._proposals[entry.id] = entry, post.expires
        self._heard_at.pop(post.writer, None)
        self._heard_at[post.writer] = self.last_post_at = now
        self.lone_posts = self.lone_posts + 1 if post.writer == self.last_writer and not post.wants_answer else 1
        self.last_writer = post.writer
        if post.can_deputise:
            self._volunteered = post

    def volunteer(self) -> bytes:
        post = self._volunteered
        return post.writer if post and any(entry.id in self._proposals for entry in post.entries) else b""

    def prune(self, recent: RecentRounds, time: float) -> None:
        """Keep what can still be decided. One that has seen a later round than `recent` may yet be."""

        def is_open(entry: Proposal | Turn, expires: float) -> bool:
            return expires > time and (recent.may_decide(entry) or entry.seen_round > recent.last_round)

        # Posts arrive in any order, so each is put behind the one that it follows.
        kept: dict[bytes, tuple[Proposal, float]] = {}
        blocked: dict[bytes, list[tuple[Proposal, float]]] = {}  # by the id that they follow
        for id, held in self._proposals.items():
            if not is_open(*held):
                continue
            if (ahead := held[0].follows) and ahead not in kept and not held[0].may_follow(recent.verdict_on(ahead)):
                blocked.setdefault(ahead, []).append(held)
                continue
            kept[id] = held
            for freed in (run := blocked.pop(id, []) if blocked else []):
                kept[freed[0].id] = freed
                run += blocked.pop(freed[0].id, ())
        self._proposals = kept | {held[0].id: held for run in blocked.values() for held in run}
        self.blocked = len(self._proposals) - len(kept)
        self._turns = {writer: held for writer, held in self._turns.items() if is_open(*held)}

    def proposals(self) -> list[Proposal]:
        """Those that are not blocked, if it has just been pruned."""
        return [proposal for proposal, _ in self._proposals.values()][: len(self)]

    def first_expiry(self) -> float:
        return min((expires for _, expires in self._proposals.values()), default=math.inf)

    def next_turn(self) -> tuple[bytes, int] | None:
        return next(((writer, turn.ms) for writer, (turn, _) in self._turns.items()), None)

    def served(self, proposals: Iterable[Proposal], guest: bytes) -> None:
        for proposal in proposals:
            if not proposal.writer:
                self.lone_posts = 0
            elif (held := self._proposals.get(proposal.id)) and held[0] is proposal:
                del self._proposals[proposal.id]
        self._turns.pop(guest, None)

    def crowd(self, now: float, extra_s: float) -> int:
        """The writers heard from within the time that one of them takes to post again, or still waiting.

        Those that are kept waiting for `extra_s` do not post, but are still there.
        """
        rounds = 2 if timing.is_calm(heard := len(self._heard_at)) else 3  # a crowd may wait for its round's successor
        since = now - timing.post_gap_s(heard) - rounds * (timing.ROUND_S + timing.SPARE_S) - extra_s
        while self._heard_at and self._heard_at[writer := next(iter(self._heard_at))] < since:
            del self._heard_at[writer]
        return max(len(self._heard_at), len({proposal.writer for proposal, _ in self._proposals.values()}))
