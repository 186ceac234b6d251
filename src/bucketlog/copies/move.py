"""Moves a store. At every step at most one place takes writes, and the next step can be read from the bucket.

1. Back it up to the new place, beside writers, until almost nothing is lacking.
2. Swap the old `head` for a forwarding address, which also holds that `head`. No later round can be made there.
3. Copy what is still lacking, and hand over the heartbeats.
4. Swap the backup's `head` for a live one, one round further on. That round raises the floor past every upload to the
   old place, so a writer that follows uploads its objects again.
"""

from collections.abc import Sequence
from contextlib import aclosing, suppress

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, Deadline, Missing, Retry
from bucketlog.bucket.interface import CREATE
from bucketlog.checkout import Checkout, Fence, LargeWrite, LocalView, new_home
from bucketlog.copies.backup import Copier
from bucketlog.errors import Conflict, Error, LeaseLost, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.leases.grants import open_grants
from bucketlog.leases.heartbeat import arrival, departure
from bucketlog.protocol import names
from bucketlog.protocol.frames import Draft, Note, Verdict
from bucketlog.protocol.head import CombinerInfo, Head, HeadBytes
from bucketlog.protocol.index import Configure, Index
from bucketlog.protocol.judge import Judge, RecentRounds
from bucketlog.protocol.places import Handover, Home, closed_head, handover_in, with_home
from bucketlog.protocol.proposals import Proposal, Request, new_id
from bucketlog.protocol.records import Changes, show_key, version_of
from bucketlog.resets.standing import Standing, examine, forward_between, is_same_address, leads_to, replace_head
from bucketlog.snapshots.reports import Move
from bucketlog.tasks import Progress, in_lanes, run_all

_PAUSED_BYTES = 2 << 20  # the most that is left to copy while writes are paused
_RACING_TIMEOUTS = 4  # losing races is no outage, and the copying was costly
_RACES_BEFORE_A_TURN = 3
_HEARTBEAT_LANES = 192


async def move(
    checkout: Checkout, to: BucketClient, message: str, fences: Sequence[Fence], progress: Progress | None
) -> Move:
    """Raises `Unfinished` if the old place may be closed, and the new one not yet open."""
    if (url := await _closed_last(checkout.client)) is None:
        at = await checkout.sync()  # it follows any earlier move
        await checkout.require_home()
        if is_same_address(checkout.bucket, to.bucket):
            return Move(to.bucket.url, at.commit, at.lineage.hex(), 0, 0)
    async with aclosing(checkout.client.at(url or checkout.bucket.url)) as old:
        return await _Mover(checkout, old, to, message, progress).run(fences)


async def _closed_last(client: BucketClient) -> str | None:
    """The place where the forwarding addresses from this one end, unless they lead to a store that is open."""
    url, forward = client.bucket.url, (await examine(client)).forward
    while forward and forward.endpoint is None:
        async with aclosing(client.at(forward.url)) as onward:
            found = await examine(onward)
        if found.is_backup or found.round <= forward.round:
            break
        url, forward = forward.url, found.forward
    return url if forward else None


class _Open(Exception):
    """Another run of the same move has finished it."""


class _Lull(LargeWrite):
    """A round that changes nothing, after which other writers hold off for one more swap."""

    keeps_turn = True

    async def carry(self, changes: Changes) -> None:
        pass

    def draft(self, proposal: Proposal, view: LocalView, recent: RecentRounds, index: Index) -> tuple[Draft, Index]:
        return Judge(view, view.position).build([proposal], recent, index, {})


