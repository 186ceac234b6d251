"""Starts a new lineage from a verified checkout: where `head` was lost or rolled back, or at another place.

It reads (`survey.py`), works out what to commit (`plan.py`), and only then writes.
"""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing, nullcontext, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import HEAD_TIMEOUT_S, BucketClient
from bucketlog.bucket.interface import CREATE, Fetched
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.bucket.traits import Traits
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.errors import Corrupt, Error, Unavailable
from bucketlog.history.erasures import erased_through
from bucketlog.places.departures import note_departure, recorded_places
from bucketlog.places.residence import new_home
from bucketlog.places.whereabouts import listed_name, note_whereabouts, original_of
from bucketlog.protocol import names
from bucketlog.protocol.frames import Frame, Note
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.places import (
    Home,
    recovery_mark,
    recovery_reservation,
)
from bucketlog.protocol.position import Position
from bucketlog.protocol.write_state import WriteState
from bucketlog.recovery.encryption import settle_encryption
from bucketlog.recovery.head_status import HeadStatus, examine, is_same_address, occupied
from bucketlog.recovery.head_swap import HeadSwap, changed_meanwhile, unknown_if_unavailable
from bucketlog.recovery.late_writes import LateWrites
from bucketlog.recovery.noted_home import remembered_home
from bucketlog.recovery.origins import Opening, state_opening, state_origin
from bucketlog.recovery.plan import Plan
from bucketlog.recovery.recovered_outputs import JobOutputs, RecoveredOutputs, output_source
from bucketlog.recovery.scratch_checkout import scratch_checkout
from bucketlog.recovery.second_names import note_own_alias, require_another_server
from bucketlog.recovery.succession import is_same_state, mark_ends
from bucketlog.recovery.survey import RecoveryOvertaken, RecoverySurvey
from bucketlog.recovery.waivers import Waivers
from bucketlog.resets.replacement import Replacement
from bucketlog.snapshots.folding import parts_of
from bucketlog.snapshots.reports import Recovery
from bucketlog.snapshots.uploads import Uploader
from bucketlog.stored_log.anchor import Reached, raise_anchor
from bucketlog.stored_log.end_marks import claim_number, is_overtaken, settle_recovery
from bucketlog.stored_log.trail import Stretch, extend_trail, read_stretches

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
            survey = RecoverySurvey(surveyor, origin, to, waivers, dry_run)
            found = await (survey.elsewhere(to, source) if to else survey.here())
            surveyor.local.view().status.features.require_writable()
            if to:
                places = [*survey.predecessors.places, *filter(None, [source])]
                was_left = to.bucket.url in recorded_places(surveyor.local.view())
                await settle_encryption(to, places, encryption, is_new=survey.is_target_new, was_left=was_left)
            taken = RecoveredOutputs(surveyor, survey, outputs, source)
            survey.on_outputs = await taken.finding() + await taken.files.finding()
            if dry_run:
                return survey.report(found)
            report = await _Recovery(checkout, origin, survey, taken).run(found, message, fences)
            if to and to.bucket.endpoint != origin.bucket.endpoint and not waivers.force:
                await empty_mirrors(origin)
            return report

    if not to:  # or the first attempt would leave the checkout's client elsewhere
        with suppress(RecoveryOvertaken):
            return await attempt()
    return await attempt()


async def _finish_earlier_try(checkout: Checkout, client: BucketClient, waivers: Waivers) -> None:
    """It may have ended between its swap and its claim. One look, since the next reader would finish it too."""
    timeout_s = min(client.short_timeout_s(HEAD_TIMEOUT_S), client.patience_s / 3)
    if isinstance(reply := await client.get(names.HEAD, timeout_s), Fetched):
        with suppress(Corrupt):
            head = HeadBytes(reply.body).whole()
            is_copy = original_of(client.bucket, head.index.home, checkout.folder)
            if head.position.store_id == checkout.store_id and not is_copy:
                await _make_it_count(client, head, waivers)


async def _make_it_count(client: BucketClient, head: Head, waivers: Waivers) -> None:
    """Only the end mark shuts out a write that is under way, since its machine's clock may run slow."""
    try:
        await settle_recovery(client, head, is_recovering=True)
    except Unavailable as error:
        if not (head.needs_end_mark and (fork := head.recovered_end)):
            raise
        if not await is_overtaken(client, head):
            waivers.do_without(client, names.spare_after(fork), error)
            if await claim_number(client, head):
                await state_opening(client, fork.store_id, Opening(head.index.lineages, head.position))


