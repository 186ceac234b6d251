"""Starts a new lineage from a verified checkout: where `head` was lost or rolled back, or at another place."""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import aclosing, asynccontextmanager, contextmanager, nullcontext, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import HEAD_TIMEOUT_S, REQUEST_TIMEOUT_S, BucketClient, Deadline, Retry
from bucketlog.bucket.interface import CREATE, WHATEVER, Fetched, Unknown
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.bucket.traits import Traits
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.errors import Conflict, Corrupt, Diverged, Error, LeaseLost, NotLive, OutcomeUnknown, Unavailable
from bucketlog.leases.grants import recovery_writes
from bucketlog.places.departures import forgetting, note_departure, recorded_places, recording
from bucketlog.places.residence import new_home
from bucketlog.places.whereabouts import listed_name, note_whereabouts, original_of
from bucketlog.protocol import names
from bucketlog.protocol.frames import Draft, Note
from bucketlog.protocol.head import CombinerInfo, Head, HeadBytes
from bucketlog.protocol.index import Index, Lineage
from bucketlog.protocol.mirroring import MIRROR_KEY, Mirroring
from bucketlog.protocol.places import (
    RECOVERING_NOTICE,
    is_reservation,
    recovering_notice,
    recovery_mark,
    recovery_reservation,
    stop_notice,
)
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import LONGEST_WAIT_MS, Post, Turn, new_id
from bucketlog.protocol.records import Changes
from bucketlog.protocol.write_state import WriteState
from bucketlog.resets.encryption import settle_encryption
from bucketlog.resets.head_status import HeadStatus, examine, is_same_address, occupied, replace_head
from bucketlog.resets.lineages import ancestors, beyond_trail
from bucketlog.resets.noted_home import remembered_home
from bucketlog.resets.noted_lineages import last_noted_in, noting
from bucketlog.resets.numbering import commit_before
from bucketlog.resets.old_heads import last_replaced_head
from bucketlog.resets.origins import Opening, state_opening, state_origin
from bucketlog.resets.recovered_outputs import JobOutputs, RecoveredOutputs, output_source
from bucketlog.resets.replacement import Replacement
from bucketlog.resets.reset import decide_reset
from bucketlog.resets.scratch_checkout import scratch_checkout
from bucketlog.resets.second_names import note_own_alias, require_another_server
from bucketlog.resets.succession import is_same_state, mark_ends
from bucketlog.resets.survey import RecoveryOvertaken, RecoverySurvey, late_write_message
from bucketlog.resets.waivers import NOTHING_RECOVERED, Waivers
from bucketlog.snapshots.folding import parts_of
from bucketlog.snapshots.reports import Recovery
from bucketlog.snapshots.uploads import Uploaded, Uploader
from bucketlog.stored_log.anchor import Reached, raise_anchor, read_anchor
from bucketlog.stored_log.end_marks import has_round_after, is_overtaken, settle_recovery
from bucketlog.stored_log.trail import Stretch, extend_trail, read_stretches

_LONGEST_PAUSE_S = 0.3
_RACES_BEFORE_A_TURN = 2
_TURN_S = 5.0
_ERASE_AGAIN = " Then run `bucketlog gc --keep-history 0`, since this place may still hold ERASED values."


