"""Moves a store. At every step at most one place takes writes, and the next step can be read from the bucket.

1. Back it up to the new place, beside writers, until almost nothing is lacking.
2. Swap the old `head` for a forwarding address, which also holds that `head`. No later round can be made there.
3. Copy what is still lacking, jobs' output too, seal the rounds that only `head` has, and hand over the heartbeats.
   Store the end mark, which shows that the swap passed no saved round.
4. Swap the backup's `head` for a live one, one round further on. That round raises the floor past every upload to the
   old place, so a writer that follows uploads its objects again.
5. Send again whatever has been deleted there meanwhile, and take that last `head` out of the forwarding address.
"""

import asyncio
from collections.abc import Sequence
from contextlib import aclosing, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, Deadline, Missing, Retry, logger
from bucketlog.bucket.interface import CREATE
from bucketlog.checkout import Checkout, Fence
from bucketlog.copies.backup import Copier
from bucketlog.copies.closing import (
    HEARTBEATS_AT_ONCE,
    RACES_BEFORE_A_TURN,
    RACING_TIMEOUTS,
    require_leave_to_close,
    take_a_turn,
    was_collected_beyond,
)
from bucketlog.copies.restocking import find_gone, restock
from bucketlog.copies.unlisted import shared_in
from bucketlog.errors import Conflict, Error, LeaseLost, Unavailable, Unfinished
from bucketlog.jobs.ledger import keys
from bucketlog.jobs.output import output
from bucketlog.leases.grants import JOB_LEASES, Grant, open_grants
from bucketlog.leases.heartbeat import arrival, departure
from bucketlog.leases.watching import expiry
from bucketlog.leases.watching.observations import Observations
from bucketlog.local.view import LocalView
from bucketlog.maintenance.collection import first_collected_round, garbage_test
from bucketlog.maintenance.mirror import empty_mirrors_left
from bucketlog.places.departures import Departure, recording
from bucketlog.places.residence import new_home, not_home, require_format
from bucketlog.places.whereabouts import original_of
from bucketlog.protocol import names
from bucketlog.protocol.frames import Note
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.index import Index
from bucketlog.protocol.places import STOP_NOTICE, Forward, Handover, Home, closed_head, forward_in, handover_in
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.records import prefix_end, show_key, version_of
from bucketlog.protocol.segments import encode_segment
from bucketlog.recovery.erased import delete_left_behind, kept_by_move, rounds_below
from bucketlog.recovery.garbage import delete_garbage, list_with_files
from bucketlog.recovery.handovers import has_opened, shed_handover
from bucketlog.recovery.head_status import (
    HeadStatus,
    examine,
    forward_between,
    has_spare_after,
    is_same_address,
    leads_to,
    replace_head,
)
from bucketlog.recovery.scratch_checkout import Records, records_at
from bucketlog.snapshots.reports import Move
from bucketlog.stored_log.anchor import Reached, raise_anchor
from bucketlog.stored_log.end_marks import read_end_mark
from bucketlog.stored_log.put_back import predates_a_collection
from bucketlog.tasks import Progress, run_all, run_each

_PAUSED_BYTES = 2 << 20  # the most that is left to copy while writes are paused
_RESTOCKING_TRIES = 3
_LATE = b'"is_output_late":true'  # writes are paused, so no job is decoded


async def move(
    checkout: Checkout, to: BucketClient, message: str, fences: Sequence[Fence], progress: Progress | None
) -> Move:
    """Raises `Unfinished` if the old place may be closed, and the new one not yet open."""
    if (url := await _closed_last(checkout.client)) is None:
        head = await checkout.head()  # it follows any earlier move
        await checkout.residence.examine(head.index)
        require_format(checkout.bucket, head)
        at = head.position
        if is_same_address(checkout.bucket, to.bucket):
            return Move(to.bucket.url, at.commit, at.lineage.hex(), 0, 0)
    async with aclosing(checkout.client.at(url or checkout.url)) as old:
        return await _Mover(checkout, old, to, message, progress).run(fences)