class _Mover:
    def __init__(
        self, checkout: Checkout, old: BucketClient, to: BucketClient, message: str, progress: Progress | None
    ) -> None:
        self._checkout = checkout
        self._env = checkout.env
        self._old = old
        self._to = to
        self._note = Note(self._env.author(), f"move from {old.bucket.url} to {to.bucket.url}")
        self._note.message += f": {message}" * bool(message)
        self._copier = Copier(checkout, old, to, progress)
        self._may_be_closed = False

    async def run(self, fences: Sequence[Fence]) -> Move:
        to, home = self._to, None
        try:
            if not (handover := await self._handover()):
                await self._copier.back_up(reopens=True)
                posts = [entry.key for entry in await to.listing(names.INBOX) if names.round_of(entry.key)]
                await to.delete(posts)  # that another tool copied
                home, handover = await new_home(to), await self._close(fences)
            last = HeadBytes(handover.head).whole()
            with suppress(_Open):
                await self._open(last, handover, home or await self._resume(last))
                await self._copier.copy_outputs()  # of attempts that ended meanwhile
        except Error as error:
            if not self._may_be_closed:
                raise
            raise Unfinished(
                f"The move has not finished, and the store may take no writes until it does. {error.problem}",
                advice=f"Run `bucketlog move {to.bucket.url}` again.",
            ) from error
        if to.bucket.endpoint == self._old.bucket.endpoint:
            with suppress(Error):  # any later command follows too
                await self._checkout.sync()
        return Move(to.bucket.url, last.position.commit + 1, last.position.lineage.hex(), *self._copier.sent)

    async def _handover(self) -> Handover | None:
        """None while the old place is open."""
        found = await examine(self._old)
        if found.forward is None:
            return None
        handover = handover_in(found.body)
        self._may_be_closed = leads_to(self._old.bucket, found.forward, self._to.bucket) and bool(handover.head)
        if not self._may_be_closed:
            cause = "move" if handover.head else "recover --to"
            raise Conflict(f"`bucketlog {cause} {found.forward.url}` has closed this place. Finish that first.")
        return handover

    async def _resume(self, last: Head) -> Home:
        await self._copier.survey(await self._require_waiting(last.position.round))
        return await new_home(self._to)

    async def _close(self, fences: Sequence[Fence]) -> Handover:
        checkout, old, retry = self._checkout, self._old, Retry(self._env)
        deadline = Deadline(self._env, checkout.timeout_s * _RACING_TIMEOUTS)
        lost_races = 0
        while deadline.left_s():
            if lost_races >= _RACES_BEFORE_A_TURN:
                lost_races, is_current = 0, await self._take_a_turn()
            else:
                is_current = await checkout.poll(whole=True)
            head, etag, view = checkout.health.head, checkout.health.etag, checkout.view()
            if not is_current or head is None or head.position != view.position:
                await retry.pause(longest_s=0.5)
            elif self._copier.lacking_bytes(head) > _PAUSED_BYTES:
                with suppress(Missing):
                    await self._copier.copy(head)
                    deadline = Deadline(self._env, checkout.timeout_s * _RACING_TIMEOUTS)
            else:
                for fence in fences:
                    fence.check()
                    if version_of(view, fence.key) != fence.generation:
                        raise LeaseLost(f"The grant of {show_key(fence.key)!r} has closed, so nothing was moved.")
                handover = Handover(head.encode(), [grant.heartbeat for grant in open_grants(view)])
                forward = forward_between(old.bucket, self._to.bucket, head.position.round)
                self._may_be_closed = True  # even a swap that seems to fail may land
                if await replace_head(old, etag, closed_head(checkout.store_id, forward, handover)):
                    return handover
                lost_races += 1
            if closed := await self._handover():
                return closed
        raise old.unavailable(f"close {old.bucket.url}")

    async def _take_a_turn(self) -> bool:
        """Far from a busy store, a swap never wins a race."""
        with suppress(Conflict, Unavailable, OutcomeUnknown):
            await self._checkout.commit(Request(edit=Configure()), large=_Lull(self._checkout.position))
            return True
        return False

    async def _open(self, last: Head, handover: Handover, home: Home) -> None:
        """Writes are paused meanwhile, so it takes as few round trips as it can."""
        at, to = last.position, self._to
        found = await self._hand_over(last, handover.heartbeats)
        draft = Draft(at.lineage, at.commit, at.digest)
        draft.decide(new_id(at.round, 1, self._env.random), Verdict.COMMITTED, self._note)
        frame = draft.frame(at, to.fine_time())
        index = replace(with_home(last.index, home), floor=frame.round)
        body = last.then(frame, index, CombinerInfo(), self._env.tuning).encode()
        while await to.swap(names.HEAD, body, found.replaces):
            found = await self._require_waiting(at.round)

    async def _hand_over(self, last: Head, heartbeats: list[str]) -> Standing:
        """Copy the rest, and mark the heartbeats. However long it is paused, it replaces none after the opening."""
        round, store_id = last.position.round, self._checkout.store_id
        markers = {self._old: departure, self._to: arrival}
        etags: dict[tuple[BucketClient, str], str] = {}
        found: list[Standing] = []

        async def survey(client: BucketClient) -> None:
            etags.update({(client, entry.key): entry.etag for entry in await client.listing(names.HEARTBEATS)})

        async def mark(heartbeat: tuple[BucketClient, str]) -> None:
            client, key = heartbeat
            etag: str | None = etags.get(heartbeat, CREATE)
            while etag and (etag := await client.swap(key, markers[client](store_id, key, round), etag)):
                await self._require_waiting(round)

        async def mark_all() -> None:
            await run_all(map(survey, markers if heartbeats else ()))
            found.append(await self._require_waiting(round))
            await in_lanes([(client, key) for key in heartbeats for client in markers], mark, _HEARTBEAT_LANES)

        await run_all([self._copier.copy(last), mark_all()])
        return found[0]

    async def _require_waiting(self, round: int) -> Standing:
        """The new place, while it holds only an earlier state of the store that was closed at that round."""
        found, url = await examine(self._to), self._to.bucket.url
        if found.store_id == self._checkout.store_id and (found.forward or found.head):
            if found.round <= round:
                return found
            if not found.is_backup:
                raise _Open
        self._may_be_closed = False
        raise Unfinished(
            f"{self._old.bucket.url} is closed, but {url} no longer holds the copy that was made for the move",
            advice=f"Unless the store is live elsewhere, run `bucketlog recover --to {url}`.",
        )