async def recover(
    checkout: Checkout,
    message: str,
    dry_run: bool,
    fences: Sequence[Fence],
    to: BucketClient | None,
    waivers: Waivers,
    outputs: JobOutputs,
    output_from: str | None,
    encryption: Traits | None,
    empty_mirrors: Callable[[BucketClient], Awaitable[None]],
) -> Recovery:
    """With `to`, the store goes on at that place, and its earlier ones are closed.

    `empty_mirrors` is given a client of the server that the store has left, if it has left one.
    """
    checkout.require_whole("A recovery")
    try:
        await checkout.env.offload(partial(checkout.local.check, thorough=True))
    except Corrupt as error:
        raise Corrupt(f"Nothing was recovered: run `recover` in another checkout. {error}") from error
    await note_own_alias(checkout, to, waivers.force, dry_run)
    if to:
        await require_another_server(checkout.client, to, waivers.force, dry_run)
    source = None if output_from is None else await output_source(checkout, to or checkout.client, output_from)

    if not dry_run:
        await _finish_earlier_try(checkout, to or checkout.client, waivers)

    async def attempt() -> Recovery:
        async with (
            scratch_checkout(checkout) if dry_run else nullcontext(checkout) as surveyor,
            aclosing(checkout.client.at(checkout.url)) as origin,
        ):
            reached = None if dry_run else await _glance_at_anchor(to or origin, checkout.store_id)
            survey = RecoverySurvey(surveyor, origin, to, waivers, dry_run)
            found = await (survey.elsewhere(to, source) if to else survey.here())
            surveyor.local.view().status.features.require_writable()
            if to:
                places = [*survey.predecessors.places, *filter(None, [source])]
                was_left = to.bucket.url in recorded_places(surveyor.local.view())
                await settle_encryption(to, places, encryption, is_new=survey.is_target_new, was_left=was_left)
            taken = RecoveredOutputs(surveyor, survey, outputs, source)
            survey.on_outputs = await taken.finding()
            if dry_run:
                return survey.report(found)
            report = await _Recovery(checkout, origin, survey, taken).run(found, reached, message, fences)
            if to and to.bucket.endpoint != origin.bucket.endpoint and not waivers.force:
                await empty_mirrors(origin)
            return report

    if not to:  # or the first attempt would leave the checkout's client elsewhere
        with suppress(RecoveryOvertaken):
            return await attempt()
    return await attempt()


async def _finish_earlier_try(checkout: Checkout, client: BucketClient, waivers: Waivers) -> None:
    """It may have ended between its swap and its end mark. One look, since the next writer would store that too."""
    timeout_s = min(client.short_timeout_s(HEAD_TIMEOUT_S), client.patience_s / 3)
    if isinstance(reply := await client.get(names.HEAD, timeout_s), Fetched):
        with suppress(Corrupt):
            head = HeadBytes(reply.body).whole()
            is_copy = original_of(client.bucket, head.index.home, checkout.folder)
            if head.position.store_id == checkout.store_id and not is_copy:
                await _mark_fork(client, head, waivers)


async def _glance_at_anchor(client: BucketClient, store_id: bytes) -> Reached | None:
    """None if it is slow, since it is for the survey to report an outage."""
    with suppress(TimeoutError):
        async with client.env.timeout(client.patience_s / 10):
            return await read_anchor(client, store_id) or Reached()
    return None


async def _mark_fork(client: BucketClient, head: Head, waivers: Waivers) -> None:
    """Only the end mark shuts out a write that is under way, since its machine's clock may run slow."""
    if head.needs_end_mark and (fork := head.recovered_end):
        try:
            await settle_recovery(client, head)
        except Unavailable as error:
            if not await is_overtaken(client, head):
                waivers.do_without(client, names.spare_after(fork), error)
                await state_opening(client, fork.store_id, Opening(head.index.lineages, head.position))