async def _closed_last(client: BucketClient) -> str | None:
    """The place where the forwarding addresses from this one end, unless they lead to a store that is open."""
    url, forward = client.bucket.url, (await examine(client)).forward
    while forward and forward.endpoint is None:
        async with aclosing(client.at(forward.url)) as onward:
            found = await examine(onward)
        if not has_opened(found, forward):
            break
        async with aclosing(client.at(url)) as left:  # its mover may have died just after the opening
            await shed_handover(left, found.round)
        url, forward = forward.url, found.forward
    return url if forward else None


async def _drop_collected(checkout: Checkout, new: BucketClient, last: Head) -> None:
    """What the old place let go after it had been copied may hold erased values. An earlier `head` there needs it."""
    try:
        with suppress(Missing):  # the new place has had a collection of its own
            is_garbage = await garbage_test(new, last, first_collected_round(checkout, last))
            await delete_garbage(new, last, [it.key for it in await list_with_files(new) if is_garbage(it.key)])
    except Unavailable as error:
        logger.warning("Run `bucketlog gc`, or %s may keep what was erased during the move: %s", new.bucket.url, error)


def _jobs_with_output_after(view: LocalView, commit: int) -> list[str]:
    """Those that may have any. What a runner sends late changes no record."""
    rows = view.scan(keys.JOB, prefix_end(keys.JOB))
    return [key.removeprefix(keys.JOB).decode() for key, job, version in rows if version > commit or _LATE in job]


def _overtaken(url: str) -> Conflict:
    return Conflict(f"A recovery has overtaken this move, and taken the store to {url}.")


class _Open(Exception):
    """Another run of the same move has opened the new place."""