class _Recovery:
    """Uploads the records that a survey has left in the local copy, closes the earlier places, and swaps `head`."""

    def __init__(
        self, checkout: Checkout, origin: BucketClient, survey: RecoverySurvey, outputs: RecoveredOutputs
    ) -> None:
        self._checkout, self._client, self._origin = checkout, checkout.client, origin
        self._survey, self._outputs = survey, outputs
        self._late = LateWrites(checkout, survey)
        self._swap = HeadSwap(checkout, survey, self._late)

    async def run(self, found: HeadStatus, message: str, fences: Sequence[Fence]) -> Recovery:
        checkout, client, env, survey = self._checkout, self._client, self._checkout.env, self._survey
        found = await self._prepare_place(found)
        view, is_own = checkout.local.view(), is_same_address(client.bucket, self._origin.bucket)
        held = survey.held = view.position
        is_copy = not is_own or bool(survey.original_of(remembered_home(checkout)))
        plan = Plan(survey, view, checkout.folder, client.time(), client.clock.proven_bounds()[1], is_copy, env.random)
        records = Replacement(await parts_of(checkout, view), plan.start)
        await state_origin(client, plan.start.lineage, held)
        # Nothing is borrowed, and the names are above any floor: a collector from before may still be deleting.
        uploaded = await Uploader(client).upload(records.parts, plan.start, plan.start, 0, [])
        # A `head` that comes back before the swap must not find a new anchor that says nothing.
        anchor = None if found.head else Reached(held.round, -client.clock.fine_time()).encode(held.store_id)
        time, home = client.time(), await new_home(client, self._endpoints(), anchor)
        on_trail = await self._extend_trail(held)
        new_head = partial(plan.head, records, uploaded, home, Note(env.author(), message), time, on_trail)
        await self._outputs.take()
        await self._outputs.files.take()
        write = WriteState()
        write.id = plan.id
        with naming_writes(write):
            async with self._swap.withdrawn_if_refused(uploaded, found):
                kept = await self._swap.before_replacing(client, found, found)
                for fence in fences:  # no log is left to judge them
                    fence.check()
                await self._close_earlier_places(plan, fences)
                is_end_free = survey.is_at_a_former_home and await self._look_for_late_writes(found, plan)
                write.note_sent(plan.start.round + 1)
                report, landed = await self._swap.run(found, kept, partial(new_head, is_end_free), plan.id, fences)
            with unknown_if_unavailable(plan.id, _ERASE_AGAIN * bool(survey.purge)):
                await self._open(landed, found)
            write.decide(landed.frames[-1].decision_on(plan.id))
            opening = Opening(landed.index.lineages, landed.position, sorted(survey.left_out.traces))
            await state_opening(client, held.store_id, opening)
            await self._outputs.files.look_again()
            await self._follow(home)
            if purge := survey.due_purge:
                await purge.run(client, landed, erased_through(view))
                report = replace(report, replaced_head=None) if purge.takes(held.round) else report
        return replace(report, commit=plan.commit, lineage=plan.start.lineage.hex(), dry_run=False)

    async def _prepare_place(self, found: HeadStatus) -> HeadStatus:
        checkout, client = self._checkout, self._client
        if self._survey.left_out.commit is not None:
            await self._survey.require_none_reopened()
        self._survey.require_nothing_lost()
        await require_conditional_writes(client.bucket, checkout.env, checkout.timeout_s)
        if self._survey.is_elsewhere and found.replaces == CREATE:  # so that a rerun knows the objects for its own
            await client.swap(names.HEAD, reservation := recovery_reservation(checkout.store_id), CREATE)
            if (found := await examine(client)).body != reservation:
                raise occupied(client.bucket, "something new")
        return await self._swap.stop_if_emptied(found)

    async def _extend_trail(self, held: Position) -> list[Frame]:
        """So that checkouts which are only behind can prove it. Gives the recent rounds that are now on it."""
        recent, stretches = self._checkout.local.recent_frames(), await self._read_earlier_trails()
        if (own := self._survey.salvage.ancestry.leading_to(held)).first_round < held.round:
            stretches.append(own)
        with self._survey.waivers.needing(self._client, names.TRAIL):
            for stretch in stretches:
                await extend_trail(self._client, held.store_id, stretch)
            return recent
        return []

    async def _close_earlier_places(self, plan: Plan, fences: Sequence[Fence]) -> None:
        earlier, after_closing = self._survey.predecessors, self._late.require_none_at_closed
        if not self._survey.waivers.force:
            await earlier.finish_closings(plan.held, after_closing)
        for place in reversed(self._survey.to_close):  # the last is the one that may take writes
            async with aclosing(place.client()) as old:
                await self._late.require_none_after(old, place.found, plan.held)
            await earlier.close(place, plan.held, plan.start.round, self._swap.before_replacing, after_closing, fences)

    async def _look_for_late_writes(self, found: HeadStatus, plan: Plan) -> bool:
        """True if the name of the end mark is free."""
        client = self._client
        if found.head and self._late.may_have_rivals(client):  # so that a refusal leaves its writers as they were
            if not is_same_state(found, now := await examine(client)):
                raise changed_meanwhile(client)
            self._swap.account_for(client, found, now)
        elif self._survey.left_out.commit is not None:
            await self._survey.require_none_reopened()
        await self._late.shut_out_rivals(client, recovery_mark(plan.start.round))
        return await self._late.require_none_after(client, found, plan.fork)

    async def _open(self, landed: Head, replaced: HeadStatus) -> None:
        client, survey = self._client, self._survey
        await _make_it_count(client, landed, survey.waivers)
        await survey.stop_if_overtaken(landed)
        with nullcontext() if survey.is_at_a_former_home else suppress(Unavailable):  # no write can be under way
            await mark_ends(client, survey.held, replaced, recovery_mark(landed.position.round - 1), survey.waivers)
        with survey.waivers.needing(client, names.ANCHOR):  # if waived, the next writer raises it
            await raise_anchor(client, survey.held.store_id, Reached.by(landed))

    async def _follow(self, home: Home) -> None:
        """Not to another server: the checkout's settings lead to the old one, where the new lineage would be ahead."""
        checkout, client = self._checkout, self._client
        if client.bucket.endpoint != self._origin.bucket.endpoint:
            return
        for closed in self._survey.to_close:
            note_departure(checkout.folder, checkout.env, closed.url, client.bucket.url)
        if self._survey.is_elsewhere:
            await checkout.rebuilder.relocate(client.bucket.at(client.bucket.url))
        with suppress(Error):  # any later command finishes it
            note_whereabouts(client, checkout.folder, home)
            await checkout.sync()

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
                with self._survey.waivers.needing(old, names.TRAIL):
                    stretches += await read_stretches(old, self._checkout.store_id)
        return stretches