class _Recovery:
    """Uploads the records that a survey has left in the local copy, closes the earlier places, and swaps `head`."""

    def __init__(
        self, checkout: Checkout, origin: BucketClient, survey: RecoverySurvey, outputs: RecoveredOutputs
    ) -> None:
        self._checkout, self._client, self._origin = checkout, checkout.client, origin
        self._survey, self._outputs = survey, outputs
        self._kept_here: list[str] = []  # copies of each `head` that its own is to replace
        self._unanswered: list[Unknown] = []  # swaps that may yet land

    async def run(self, found: HeadStatus, reached: Reached | None, message: str, fences: Sequence[Fence]) -> Recovery:
        checkout, client, env = self._checkout, self._client, self._checkout.env
        if self._survey.left_out.commit is not None:
            await self._survey.require_none_reopened()
        self._survey.require_nothing_lost()
        await require_conditional_writes(client.bucket, env, checkout.timeout_s)
        was_here = not self._survey.is_elsewhere or self._survey.predecessors.has_met_target
        if self._survey.is_elsewhere and found.replaces == CREATE:  # so that a rerun knows the objects for its own
            await client.swap(names.HEAD, reservation := recovery_reservation(checkout.store_id), CREATE)
            if (found := await examine(client)).body != reservation:
                raise occupied(client.bucket, "something new")
        found = await self._stop_if_emptied(found)
        view, salvage = checkout.local.view(), self._survey.salvage
        held = self._survey.held = view.position
        # One more for each millisecond since the checkout's last round, so that lost numbers are never given again.
        gap = RECOVERY_GAP + max(0, int(1000 * (client.clock.proven_bounds()[1] - held.time)))
        opening = salvage.origins.last_opening_from(held)  # whose followers are then only behind
        fork = (opening and opening.first) or held
        start = replace(
            held,
            lineage=env.random.randbytes(8),
            round=max(salvage.highest_round, fork.round) + gap,
            commit=commit_before(client.time(), max(salvage.highest_commit, fork.commit), gap),
            chain=env.random.randbytes(16),
        )
        commit, closings = start.commit + 1, recovery_writes(view)
        records = Replacement(await parts_of(checkout, view), start)
        records.carry(Changes(closings.keys, closings.values, [commit] * len(closings.keys)))
        if self._survey.is_elsewhere and (mirroring := Mirroring.of(view)).urls:
            left = (
                Mirroring() if self._survey.waivers.force else mirroring.changed_to(None)
            )  # the original may still use them
            records.carry(Changes([MIRROR_KEY], [left.encode()], [commit]))
        if not self._survey.waivers.force:
            departures = self._survey.predecessors.departures(held, start.round)
            records = records.with_writes(recording(each for each in departures if not view.get(each.key)), commit)
        elif not is_same_address(client.bucket, self._origin.bucket) or self._survey.original_of(
            remembered_home(checkout)
        ):
            # A live original keeps all its earlier places. One that is silent may still be at its own.
            originals = self._survey.predecessors
            only = None if any(place.is_live for place in originals.places) else originals.unread
            records = records.with_writes(forgetting(view, only), commit)
        surveyed = salvage.stated_rounds[client.bucket.url, client.bucket.endpoint]
        await state_origin(client, start.lineage, held, reached.round if reached else surveyed)
        # Nothing is borrowed, and the names are above any floor: a collector from before may still be deleting.
        uploaded = await Uploader(client).upload(records.parts, start, start, 0, [])
        id, time = new_id(start.round, 1, env.random), client.time()
        # A `head` that comes back before the swap must not find a new anchor that says nothing.
        anchor = None if found.head else Reached(held.round, -client.clock.fine_time()).encode(held.store_id)
        home = await new_home(client, self._endpoints(), anchor)
        recent, noted = checkout.local.recent_frames(), last_noted_in(view)
        is_end_free = False

        def new_head() -> Head:
            disputed = self._survey.left_out.rounds
            started = Lineage(start.lineage, fork, "recover", commit, held.commit, beyond_trail(disputed, recent))
            lineages = [*(opening.lineages if opening else ancestors(noted, salvage, held, disputed)), started]
            final = records.with_writes(noting(lineages), commit)
            if (purge := self._survey.purge) and self._survey.left_out.commit is None:
                final = final.with_writes(purge.stating(time, home.id, held.round, start.round), commit)
            draft = Draft(start.lineage, start.commit, final.digest(commit), carried=final.carried())
            draft.found_end_free = is_end_free
            decide_reset(draft, id, Note(env.author(), message), uploaded)
            frame, index = draft.frame(start, time), Index(lineages, [], [], start.round, start.round)
            snapshot = uploaded.edit(start, index, frame.time, commit).snapshot
            index = replace(index, snapshots=[snapshot], history_s=self._survey.history_s(), home=home)
            index = replace(index, features=view.status.features)
            return Head(frame.position(held.store_id), CombinerInfo(), [frame], index)

        earlier_trails = await self._read_earlier_trails()
        try:
            for stretch in earlier_trails:
                await extend_trail(client, held.store_id, stretch)
            if (own := salvage.ancestry.leading_to(held)).first_round < held.round:
                await extend_trail(client, held.store_id, own)  # so that checkouts that are only behind can prove it
        except Unavailable as error:
            self._survey.waivers.do_without(client, names.TRAIL, error)
            recent = []
        await self._outputs.take()
        write = WriteState()
        write.id, mark = id, recovery_mark(start.round)
        with naming_writes(write):
            async with self._withdrawn_if_refused(uploaded, found):
                kept = await self._before_replacing(client, found, found)
                for fence in fences:  # no log is left to judge them
                    fence.check()
                if not self._survey.waivers.force:
                    await self._survey.predecessors.finish_closings(
                        held, self._survey.waivers, self._require_no_late_round
                    )
                for earlier in reversed(self._survey.to_close):  # the last is the one that may take writes
                    async with aclosing(earlier.client()) as old:
                        await self._require_no_late_round(old, earlier.found, held)
                        await self._survey.predecessors.close(
                            earlier, held, start.round, self._before_replacing, fences, self._survey.waivers
                        )
                        await self._require_no_late_round(old, earlier.found, held)  # that swap may have been held up
                if was_here:
                    is_end_free = await self._require_no_late_round(client, found, fork)
                [frame] = new_head().frames
                write.note_sent(frame.round)
                report, landed = await self._swap(found, kept, new_head, id, fences)
            with _unknown_if_unavailable(id, _ERASE_AGAIN * bool(self._survey.purge)):
                await _mark_fork(client, landed, self._survey.waivers)
                await self._survey.stop_if_overtaken(landed)
                with nullcontext() if was_here else suppress(Unavailable):  # where no write can be under way
                    await mark_ends(client, held, found, mark, self._survey.waivers)
                try:
                    await raise_anchor(client, held.store_id, Reached.by(landed))
                except Unavailable as error:  # the next writer must then
                    self._survey.waivers.do_without(client, names.ANCHOR, error)
            write.decide(frame.decision_on(id))
            await state_opening(client, held.store_id, Opening(landed.index.lineages, landed.position))
            # The checkout's settings still lead to the old server, where a copy of the new lineage would be ahead.
            if client.bucket.endpoint == self._origin.bucket.endpoint:
                for closed in self._survey.to_close:
                    note_departure(checkout.folder, env, closed.url, client.bucket.url)
                if self._survey.is_elsewhere:
                    await checkout.rebuilder.relocate(client.bucket.at(client.bucket.url))
                with suppress(Error):  # any later command finishes it
                    note_whereabouts(client, checkout.folder, home)
                    await checkout.sync()
            if self._survey.purge and self._survey.left_out.commit is None:
                await self._survey.purge.run(client, start.round)
                if report.replaced_head and self._survey.purge.takes(held.round):
                    report = replace(report, replaced_head=None)
        return replace(report, commit=commit, lineage=start.lineage.hex(), dry_run=False)

    async def _require_no_late_round(self, client: BucketClient, found: HeadStatus, last: Position) -> bool:
        """It may be saved, if `head` has come back since the survey, or if its spare could not be listed.

        True if it found the name of the next round's spare free, and not by a collection.
        """
        by_name = not self._survey.salvage.has_met(client.bucket, names.spare_after(last))
        by_listing = self._survey.was_old_format and not (found.head or found.forward)
        try:
            is_late = by_name and await has_round_after(client, last)
        except Unavailable as error:
            self._survey.waivers.do_without(client, names.spare_after(last), error)
            is_late = by_name = False
        # A collection may have deleted that spare since.
        stated = await self._survey.salvage.stated_round(client, last.round + RECOVERY_GAP)
        is_late |= stated > max(
            last.round, self._survey.salvage.stated_rounds[client.bucket.url, client.bucket.endpoint]
        )
        if is_late or (by_listing and await self._has_new_remains(client, last)):
            raise Conflict(late_write_message(client.bucket.url))
        return by_name and stated <= last.round

    async def _has_new_remains(self, client: BucketClient, last: Position) -> bool:
        """Of later rounds, in an older format: there a spare's name cannot be foretold."""
        first = names.spare(last.lineage, last.round + 1, b"")
        for entry in await client.listing(first[: first.rindex("/") + 1], first):
            if entry.key == names.spare_after(last):
                continue  # it may be an end mark, so it is read by name
            if not self._survey.salvage.has_met(client.bucket, entry.key) and await client.listed(entry.key):
                return True
        if (surveyed := self._survey.old_heads.get((client.bucket.url, client.bucket.endpoint))) is None:
            return False
        body = await last_replaced_head(client, last.store_id, self._survey.history_round, self._survey.waivers)
        if body in (b"", surveyed) or HeadBytes(body).header.position == last:
            return False
        await self._keep_head(client, HeadStatus(CREATE, body))  # a closed place's old versions are not read
        return True

    async def _stop_if_emptied(self, found: HeadStatus) -> HeadStatus:
        """Only its lack of an anchor keeps writers from that `head`, and the recovery is about to store one."""
        client = self._client
        if (client.bucket.url, client.bucket.endpoint) not in self._survey.emptied:
            return found
        await self._before_replacing(client, found, found)
        notice = stop_notice(found.round, "outlived the other objects")
        await client.swap(names.HEAD, notice, found.replaces)
        if (found := await examine(client)).body != notice:
            raise Conflict(f"Someone else has just changed {client.bucket.url}, so nothing was recovered.")
        return found

    @asynccontextmanager
    async def _withdrawn_if_refused(self, uploaded: Uploaded, surveyed: HeadStatus) -> AsyncIterator[None]:
        """Those objects may be named above every floor to come, where no collection or erasure would reach them."""
        self._kept_here.clear()  # a `head` that it has stopped already is nowhere else
        try:
            yield
        except (Conflict, Diverged, LeaseLost, NotLive):
            with suppress(Unavailable):
                found, own = await examine(self._client), names.lineage_of(uploaded.key)
                # After a forwarding address, this one may have landed, and been moved since.
                if not found.forward and (not self._unanswered or self._has_lost_race(own, surveyed, found)):
                    if found.head and found.head.index.history_round >= self._survey.held.round:
                        await self._client.delete(self._kept_here)  # they may have come after an erasure
                    await self._client.delete([uploaded.key, *(part.key for part in uploaded.manifest.parts)])
                    await self._client.delete([names.origin(own)])
            raise

    def _has_lost_race(self, own: bytes, surveyed: HeadStatus, found: HeadStatus) -> bool:
        """To another recovery. If its swap still landed, it would lack that one's writes, and must not be joined."""
        lineages = found.head.index.lineages if found.head and not is_same_state(surveyed, found) else []
        later = [each.id for each in lineages if each.cause == "recover" and each.commit > self._survey.held.commit]
        return bool(later) and own not in later

    async def _swap(
        self, found: HeadStatus, kept: str | None, new_head: Callable[[], Head], id: bytes, fences: Sequence[Fence]
    ) -> tuple[Recovery, Head]:
        client, first, notice = self._client, found, recovering_notice(id)
        deadline, retry = Deadline(client.env, self._checkout.timeout_s), Retry(client.env)
        is_hurried = False  # writers would replace `head` again during any other request

        async def send(replaces: str, body: bytes) -> str | None:
            try:
                return await replace_head(client, replaces, body, fences, None if body == notice else self._unanswered)
            except LeaseLost as error:
                if retry.failures:  # an earlier try may yet land
                    raise _unknown(id, error) from error
                raise

        while True:
            report, head, before = replace(self._survey.report(found), replaced_head=kept), new_head(), found
            if found.body == notice:
                await self._require_no_late_round(client, found, self._survey.held)
            if found.replaces == CREATE and self._survey.was_old_format:
                # A write may pass an end mark. So the swap names an object, which any write would have replaced.
                if etag := await send(CREATE, notice):
                    found = HeadStatus(etag, notice)
                    continue
            elif await send(found.replaces, head.encode()):
                if is_hurried:
                    with suppress(Unavailable):
                        report = replace(report, replaced_head=await self._keep_head(client, found))
                return report, head
            if found.head and self._survey.left_out.commit is not None and retry.failures % _RACES_BEFORE_A_TURN:
                await _ask_for_a_turn(client, found.head.position)
            await retry.pause(longest_s=_LONGEST_PAUSE_S)
            with _unknown_if_unavailable(id):
                found = await examine(client)
                if found.head and head.position.lineage in [lineage.id for lineage in found.head.index.lineages]:
                    return report, head
                if found.head and first.head and found.head.index.collected != first.head.index.collected:
                    await self._survey.require_unhealthy(found.head)
                    raise Conflict("A collection may have deleted this recovery's snapshot. Run it again.")
                goes_on = before.head and found.head and self._survey.left_out.goes_on_from(before.head, found.head)
                if found.body == notice:
                    before = found
                elif found.store_id is None and found.replaces != before.replaces and self._survey.was_old_format:
                    changed = f"Someone else has just changed {client.bucket.url}"
                    if before.replaces == CREATE:  # so only the notice was sent
                        raise Conflict(f"{changed}, so nothing was recovered.")
                    raise Unavailable(changed)
                if is_hurried := bool(goes_on and is_same_state(first, found)):
                    self._account_for(client, before, found)
                elif found.head and not self._survey.original_of(found.home):
                    await self._survey.require_unhealthy(found.head)
                elif not is_same_state(first, found):
                    raise Conflict(f"Someone else has just changed {client.bucket.url}, so nothing was recovered.")
                if not deadline.left_s():
                    raise client.unavailable("replace head")
                if found.replaces != before.replaces and not is_hurried:
                    kept = await self._before_replacing(client, first, found)

    def _endpoints(self) -> list[str]:
        """Those that the store had, if it stays on their server. A forced recovery answers only for its own."""
        bucket, home = self._client.bucket, remembered_home(self._checkout)
        is_same_server = bucket.endpoint == self._origin.bucket.endpoint and not self._survey.waivers.force
        is_listed = home is not None and listed_name(bucket, home, self._checkout.folder) is not None
        return home.endpoints if home and is_same_server and is_listed else []

    async def _read_earlier_trails(self) -> list[Stretch]:
        """Without them, a checkout that was long away keeps its old copy."""
        stretches = []
        for place in self._survey.predecessors.places:
            async with aclosing(place.client()) as old:
                try:
                    stretches += await read_stretches(old, self._checkout.store_id)
                except Unavailable as error:
                    self._survey.waivers.do_without(old, names.TRAIL, error)
        return stretches

    async def _before_replacing(self, client: BucketClient, surveyed: HeadStatus, found: HeadStatus) -> str | None:
        self._account_for(client, surveyed, found)
        if (key := await self._keep_head(client, found)) and client is self._client:
            self._kept_here.append(key)
        return key

    def _account_for(self, client: BucketClient, surveyed: HeadStatus, found: HeadStatus) -> None:
        if found.head:
            self._survey.left_out.note_new_head(client.bucket.url, found.head, surveyed.head, self._survey.held)
            self._survey.require_nothing_lost()

    async def _keep_head(self, client: BucketClient, found: HeadStatus) -> str | None:
        """Beside its segments, where any later recovery finds it.

        It is named below the new floor, so it stays as long as all else that the recovery leaves behind.
        """
        if not found.body or is_reservation(found.body) or found.body.startswith(RECOVERING_NOTICE):
            return None
        key = names.new_object("heads", self._survey.held, self._checkout.env.random)
        await client.create(key, found.body)
        return key


async def _ask_for_a_turn(client: BucketClient, at: Position) -> None:
    """Far from the writers of a rolled-back store, a swap never wins a race."""
    env, turn_s = client.env, _TURN_S + 4 * client.latency_s
    id = new_id(at.round, env.tuning.window_rounds, env.random)
    turn = Turn(id, at.round, at.chain, min(LONGEST_WAIT_MS, round(1000 * turn_s)))
    ring = Post(env.random.randbytes(8), client.time() + turn_s, [turn]).encode(at)
    await client.bucket.put(names.BELL, ring, replaces=WHATEVER, timeout_s=REQUEST_TIMEOUT_S)


@contextmanager
def _unknown_if_unavailable(id: bytes, more_advice: str = "") -> Iterator[None]:
    try:
        yield
    except Unavailable as error:
        raise _unknown(id, error, more_advice) from error


def _unknown(id: bytes, cause: Error, more_advice: str = "") -> OutcomeUnknown:
    advice = "Run `bucketlog recover` again: it refuses if the store is healthy."
    reason = str(cause).removeprefix(NOTHING_RECOVERED)
    return OutcomeUnknown(f"The recovery may or may not be saved. {advice}{more_advice} {reason}", id.hex())