class _Finished(Exception):
    """It has also shed the handover, so only the new place says where the store is."""

    def __init__(self, at: Position) -> None:
        self.at = at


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
        self._last_view: LocalView | None = None  # if it was this run that closed the old place
        self._pruned_floor = 0  # of the `head` by which this run pruned the new place
        self._last_head: tuple[BucketClient, Head] | None = None  # with its place, from the closing or later
        self._etags: dict[tuple[BucketClient, str], str] = {}  # of the heartbeats at both places
        self._are_etags_early = False  # they were listed just before this run closed the old place
        self._revoked: set[str] = set()  # the tokens of open grants whose holders have stopped

    async def run(self, fences: Sequence[Fence]) -> Move:
        to = self._to
        try:
            opening = await self._finish(fences)
        except Error as error:
            if not self._may_be_closed:
                await self._copier.take_back()
                raise
            raise Unfinished(
                f"The move has not finished, and the store may take no writes until it does. {error.problem}",
                advice=f"Run {forward_between(self._old.bucket, to.bucket, 0).again}.",
            ) from error
        failure = await self._restock_opened()
        await shed_handover(self._old, opening.round)
        has_followed = False
        if to.bucket.endpoint == self._old.bucket.endpoint:
            with suppress(Error):  # any later command follows too
                await self._checkout.sync()
                has_followed = is_same_address(self._checkout.bucket, to.bucket)
        else:
            await empty_mirrors_left(self._checkout, self._old, self._last_head)
        await self._drop_pruned_outputs(opening, has_followed)
        if failure:
            raise Unfinished(
                f"The store has moved to {to.bucket.url}, but not all of its objects could be found there. "
                f"{failure.problem}",
                advice=f"Keep those at {self._old.bucket.url} until `bucketlog verify --bucket` passes.",
            ) from failure
        return Move(to.bucket.url, opening.commit, opening.lineage.hex(), *self._copier.sent)

    async def _restock_opened(self) -> Error | None:
        """The swap that opened the new place may have come long after the last look at its objects."""
        copier, to, retry = self._copier, self._to, Retry(self._env)
        try:
            gone = await find_gone(copier, to, names.LINEAGES) | await find_gone(copier, to, names.OUTPUTS)
            while gone and not (found := await examine(to)).forward:
                if found.head is None:
                    raise Unavailable("Its head has been deleted or damaged too")
                try:
                    await restock(self._checkout, copier, to, gone, found.head)
                    await copier.take_back()
                    break
                except Missing:  # a collection may have overtaken that `head`
                    if retry.failures == _RESTOCKING_TRIES:
                        raise
                    await retry.pause()
        except Error as error:
            return error
        return None

    async def _drop_pruned_outputs(self, opening: Position, has_followed: bool) -> None:
        """A job may have been deleted after its output was copied. A diverged copy also lacks jobs that are kept."""
        to = self._to
        advice = f"Delete again any job that was deleted during the move to {to.bucket.url}"
        try:
            if listed := [entry.key for entry in await to.whole_listing(names.OUTPUTS)]:
                view = self._checkout.local.view()
                pruned = await self._env.offload(partial(output.pruned_in, view, listed))
                if has_followed or view.position.chain == opening.chain:
                    await to.delete(pruned)
                elif pruned:
                    logger.warning("%s: this checkout has not been compared with the log there.", advice)
        except Error as error:
            logger.warning("%s: %s", advice, error)

    async def _finish(self, fences: Sequence[Fence]) -> Position:
        """Gives a position at which the store has been live at the new place. Its chain may be the round's before."""
        to, home = self._to, None
        try:
            if not (handover := await self._handover() or await self._back_up()):
                home, handover = await new_home(to), await self._close(fences)
        except _Finished as finished:
            await self._copier.take_back()
            return finished.at
        last = HeadBytes(handover.head).whole()
        self._last_head = self._old, last
        try:
            await self._open(last, handover, self._with_endpoints(home or await self._resume(last), last))
        except _Open:
            await self._copier.take_back()
        await _drop_collected(self._checkout, to, last)
        return replace(last.position, round=last.position.round + 1, commit=last.position.commit + 1)

    async def _back_up(self) -> Handover | None:
        """None, unless another run of this move has closed the old place meanwhile."""
        try:
            first = await self._copier.back_up(reopens=True)
            if handover := await self._handover():  # or `first` may be the new place's, and the anchor would pass it
                return handover
            opens_at = replace(Reached.by(first), round=first.position.round + 1)  # at the earliest
            await raise_anchor(self._to, first.position.store_id, opens_at)  # before the spares of an earlier stay go
            await self._copier.prune(first)
        except Missing:  # the checkout may have followed the store, to objects that the old place never had
            if handover := await self._handover():
                return handover
            raise
        self._pruned_floor = first.index.floor
        self._copier.require_no_unfinished_recovery(first, Conflict)
        await delete_left_behind(self._checkout, self._to, first)
        posts = [entry.key for entry in await self._to.listing(names.INBOX) if names.round_of(entry.key)]
        await self._to.delete(posts)  # that another tool copied
        return None

    async def _handover(self) -> Handover | None:
        """None while the old place is open."""
        found = await examine(self._old)
        if found.body.startswith(STOP_NOTICE):
            self._may_be_closed = False
            raise Unavailable(
                f"{self._old.bucket.url} was stopped because its head may lack saved writes, so it was not moved",
                advice="Run `bucketlog recover`, which finds them.",
            )
        if found.forward is None:
            return None
        handover, is_ours = handover_in(found.body), leads_to(self._old.bucket, found.forward, self._to.bucket)
        self._may_be_closed = is_ours and bool(handover.head)
        if self._may_be_closed:
            named = HeadBytes(handover.head).whole().index.home
            if home := original_of(self._old.bucket, named, self._checkout.folder):
                self._may_be_closed = False  # it is a copy that was made during the move
                raise not_home(self._old.bucket, home)
            return handover
        if is_ours:
            if not has_opened(there := await examine(self._to), found.forward):
                raise Conflict(
                    f"A move or recovery to {found.forward.url} has closed this place, and `move` cannot finish it. "
                    f"If it has ended, run `bucketlog recover --to {found.forward.url}` with the same options."
                )
            if there.head:
                kept = await self._kept_head(found.forward)
                self._last_head = (self._old, kept) if kept else (self._to, there.head)
                raise _Finished(there.head.position)
        cause = "move" if handover.head else "move or recovery"
        raise Conflict(f"A {cause} to {found.forward.url} has closed this place. Finish that first, or work there.")

    async def _kept_head(self, forward: Forward) -> Head | None:
        """It names the mirrors that stay on the old server, which the store may have forgotten since."""
        if forward.endpoint is None:
            return None
        return await kept_by_move(self._old, forward, await rounds_below(self._old, forward.round + 1))

    async def _resume(self, last: Head) -> Home:
        await self._require_waiting(last.position.round)
        await self._copier.survey()
        return await new_home(self._to)

    def _with_endpoints(self, home: Home, last: Head) -> Home:
        """On the same server, the store keeps its names for it."""
        old = last.index.home
        return home.listing(old.endpoints) if old and self._to.bucket.endpoint == self._old.bucket.endpoint else home

    async def _close(self, fences: Sequence[Fence]) -> Handover:
        checkout, old, retry = self._checkout, self._old, Retry(self._env)
        patience = partial(self._env.patience, checkout.timeout_s * RACING_TIMEOUTS)
        left_s, lost_races = patience(), 0
        while left_s():
            if is_own_turn := lost_races >= RACES_BEFORE_A_TURN:
                await run_all([turn := asyncio.create_task(take_a_turn(checkout)), self._list_heartbeats()])
                lost_races, is_current = 0, turn.result()
            else:
                is_current = await checkout.poller.poll(whole=True)
            head, etag, view = checkout.health.head, checkout.health.etag, checkout.local.view()
            if not is_current or head is None or head.position != view.position:
                await retry.pause(longest_s=0.5)
            elif self._copier.lacking_bytes(head) > _PAUSED_BYTES:
                with suppress(Missing):
                    await self._copier.copy(head)
                    left_s = patience()
            elif self._copier.has_found(names.spare_after(head.position)):
                # A rehearsal's end mark, which would stop the store. After one more round the opening has another name.
                lost_races = RACES_BEFORE_A_TURN
            elif stranded := self._stranded_jobs(view):
                await self._require_stopped(stranded)
                left_s = patience()
            elif not is_own_turn and (await has_spare_after(old, head) or await predates_a_collection(old, head)):
                lost_races += 1  # or `head` was put back, and then a turn stops the store, as any write would
            else:
                self._copier.require_not_recovered(head)
                await require_leave_to_close(checkout, fences)
                await checkout.confirm(head)
                for fence in fences:
                    fence.check()
                    if version_of(view, fence.key) != fence.generation:
                        raise LeaseLost(f"The grant of {show_key(fence.key)!r} has closed, so nothing was moved.")
                handover = Handover(head.without_sections().encode(), list(expiry.by_heartbeat(open_grants(view))))
                forward = self._forward_from(head.position)
                is_closed = await replace_head(old, etag, closed_head(checkout.store_id, forward, handover), fences)
                self._may_be_closed = True  # even a swap that seems to fail may land
                if is_closed:
                    self._last_view, self._are_etags_early = view, is_own_turn
                    return handover
                lost_races += 1
            if closed := await self._handover():
                return closed
        raise old.unavailable(f"close {old.bucket.url}")

    def _stranded_jobs(self, view: LocalView) -> list[Grant]:
        """No runner follows to another server, so its jobs would lose their leases and start again."""
        if self._to.bucket.endpoint == self._old.bucket.endpoint:
            return []
        return [grant for grant in open_grants(view, JOB_LEASES) if grant.token not in self._revoked]

    async def _require_stopped(self, grants: list[Grant]) -> None:
        """With every runner drained, nobody else may be there to see that one has died."""
        checkout, observations = self._checkout, Observations(self._checkout)
        deadline = Deadline(self._env, max(grant.ttl_s for grant in grants) + checkout.timeout_s)
        while grants := [grant for grant in grants if grant.token not in self._revoked]:
            for grant in grants:
                if (await expiry.examine(checkout, grant, observations)).has_stopped:
                    self._revoked.add(grant.token)
                elif not (deadline.left_s() and await expiry.seems_abandoned(checkout, grant, observations)):
                    raise Conflict(
                        f"Jobs are running, such as {grant.name.removeprefix(JOB_LEASES)!r}, and would start again on "
                        f"another server. So the store was only backed up to {self._to.bucket.url}. "
                        "Pause the queues or drain the runners, and move it once those jobs have ended."
                    )
            await asyncio.sleep(1)

    async def _open(self, last: Head, handover: Handover, home: Home) -> None:
        """Writes are paused meanwhile, so it takes as few round trips as it can."""
        at, to = last.position, self._to
        found, index = await self._hand_over(last, handover.heartbeats)
        if last.index.history_round and last.index.floor != self._pruned_floor:
            found = await self._prune_again(last, found)
        id = new_id(at.round, 1, self._env.random)
        index = replace(index, home=home, floor=at.round + 1)
        _, made_by = to.clock.widest_bounds()
        delay_s = last.delay_s(self._checkout.head_stored_at())
        endpoints = [self._old.bucket.endpoint, *(last.index.home.endpoints if last.index.home else ())]
        left = recording([Departure.of(self._old.bucket.url, self._forward_from(at), at, endpoints)])
        opened = last.then_noting(id, self._note, index, to.clock.fine_time(), self._env.tuning, made_by, delay_s, left)
        while await to.swap(names.HEAD, opened.encode(), found.replaces):
            found = await self._require_waiting(at.round)
        spare = names.spare_after(at)
        with suppress(Unavailable):  # the next writer would
            await to.create(spare, encode_segment(spare, at.store_id, opened.frames[-1:])[1])

    async def _prune_again(self, last: Head, found: HeadStatus) -> HeadStatus:
        """Before the opening, since nobody would run the move again for a mover that was killed after it."""
        while not found.forward and await self._to.swap(names.HEAD, self._copier.as_backup(last), found.replaces):
            found = await self._require_waiting(last.position.round)
        await _drop_collected(self._checkout, self._to, last)
        return await self._require_waiting(last.position.round)

    async def _hand_over(self, last: Head, heartbeats: list[str]) -> tuple[HeadStatus, Index]:
        """Copy the rest, and mark the heartbeats. However long it is paused, it replaces none after the opening."""
        round, store_id = last.position.round, self._checkout.store_id
        markers = {self._old: departure, self._to: arrival}
        found: list[HeadStatus] = []
        index, gone = last.index, set[str]()

        async def list_copied() -> None:
            gone.update(await find_gone(self._copier, self._to, names.LINEAGES))

        async def seal() -> None:
            """Their spares stay behind."""
            nonlocal index
            if frames := last.unsealed():
                key = names.new_object("segments", last.position, self._env.random)
                segment, data = encode_segment(key, store_id, frames)
                await self._copier.add(key, data)
                index = index.with_sealed(segment) or index

        async def mark(heartbeat: tuple[BucketClient, str]) -> None:
            client, key = heartbeat
            etag: str | None = self._etags.get(heartbeat, CREATE)
            while etag and (etag := await client.swap(key, markers[client](store_id, key, round), etag)):
                await self._require_waiting(round)

        async def look() -> None:
            found.append(await self._require_waiting(round))

        async def mark_all() -> None:
            marks = partial(run_each, [(at, key) for key in heartbeats for at in markers], mark, HEARTBEATS_AT_ONCE)
            if self._are_etags_early or not heartbeats:
                return await run_all([look(), marks()])
            await self._list_heartbeats()
            await look()  # so those versions are from before the opening
            await marks()

        steps = [list_copied(), self._copier.copy(last), seal(), mark_all(), self._mark_end(last)]
        await run_all([*steps, self._copy_last_outputs(self._last_view)] if self._last_view else steps)
        if gone:
            gone |= await find_gone(self._copier, self._to, names.OUTPUTS)
            await self._require_waiting(round)
            await restock(self._checkout, self._copier, self._to, gone, last)
        if self._last_view is None:
            await self._copy_all_outputs(last)
        return found[0], index

    def _forward_from(self, last: Position) -> Forward:
        return forward_between(self._old.bucket, self._to.bucket, last.round)

    async def _mark_end(self, last: Head) -> None:
        """The closing swap may have been held up while a write was saved, and `head` was then deleted or put back."""
        old, at = self._old, last.position
        mark = closed_head(at.store_id, self._forward_from(at), Handover())
        is_taken = await old.swap(names.spare_after(at), mark, CREATE)
        other = await read_end_mark(old, at) if is_taken else b""
        if other and not ((forward := forward_in(other)) and leads_to(old.bucket, forward, self._to.bucket)):
            await self._require_waiting(at.round)
            self._may_be_closed = False
            raise _overtaken((forward or old.bucket).url)
        is_passed = is_taken and not other
        # The anchor is read last: a collection replaces it before it deletes any spare.
        if is_passed or await was_collected_beyond(old, last):
            await self._require_waiting(at.round)
            self._may_be_closed = False  # running it again cannot help
            raise Unfinished(
                f"{old.bucket.url} is closed, but its last head lacks a write, so the move cannot finish",
                advice=f"Run `bucketlog recover --to {self._to.bucket.url}` with the same options, which keeps it.",
            )

    async def _list_heartbeats(self) -> None:
        async def list_at(client: BucketClient) -> None:
            self._etags.update({(client, entry.key): entry.etag for entry in await client.listing(names.HEARTBEATS)})

        await run_all(map(list_at, (self._old, self._to)))

    async def _copy_all_outputs(self, last: Head) -> None:
        """While both places are closed, the checkout cannot catch up, and one on demand may be unable to read."""
        async with records_at(self._checkout, self._to, last) as records:
            await self._copier.copy_outputs([names.OUTPUTS], await records.read(shared_in))
            await self._drop_copied_outputs_of_pruned(records)

    async def _drop_copied_outputs_of_pruned(self, records: Records) -> None:
        if copied := self._copier.outputs_at_target():
            pruned = await records.read(partial(output.pruned_in, object_keys=copied))
            with suppress(Unavailable):  # it is tried again once the store takes writes
                await self._to.delete(pruned)

    async def _copy_last_outputs(self, view: LocalView) -> None:
        """Listing all of them again would lengthen the pause with every job that the ledger keeps."""
        records = Records(self._checkout, view)
        ids = set(await records.read(partial(_jobs_with_output_after, commit=self._copier.outputs_commit)))
        ids.update(grant.name.removeprefix(JOB_LEASES) for grant in open_grants(view, JOB_LEASES))
        await self._copier.copy_outputs(sorted(map(output.folder_of, ids)))
        await self._drop_copied_outputs_of_pruned(records)

    async def _require_waiting(self, round: int) -> HeadStatus:
        """The new place, while it holds only an earlier state of the store that was closed at that round."""
        found, url = await examine(self._to), self._to.bucket.url
        if found.store_id == self._checkout.store_id and (found.forward or found.head):
            if found.round <= round:
                return found
            if found.forward and found.round >= round + RECOVERY_GAP:
                self._may_be_closed = False
                raise _overtaken(found.forward.url)
            if not found.is_backup:
                raise _Open
        self._may_be_closed = False
        raise Unfinished(
            f"{self._old.bucket.url} is closed, but {url} no longer holds the copy that was made for the move",
            advice=f"Unless the store is live elsewhere, run `bucketlog recover --to {url}`.",
        )
