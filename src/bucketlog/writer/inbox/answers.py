"""The two ends of an answer: the combiner that stores it, and the writer that fetches it in place of the log."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from functools import partial

from bucketlog.bucket.client import BucketClient, Retry
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Stored, Unknown
from bucketlog.errors import Error
from bucketlog.local.copy import LocalCopy
from bucketlog.local.owed import CHAIN_BYTES
from bucketlog.protocol import names
from bucketlog.protocol.answers import Answer, decode_answer
from bucketlog.protocol.head import HEADER_ROOM, HeadBytes
from bucketlog.protocol.judge import RecentRounds
from bucketlog.protocol.proposals import Post, Proposal
from bucketlog.replica.log import Log
from bucketlog.tasks import Children, Flag
from bucketlog.writer.call.pending import PendingWrites
from bucketlog.writer.inbox.place import REQUEST_TIMEOUT_S
from bucketlog.writer.policy.lag import Lag

_MOST_UPLOADS = 100  # at once
_MOST_QUEUED = 2000  # with those. They are begun only between rounds, and a peak's round has hundreds
_UPLOAD_TRIES = 4
_EARLIER_MARKS = 32  # before a post was made, since answers to its checkout's earlier posts may come after that


def _marks(recent: RecentRounds, decided: list[Proposal], round: int) -> dict[int, bytes]:
    rounds = {*range(min(each.seen_round for each in decided) - _EARLIER_MARKS, round + 1)}
    rounds.update(ancestor for each in decided for ancestor, _ in each.ancestors)
    return {number: chain[:CHAIN_BYTES] for number, chain in recent.chains(sorted(rounds)).items()}


class Answerer:
    """Each answer is named for the first of the post's proposals that its round decided."""

    def __init__(self, client: BucketClient, log: Log, children: Children) -> None:
        self._client, self._log, self._children = client, log, children
        self.owed: dict[bytes, tuple[list[Proposal], float]] = {}  # by the post's first id, with its expiry
        self._queued, self._room = 0, asyncio.Semaphore(_MOST_UPLOADS)

    def note(self, post: Post) -> None:
        if post.wants_answer and (proposals := [entry for entry in post.entries if isinstance(entry, Proposal)]):
            self.owed[proposals[0].id] = proposals, post.expires

    def answer(self, recent: RecentRounds) -> None:
        """Also what an earlier combiner decided, since it may have died before it answered."""
        time = self._client.time()
        for first_id, (proposals, expires) in list(self.owed.items()):
            by_round: dict[int | None, list[Proposal]] = defaultdict(list)
            for proposal in proposals:
                by_round[recent.round_deciding(proposal.id) if self._queued < _MOST_QUEUED else None].append(proposal)
            self.owed[first_id] = (undecided := by_round.pop(None, [])), expires
            if not undecided or expires <= time:
                del self.owed[first_id]
            for round, decided in by_round.items():
                self._queued += 1
                self._children.start(self._in_turn(round or 0, decided, _marks(recent, decided, round or 0)))

    async def _in_turn(self, round: int, proposals: list[Proposal], marks: dict[int, bytes]) -> None:
        async with self._room:
            await self._upload(round, proposals, marks)
        self._queued -= 1

    async def _upload(self, round: int, proposals: list[Proposal], marks: dict[int, bytes]) -> None:
        client, retry = self._client, Retry(self._client.env)
        with suppress(Error):  # its writer will ask again
            [[frame]] = [frames async for frames in self._log.rounds(round - 1, round)]
            await self._log.confirmer.confirm(frame, frame.lineage)  # its writer takes the answer's word for that
            body = Answer.of(frame, proposals, marks).encode(self._log.replica.store_id)
            put = partial(client.bucket.put, names.answer(proposals[0].id), body, replaces=CREATE)
            while retry.failures < _UPLOAD_TRIES:
                reply = await put(timeout_s=max(REQUEST_TIMEOUT_S, 3 * client.latency_s))
                if isinstance(reply, Stored) or reply.hint is Hint.RACED:
                    break
                await retry.pause()


class AnswerFetcher:
    """Sends the small requests that `Lag` calls for."""

    def __init__(
        self, client: BucketClient, local: LocalCopy, log: Log, pending: PendingWrites, lag: Lag, work: Flag
    ) -> None:
        self._client, self._env = client, client.env
        self._local, self._replica = local, log.replica
        self._pending, self._lag, self._work = pending, lag, work

    async def peek(self) -> None:
        sent_at, body = self._env.now(), await self._get(names.HEAD, HEADER_ROOM)
        with suppress(Error):  # a poll will meet it too
            if (header := HeadBytes(body).header).position.store_id == self._replica.store_id:
                self._lag.peek_ended(header, sent_at, self._env.now())
                self._work.set()

    async def ask(self, id: bytes) -> None:
        with suppress(Error):
            self._take(decode_answer(self._replica.store_id, await self._get(names.answer(id))))

    def _take(self, answer: Answer) -> None:
        """Only the log can take a copy past a rewind, and a write that is tried again must be made after it."""
        if not (header := self._replica.newest_header) or answer.lineage != header.position.lineage:
            return
        waiting = {write.id: write for write in self._pending.waiting() if write.may_land}
        if (rulings := [ruling for ruling in answer.rulings if ruling.id in waiting]) and self._adopt(answer):
            self._pending.answered = max(self._pending.answered, (answer.round, answer.chain))
            for ruling in rulings:
                waiting[ruling.id].written = ruling.written.copy
                waiting[ruling.id].decide(answer.decision(ruling))
            self._work.set()

    def _adopt(self, answer: Answer) -> bool:
        """See that no read here can pass its round unchecked. False leaves the verdict to a later try, or the log.

        A checkout owes one round, and checks that as it passes it. So the answer's round must be proved to be that
        one, or before it in the same log, or already shown. After a rollback, either might be of the lost history.
        """
        local, mark = self._local, answer.chain[:CHAIN_BYTES]
        owed = local.owed.highest()
        if answer.round <= local.shown_position().round:
            return local.shown_mark(answer.round) == mark
        if local.claims.may_be_passed(answer.round, mark):
            return False
        if answer.round <= owed.round:
            marks = {answer.round: mark} if answer.round == owed.round else local.owed.marks()
            return marks.get(answer.round) == mark and owed.is_among(marks)
        marks = answer.marks | {answer.round: mark}
        is_noted = (owed.is_among(marks) or local.shows(owed)) and local.owed.succeed(owed, answer.round, marks)
        return is_noted and not local.claims.may_be_passed(answer.round, mark)

    async def _get(self, key: str, length: int | None = None) -> bytes:
        """Empty, and so no object's bytes, if it fails."""
        sent_at, get = self._env.now(), partial(self._client.bucket.get, key, length=length)
        reply = await self._client.with_short_timeout(REQUEST_TIMEOUT_S, lambda s: get(timeout_s=s))
        if not isinstance(reply, Unknown) or reply.status:
            self._lag.note_trip(self._env.now() - sent_at)
        return reply.body if isinstance(reply, Fetched) else b""
