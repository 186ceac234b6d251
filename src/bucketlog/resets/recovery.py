"""Starts a new lineage from a verified checkout: where `head` was lost or rolled back, or at another place."""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import aclosing, asynccontextmanager, contextmanager, nullcontext, suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, BucketClient, Deadline, Retry, logger
from bucketlog.bucket.interface import CREATE, WHATEVER, Hint, Listed, Unknown
from bucketlog.bucket.probe import require_conditional_writes, waits_after_moving
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.errors import Conflict, Corrupt, Diverged, Error, NotLive, OutcomeUnknown, Unavailable
from bucketlog.history import setting
from bucketlog.history.erasures import erased_through
from bucketlog.leases.grants import recovery_writes
from bucketlog.local.view import LocalView
from bucketlog.places.departures import note_departure
from bucketlog.places.residence import has_remains, new_home, not_home
from bucketlog.places.whereabouts import listed_name, note_whereabouts, original_of
from bucketlog.protocol import divergence, names
from bucketlog.protocol.encoding import FORMAT_VERSION
from bucketlog.protocol.frames import Draft, Note
from bucketlog.protocol.head import CombinerInfo, Head, HeadBytes
from bucketlog.protocol.index import Index, Lineage
from bucketlog.protocol.mirroring import MIRROR_KEY, Mirroring
from bucketlog.protocol.places import (
    RECOVERING_NOTICE,
    STOP_NOTICE,
    Home,
    backup_head,
    is_end_mark,
    recovering_notice,
    recovery_mark,
    stop_notice,
)
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import LONGEST_WAIT_MS, Post, Turn, new_id
from bucketlog.protocol.records import Changes
from bucketlog.protocol.write_state import WriteState
from bucketlog.resets.ancestry import stretch_of
from bucketlog.resets.erased import Dropped, Purge, kept_by_move, plan_purge, rounds_below
from bucketlog.resets.head_status import (
    HeadStatus,
    contradiction_of,
    examine,
    is_same_address,
    occupied,
    replace_head,
)
from bucketlog.resets.left_out import LeftOut
from bucketlog.resets.lineages import ancestors, best_index, beyond_trail
from bucketlog.resets.noted_home import remembered_home
from bucketlog.resets.noted_lineages import noted_in, noting
from bucketlog.resets.numbering import lowest_commit
from bucketlog.resets.old_heads import last_replaced_head, may_hide_a_lost_head
from bucketlog.resets.origins import Opening, state_opening, state_origin
from bucketlog.resets.outputs import list_outputs, send_outputs
from bucketlog.resets.replacement import Replacement
from bucketlog.resets.reset import decide_reset
from bucketlog.resets.salvage import FoundSnapshot, Salvage, unread
from bucketlog.resets.scratch_checkout import scratch_checkout
from bucketlog.resets.second_names import note_own_alias, require_another_server
from bucketlog.resets.strangers import require_no_strangers
from bucketlog.resets.succession import Place, Predecessors, is_same_state, look_at, mark_ends
from bucketlog.snapshots.folding import parts_of
from bucketlog.snapshots.reports import Recovery, spell_span
from bucketlog.snapshots.uploads import Uploaded, Uploader
from bucketlog.stored_log.end_marks import LATE_SPARE_WAIT_S, has_round_after, is_overtaken, mark_end, overtaken_notice
from bucketlog.stored_log.spares import is_emptied
from bucketlog.stored_log.trail import extend_trail, read_collected_rounds

PrunedOutputs = Callable[[LocalView, list[str]], list[str]]  # of these keys, those whose jobs are gone

_LONGEST_PAUSE_S = 0.3
_RACES_BEFORE_A_TURN = 2
_TURN_S = 5.0


class _NextWriter(NamedTuple):
    """Whether whoever makes the next round waits for its spare, and so meets an end mark."""

    may_wait: bool
    must_wait: bool


_ANY_WRITER = _NextWriter(may_wait=True, must_wait=False)


class _Overtaken(Conflict):
    """A recovery's `head` lacked a write, and has been replaced with a stop notice."""


async def recover(
    checkout: Checkout,
    message: str,
    dry_run: bool,
    fences: Sequence[Fence],
    to: BucketClient | None,
    force: bool,
    discard: bool,
    pruned_outputs: PrunedOutputs,
) -> Recovery:
    """With `to`, the store goes on at that place. Its earlier ones are closed, unless `force` only reads them.

    Unless `discard`, it raises `Diverged` rather than go on without a commit that it has come across.
    """
    checkout.require_whole("A recovery")
    try:
        await checkout.env.offload(partial(checkout.local.check, thorough=True))
    except Corrupt as error:
        raise Corrupt(f"Nothing was recovered: run `recover` in another checkout. {error}") from error
    await note_own_alias(checkout, to, force)
    if to:
        await require_another_server(checkout.client, to)

    async def attempt() -> Recovery:
        async with (
            scratch_checkout(checkout) if dry_run else nullcontext(checkout) as surveyor,
            aclosing(checkout.client.at(checkout.url)) as origin,
        ):
            recovery = _Recovery(surveyor, origin, to, discard, pruned_outputs, dry_run)
            found = await (recovery.survey_elsewhere(to, force) if to else recovery.survey_here())
            return recovery.report(found) if dry_run else await recovery.run(found, message, fences)

    if not to:  # or the first attempt would leave the checkout's client elsewhere
        with suppress(_Overtaken):
            return await attempt()
    return await attempt()


class _Recovery:
    """It first surveys, which brings the local copy as far as the bucket's remains lead, and writes nothing there."""

    def __init__(
        self,
        checkout: Checkout,
        origin: BucketClient,
        to: BucketClient | None,
        discard: bool,
        pruned: PrunedOutputs,
        dry_run: bool,
    ) -> None:
        self._pruned_outputs = pruned
        self._checkout = checkout
        self._client = checkout.client
        self._origin = origin
        self._is_elsewhere = to is not None
        self._is_forced = False
        self._predecessors = Predecessors(checkout, origin, to or origin)
        self._surveyed: list[Place] = []
        self._to_close: list[Place] = []
        self._salvage = Salvage(checkout, discard)
        self._began_at = checkout.position
        self._left_out = LeftOut(checkout, self._salvage.ancestry)
        self._may_discard = discard
        self._held = checkout.position  # from before the next look at a place: other processes may advance the copy
        self._findings: list[str] = []
        self._was_old_format = not ((status := checkout.local.status()) and status.origins)
        self._history_round = status.history_round if status else 0
        self._purge: Purge | None = None
        self._on_erasures = ""  # for the report
        self._is_dry_run = dry_run
        self._next_writer = _ANY_WRITER  # after `_held`
        self._old_heads: dict[tuple[str, str], bytes] = {}  # by URL and endpoint: the version that the survey read
        self._emptied: set[tuple[str, str]] = set()  # by URL and endpoint: places that have a `head` and little else

    async def survey_here(self) -> HeadStatus:
        bucket, remembered = self._client.bucket, remembered_home(self._checkout)
        found = (place := await self._look_here(remembered)).found
        if found.forward:
            advice = (
                f"`bucketlog sync` follows it. If it is lost there, run `bucketlog recover --to {found.forward.url}`."
            )
            raise NotLive(f"The store has moved to {found.forward.url}, so nothing was changed", advice=advice)
        if found.is_damaged_forward(self._checkout.store_id):
            raise _damaged_forward(bucket.url)
        if place.copy_of and found.store_id in (None, self._checkout.store_id):
            raise not_home(bucket, place.copy_of)
        if not (found.head or remembered):
            raise NotLive(
                f"This checkout never noted whether {bucket.url} is the store or a copy, so nothing was changed",
                advice=f"Recover in another checkout. If it is the store, add `--to {bucket.url} --force`.",
            )
        if found.head:
            await self._require_unhealthy(found.head)
            self._require_own_home()
        if reopened := await self._predecessors.reopened():
            raise NotLive(
                f"The store had left {reopened[0]}, which takes writes again, so nothing was changed",
                advice=f"Add `--to {bucket.url}`, which closes it.",
            )
        await self._take([place])
        self._require_not_left([place])
        await self._plan_purge(place)
        return found

    async def _look_here(self, remembered: Home | None) -> Place:
        client = self._client
        try:
            return await look_at(client, self._origin, self._checkout.folder, remembered)
        except Unavailable as error:  # SeaweedFS can go on listing a `head` that is deleted
            reply = await client.get(names.HEAD)
            is_missing = isinstance(reply, Unknown) and reply.hint is Hint.MISSING
            if not (is_missing and isinstance(await client.look_up(names.HEAD), Listed)):
                raise
            if not self._may_discard:
                raise unread(error) from error
        # Creating it tests this guess.
        return Place(self._origin, client.bucket.url, HeadStatus(CREATE), self._original_of(remembered))

    async def survey_elsewhere(self, to: BucketClient, force: bool) -> HeadStatus:
        """It leaves the checkout's client at the new place."""
        checkout, earlier, is_own = self._checkout, self._predecessors, is_same_address(self._origin.bucket, to.bucket)
        found = (target := await look_at(to, to, checkout.folder, remembered_home(checkout) if is_own else None)).found
        if found.store_id not in (None, checkout.store_id):
            raise occupied(to.bucket, "another store")
        self._is_forced = force
        await earlier.visit(target)
        if not (found.store_id or earlier.has_met_target):
            await require_no_strangers(to)
            if not force and (found.replaces != CREATE or await has_remains(to)):
                raise occupied(to.bucket, "the remains of a store")
        sources = []
        for place in *earlier.places, target:
            with suppress(Conflict, NotLive) if force and place is not target else nullcontext():
                if place.found.head and place.is_live:
                    await self._go_to(place)
                    await self._require_unhealthy(place.found.head)
                    if not (force and place is target):
                        self._require_own_home()
                sources.append(place)
        if earlier.unchecked and not force:
            raise NotLive(
                f"The store may still be live at {' or '.join(earlier.unchecked)}, so nothing was changed",
                advice="If it is lost for good, keep every writer away from there, and add --force.",
            )
        self._require_heads_read(sources)
        await self._take(sources)
        if not force:
            self._require_not_left(sources)
        await self._client.move_to(to.bucket)
        self._to_close = [] if force else earlier.to_close
        self._findings.append(f"The store starts again at {to.bucket.url}.")
        self._findings += [f"{place.url} is closed, and given a forwarding address." for place in self._to_close]
        if mirror := Mirroring.of(self._checkout.local.view()).url:
            self._findings.append(f"It will not use the mirror {mirror}.")
        if target.copy_of and found.head:
            self._findings.append("The history in the copy there can no longer be read: another prefix would keep it.")
        await self._plan_purge(target)
        if force:
            self._findings.append("Its old place is NOT checked or closed: if it takes a write, two stores are live.")
            self._findings += [f"Commits that only the unread head of {url} holds are LOST." for url in earlier.unread]
            if not is_own and to.bucket.endpoint == self._origin.bucket.endpoint:
                self._findings.append("This checkout goes to the new one.")
        return found

    async def run(self, found: HeadStatus, message: str, fences: Sequence[Fence]) -> Recovery:
        checkout, client, env = self._checkout, self._client, self._checkout.env
        if self._left_out.commit is not None and not self._may_discard:
            await self._require_none_reopened()
        self._require_nothing_lost()
        await require_conditional_writes(client.bucket, env, checkout.timeout_s)
        if self._is_elsewhere and found.replaces == CREATE:  # so that a rerun knows the objects there for its own
            await client.swap(names.HEAD, backup_head(checkout.store_id), CREATE)
            if (found := await examine(client)).body != backup_head(checkout.store_id):
                raise occupied(client.bucket, "something new")
        found = await self._stop_if_emptied(found)
        view, salvage, self._next_writer = checkout.local.view(), self._salvage, self._writer_after_copy()
        held = self._held = view.position
        # One more for each millisecond since the checkout's last round, so that lost numbers are never given again.
        gap = RECOVERY_GAP + max(0, int(1000 * (client.clock.proven_bounds()[1] - held.time)))
        opening = salvage.origins.last_opening_from(held)  # whose followers are then only behind
        fork = (opening and opening.first) or held
        start = replace(
            held,
            lineage=env.random.randbytes(8),
            round=max(salvage.highest_round, fork.round) + gap,
            commit=max(max(salvage.highest_commit, fork.commit) + gap, lowest_commit(client.time(), noted_in(view))),
            chain=env.random.randbytes(16),
        )
        commit, closings = start.commit + 1, recovery_writes(view)
        records = Replacement(await parts_of(checkout, view), start)
        records.carry(Changes(closings.keys, closings.values, [commit] * len(closings.keys)))
        if self._is_elsewhere and (mirroring := Mirroring.of(view)).urls:
            left = Mirroring() if self._is_forced else mirroring.changed_to(None)  # the original may still use them
            records.carry(Changes([MIRROR_KEY], [left.encode()], [commit]))
        await state_origin(client, start.lineage, held)
        # Nothing is borrowed, and the names are above any floor: a collector from before may still be deleting.
        uploaded = await Uploader(client).upload(records.parts, start, start, 0, [])
        id, time = new_id(start.round, 1, env.random), client.time()
        home = await new_home(client, self._endpoints())
        recent, noted = checkout.local.recent_frames(), noted_in(view)
        waits = waited = self._next_writer.may_wait
        if self._is_elsewhere:
            waits = waits_after_moving(self._origin.bucket, client.bucket, waits)

        is_end_free = False

        def new_head() -> Head:
            disputed = self._left_out.rounds
            started = Lineage(start.lineage, fork, "recover", commit, held.commit, beyond_trail(disputed, recent))
            lineages = [*(opening.lineages if opening else ancestors(noted, salvage, held, disputed)), started]
            final = records.with_writes(noting(lineages), commit)
            draft = Draft(start.lineage, start.commit, final.digest(commit), carried=final.carried())
            decide_reset(draft, id, Note(env.author(), message), uploaded)
            frame, index = (
                draft.frame(start, time, waits, is_end_free),
                Index(lineages, [], [], start.round, start.round),
            )
            snapshot = uploaded.edit(start, index, frame.time, commit).snapshot
            index = replace(index, snapshots=[snapshot], history_s=self._history_s(), home=home, waits_for_spares=waits)
            return Head(frame.position(held.store_id), CombinerInfo(), [frame], index)

        try:
            if recent:  # so that checkouts a little behind can prove that they are
                await extend_trail(client, held.store_id, stretch_of(recent))
        except Unavailable as error:
            self._do_without(error)
            recent = []
        await self._take_outputs()
        write = WriteState()
        write.id, mark = id, recovery_mark(start.round)
        with naming_writes(write):
            async with self._withdrawn_if_refused(uploaded):
                kept = await self._before_replacing(client, found, found)
                for fence in fences:  # no log is left to judge them
                    fence.check()
                for earlier in reversed(self._to_close):  # the last is the one that may take writes
                    async with aclosing(earlier.client()) as old:
                        await self._require_no_late_round(old, earlier.found, held)
                        await self._predecessors.close(earlier, held, start.round, self._before_replacing, waited)
                        await self._require_no_late_round(old, earlier.found, held)  # that swap may have been held up
                if not self._is_elsewhere or self._predecessors.has_met_target:
                    is_end_free = await self._require_no_late_round(client, found, fork)
                [frame] = new_head().frames
                write.note_sent(frame.round)
                report, landed = await self._swap(found, kept, new_head, id)
            await mark_ends(client, held, waited, found, mark)
            if is_end_free and fork != held:
                await mark_end(client, fork, mark)
            with _unknown_if_unavailable(id):
                await self._stop_if_overtaken(landed)
            write.decide(frame.decision_on(id))
            await state_opening(client, held.store_id, Opening(landed.index.lineages, landed.position))
            # The checkout's settings still lead to the old server, where a copy of the new lineage would be ahead.
            if client.bucket.endpoint == self._origin.bucket.endpoint:
                for closed in self._to_close:
                    note_departure(checkout.folder, env, closed.url, client.bucket.url)
                if self._is_elsewhere:
                    await checkout.rebuilder.relocate(client.bucket.at(client.bucket.url))
                with suppress(Error):  # any later command finishes it
                    note_whereabouts(client, checkout.folder, home)
                    await checkout.sync()
            if self._purge and self._left_out.commit is None:
                await self._purge.run(client, start.round)
                if (kept := report.replaced_head) and self._purge.takes(kept, held.round):
                    report = replace(report, replaced_head=None)
        return replace(report, commit=commit, lineage=start.lineage.hex(), dry_run=False)

    def _writer_after_copy(self) -> _NextWriter:
        """Only a round of format 3 states the rule for the next. Before that, each writer chose by its server."""
        if self._was_old_format or not (frames := self._checkout.local.recent_frames()):
            return _ANY_WRITER
        return _NextWriter(may_wait=frames[-1].leaves_wait_on, must_wait=frames[-1].leaves_wait_on)

    async def _require_no_late_round(self, client: BucketClient, found: HeadStatus, last: Position) -> bool:
        """It may be saved, if `head` has come back since the survey, or if its spare could not be listed.

        True if it found the name of the next round's spare free, in a store that waits.
        """
        by_name = self._next_writer.may_wait and not self._salvage.has_met(client.bucket, names.spare_after(last))
        by_listing = not (self._next_writer.must_wait or found.head or found.forward)
        try:
            is_late = by_name and await has_round_after(client, last)
            is_late = is_late or (by_listing and await self._has_new_remains(client, last))
        except Unavailable as error:
            self._do_without(error)
            return False
        if is_late:
            raise Conflict(_late_write(client.bucket.url))
        return by_name

    async def _has_new_remains(self, client: BucketClient, last: Position) -> bool:
        """Of later rounds, in a store that does not wait: there a spare's name cannot be foretold."""
        first = names.spare(last.lineage, last.round + 1, b"")
        for entry in await client.listing(first[: first.rindex("/") + 1], first):
            if self._next_writer.may_wait and entry.key == names.spare_after(last):
                continue  # it may be an end mark, so it is read by name
            if not self._salvage.has_met(client.bucket, entry.key) and await client.listed(entry.key):
                return True
        if (surveyed := self._old_heads.get((client.bucket.url, client.bucket.endpoint))) is None:
            return False
        body = await last_replaced_head(client, last.store_id, self._history_round)
        if body in (b"", surveyed) or HeadBytes(body).header.position == last:
            return False
        await self._keep_head(client, HeadStatus(CREATE, body))  # a closed place's old versions are not read
        return True

    async def _stop_if_overtaken(self, head: Head) -> None:
        """A swap cannot tell that `head` came back, took a write, and was lost again."""
        client = self._client
        if not await is_overtaken(client, head):
            return
        if self._is_dry_run:
            raise NotLive(
                f"The last recovery of {client.bucket.url} lacks a write that came while it ran",
                advice="Run `bucketlog recover`, which finds it.",
            )
        found = await examine(client)
        if found.head and found.head.position == head.position:
            await client.swap(names.HEAD, overtaken_notice(head.position.round), found.replaces)
        raise _Overtaken(_late_write(client.bucket.url))

    async def _stop_if_emptied(self, found: HeadStatus) -> HeadStatus:
        """Only its lack of an anchor keeps writers from that `head`, and the recovery is about to store one."""
        client = self._client
        if (client.bucket.url, client.bucket.endpoint) not in self._emptied:
            return found
        await self._before_replacing(client, found, found)
        notice = stop_notice(found.round, "outlived the other objects")
        await client.swap(names.HEAD, notice, found.replaces)
        if (found := await examine(client)).body != notice:
            raise Conflict(f"Someone else has just changed {client.bucket.url}, so nothing was recovered.")
        return found

    @asynccontextmanager
    async def _withdrawn_if_refused(self, uploaded: Uploaded) -> AsyncIterator[None]:
        """Those objects may be named above every floor to come, where no collection or erasure would reach them."""
        try:
            yield
        except (Conflict, Diverged, NotLive):
            with suppress(Unavailable):
                if not (await examine(self._client)).forward:  # or this one may have landed, and been moved since
                    await self._client.delete([uploaded.key, *(part.key for part in uploaded.manifest.parts)])
                    await self._client.delete([names.origin(names.lineage_of(uploaded.key))])
            raise

    async def _swap(
        self, found: HeadStatus, kept: str | None, new_head: Callable[[], Head], id: bytes
    ) -> tuple[Recovery, Head]:
        client, first, notice = self._client, found, recovering_notice(id)
        deadline, retry = Deadline(client.env, self._checkout.timeout_s), Retry(client.env)
        is_hurried = False  # writers would replace `head` again during any other request
        while True:
            report, head, before = replace(self.report(found), replaced_head=kept), new_head(), found
            if found.body == notice:
                await self._require_no_late_round(client, found, self._held)
            if found.replaces == CREATE and not self._next_writer.must_wait:
                # A write may pass an end mark. So the swap names an object, which any write would have replaced.
                if etag := await replace_head(client, CREATE, notice):
                    found = HeadStatus(etag, notice)
                    continue
            elif await replace_head(client, found.replaces, head.encode()):
                if is_hurried:
                    with suppress(Unavailable):
                        report = replace(report, replaced_head=await self._keep_head(client, found))
                return report, head
            if found.head and self._left_out.commit is not None and retry.failures % _RACES_BEFORE_A_TURN:
                await _ask_for_a_turn(client, found.head.position)
            await retry.pause(longest_s=_LONGEST_PAUSE_S)
            with _unknown_if_unavailable(id):
                found = await examine(client)
                if found.head and head.position.lineage in [lineage.id for lineage in found.head.index.lineages]:
                    return report, head
                if found.head and first.head and found.head.index.collected != first.head.index.collected:
                    await self._require_unhealthy(found.head)
                    raise Conflict("A collection may have deleted this recovery's snapshot. Run it again.")
                goes_on = before.head and found.head and self._left_out.goes_on_from(before.head, found.head)
                if found.body == notice:
                    before = found
                elif found.store_id is None and found.replaces != before.replaces and not self._next_writer.must_wait:
                    changed = f"Someone else has just changed {client.bucket.url}"
                    if before.replaces == CREATE:  # so only the notice was sent
                        raise Conflict(f"{changed}, so nothing was recovered.")
                    raise Unavailable(changed)
                if is_hurried := bool(goes_on and is_same_state(first, found)):
                    self._account_for(client, before, found)
                elif found.head and not self._original_of(found.home):
                    await self._require_unhealthy(found.head)
                elif not is_same_state(first, found):
                    raise Conflict(f"Someone else has just changed {client.bucket.url}, so nothing was recovered.")
                if not deadline.left_s():
                    raise client.unavailable("replace head")
                if found.replaces != before.replaces and not is_hurried:
                    kept = await self._before_replacing(client, first, found)

    async def _plan_purge(self, target: Place) -> None:
        """The client must be at that place."""
        client, held, forward = self._client, self._held, target.found.forward
        erased, collected, began = erased_through(self._checkout.local.view()), 0, 0
        try:
            if self._is_elsewhere and not target.is_live:
                known = [index.history_round for index in self._salvage.indexes if index.history_round <= held.round]
                began = max([self._history_round, collected := await self._collected_round(), *known])
                collected = began if began < RECOVERY_GAP else collected  # or a recovery may have started it again
            rounds = await rounds_below(client, math.inf) if erased or began else {}
            copy = target.last_head or (await kept_by_move(client, forward, rounds) if forward else None)
        except Unavailable as error:
            return self._do_without(error)
        lineages = noted_in(self._checkout.local.view())
        dropped = Dropped(erased, collected, held.time - self._history_s(), lineages)
        purge = plan_purge(dropped, rounds, copy, held.round, target.found.round)
        if purge and self._is_elsewhere and not (target.found.store_id or self._predecessors.has_met_target):
            purge = replace(purge, lineages={*(each.id for each in lineages), *self._salvage.ancestry.lineages})
        if purge and self._left_out.commit is None:
            self._purge = purge
            self._on_erasures = (
                " The store may have erased values that this place still holds, so its older objects are deleted."
            )
            rounds = {key: round for key, round in rounds.items() if not purge.takes(key, round)}
            copy = copy if purge.first_round else None
        if plan_purge(replace(dropped, collected=began, lineages=()), rounds, copy, held.round, target.found.round):
            self._on_erasures += (
                " Objects there may hold ERASED values, which stay until `bucketlog gc --keep-history 0` is run."
            )

    async def _collected_round(self) -> int:
        """With `head` lost, only the trail tells a checkout of a collection that it slept through."""
        rounds = [0]
        for place in self._predecessors.places:
            async with aclosing(place.client()) as old:
                try:
                    rounds += await read_collected_rounds(old, self._held.store_id)
                except Unavailable as error:
                    self._do_without(error)
        return max(round for round in rounds if round <= self._held.round)

    def _do_without(self, error: Unavailable) -> None:
        """An object that holds no record that is known. A server may never give one that has rotted."""
        if not self._may_discard:
            raise unread(error) from error
        logger.warning("The recovery does without an object. %s.", error.problem)

    def _original_of(self, home: Home | None) -> Home | None:
        return original_of(self._client.bucket, home, self._checkout.folder)

    def _endpoints(self) -> list[str]:
        """Those that the store had, if it stays on their server. A forced recovery answers only for its own."""
        bucket, home = self._client.bucket, remembered_home(self._checkout)
        is_same_server = bucket.endpoint == self._origin.bucket.endpoint and not self._is_forced
        is_listed = home is not None and listed_name(bucket, home, self._checkout.folder) is not None
        return home.endpoints if home and is_same_server and is_listed else []

    def _history_s(self) -> float:
        return setting.last_known(self._checkout.local.view(), best_index(self._salvage.indexes, self._held))

    def _trouble_at(self, found: HeadStatus, url: str) -> str:
        if any(url == emptied for emptied, _ in self._emptied):
            return f"The objects of {url} have been deleted, all but its head."
        if found.head is None:
            return f"The head of {url} is {'missing' if found.is_missing else 'damaged'}."
        return f"{url} was rolled back, and is now at commit {found.head.position.commit}."

    async def _require_none_reopened(self) -> None:
        """Or the commits that the survey could not reach may be a live store's, which nobody should discard."""
        for place in self._surveyed:
            if not (place.is_live or place.unread):
                async with aclosing(place.client()) as client:
                    if (await look_at(client, place.server, self._checkout.folder, None)).is_live:
                        raise Conflict(f"{place.url} takes writes again, so nothing was recovered.")

    def _require_nothing_lost(self) -> None:
        if not self._may_discard:
            self._left_out.refuse()

    def report(self, found: HeadStatus) -> Recovery:
        held, abandoned = self._held, self._left_out.commit
        salvaged = held.commit - self._began_at.commit
        finding = (
            " ".join(self._findings if self._is_elsewhere else [self._trouble_at(found, self._client.bucket.url)])
            + self._on_erasures
            + (f" {self._left_out}. Those that are not will be DISCARDED." if abandoned is not None else "")
            + f" The store goes on from the records at commit {held.commit}"
            + (f", with {salvaged:,} commits that this checkout lacked and the bucket still held" if salvaged else "")
            + ". Writes that were saved after that are missing, so use the checkout that is furthest ahead."
            + f" History starts again, and is kept for {spell_span(self._history_s())}."
            + f" Every lease ends, and none is granted for {self._checkout.env.tuning.max_ttl_s:g} s."
            + "".join(
                f" {url}, which it had left, did not answer: keep writers away."
                for url in self._predecessors.left_unread
            )
            + f" It goes on in format {FORMAT_VERSION}, which older releases cannot use." * self._was_old_format
        )
        return Recovery(finding, held.commit, salvaged, abandoned, 0, "", dry_run=True)

    async def _take(self, places: list[Place]) -> None:
        """Take whatever they hold past the local copy. A whole `head` proves its log, so the newest goes first."""
        checkout, salvage, env = self._checkout, self._salvage, self._checkout.env
        self._surveyed = places
        settled_at = env.now() + LATE_SPARE_WAIT_S  # every `head` has been read
        heads = {place: head for place in places if (head := place.last_head)}
        for place, head in sorted(heads.items(), key=lambda item: -item[1].position.round):
            await self._go_to(place)
            if not place.is_live and await salvage.reach(head):
                for other in heads.values():
                    if other.position.round < head.position.round:
                        await self._left_out.compare(other, head)
        snapshots: dict[tuple[Place, Position], FoundSnapshot] = {}
        replaced, unread_versions = await self._replaced_heads(places)
        may_lead_on = True
        while may_lead_on:  # one place's rounds may continue another's
            before, is_settled = checkout.position, self._is_dry_run or env.now() >= settled_at
            for place in places:
                await self._go_to(place)
                bodies = [place.found.body, replaced.get(place, b"")]
                await salvage.run(bodies, is_sound=bool(place.found.head), may_skip=not place.is_live)
                snapshots |= {(place, found.head.position): found for found in salvage.snapshots}
            may_lead_on = len(places) > 1 and checkout.position != before
            if self._writer_after_copy().may_wait and not is_settled:
                await asyncio.sleep(settled_at - env.now())  # a later spare is reported only on another read of `head`
                may_lead_on = True
        if unread_versions and self._writer_after_copy().must_wait:
            logger.warning("%s. But this store waits for a spare of every write.", unread_versions.problem)
        elif unread_versions:
            self._do_without(unread_versions)
        salvage.require_nothing_unread()
        held = self._held = checkout.position
        salvage.ancestry.add_forks(noted_in(checkout.local.view()))
        for place, head in heads.items():
            witnesses = [each for each in self._predecessors.places if place.copy_of and each is not place]
            if head.position.round + RECOVERY_GAP <= held.round:  # the trail leads back from that recovery's fork
                witnesses = list(dict.fromkeys([*witnesses, *places]))
            for witness in witnesses:
                if self._left_out.is_in_doubt(head, held):
                    await self._go_to(witness)
                    await salvage.trace_back(head.position.round, witness.last_head)
            await self._go_to(place)
            is_copy, is_closed = bool(place.copy_of), bool(place.found.forward)
            await self._left_out.note_head(place.url, head, held, is_copy=is_copy, is_closed=is_closed)
            salvage.highest_commit = max(salvage.highest_commit, head.position.commit)
        for tip, url in salvage.last_commits.items():
            self._left_out.note_remains(url, tip, held)
        for (place, _), snapshot in snapshots.items():
            await self._go_to(place)
            source = salvage.origins.source_of_unopened(snapshot.head.position.lineage)
            await self._left_out.note_snapshot(place.url, snapshot.head, held, snapshot.stored_at, source)
        for place in places:
            found = place.found
            is_new = found.replaces == CREATE and place is places[-1] and not self._predecessors.has_met_target
            if (found.store_id is None and not (is_new or place.unread)) or place.is_live:
                self._findings.append(self._trouble_at(found, place.url))
            salvage.highest_round = max(salvage.highest_round, found.round)

    async def _replaced_heads(self, places: list[Place]) -> tuple[dict[Place, bytes], Unavailable | None]:
        """The old version of `head` at each place that may have lost one, and why any could not be read."""
        replaced, failure = {}, None
        for place in places:
            if not place.copy_of and may_hide_a_lost_head(place.found, self._checkout.position):
                await self._go_to(place)
                try:
                    replaced[place] = await last_replaced_head(
                        self._client, self._checkout.store_id, self._history_round
                    )
                    self._old_heads[place.url, self._client.bucket.endpoint] = replaced[place]
                except Unavailable as error:
                    failure = error
        return replaced, failure

    def _require_heads_read(self, places: list[Place]) -> None:
        """`force` speaks for a place that is gone. One that lists its `head` may only be throttled."""
        status = self._checkout.local.status()
        for place in places:
            if place.unread and not (self._may_discard or (status and status.etag == place.found.replaces)):
                raise unread(place.unread) from place.unread

    def _require_not_left(self, places: list[Place]) -> None:
        """A move keeps a copy of its forwarding address, which shows what a `head` that is past reading was."""
        for place in places:
            is_damaged = place.found.store_id is None and not place.found.is_missing
            if is_damaged and self._salvage.left_at.get(place.url, -1) >= self._held.round:
                raise _damaged_forward(place.url)

    async def _go_to(self, place: Place) -> None:
        if self._is_elsewhere:
            await self._client.move_to(place.client().bucket)

    async def _take_outputs(self) -> None:
        client = self._client
        there = set(await list_outputs(client)) if self._is_elsewhere else set()
        for place in self._predecessors.places:
            async with aclosing(place.client()) as old:
                lacking = [entry for key, entry in (await list_outputs(old)).items() if key not in there]
                there.update(entry.key for entry in await send_outputs(old, client, lacking, {}, self._do_without))
        if there and self._left_out.commit is None:  # a copy may have the output of jobs that were deleted since
            find = partial(self._pruned_outputs, self._checkout.local.view(), sorted(there))
            await client.delete(await client.env.offload(find))

    async def _require_unhealthy(self, head: Head) -> None:
        client, held = self._client, self._held
        divergence.require_same_store(held.store_id, head.position)
        await self._stop_if_overtaken(head)
        if await is_emptied(client, head):
            self._emptied.add((client.bucket.url, client.bucket.endpoint))
            return
        try:
            divergence.require_not_ahead(held, head.position)
            await self._checkout.is_proven_prefix(held, head)
        except Diverged as error:
            if any(lineage.cause == "recover" and lineage.commit > held.commit for lineage in head.index.lineages):
                raise Conflict(f"The store has already been recovered from another checkout. {error}") from error
            return
        if (contradiction := await contradiction_of(client, head)) and not is_end_mark(contradiction):
            return
        if contradiction.startswith(STOP_NOTICE):
            raise NotLive(
                f"The head of {self._client.bucket.url} was put back after a recovery had begun, so the next write "
                "will stop the store. Nothing was changed",
                advice="Try any write, which will fail, and then run `bucketlog recover` again.",
            )
        advice = "`bucketlog sync` brings this checkout up to date, and `bucketlog rewind` undoes commits."
        if self._is_elsewhere:
            advice = f"Use {self._client.bucket.url}, or run `bucketlog move` in a checkout of it."
        raise Conflict(f"The store is healthy at commit {head.position.commit}, so nothing was changed. {advice}")

    def _require_own_home(self) -> None:
        """A checkout of a rehearsal on another server is ahead of the store too, when its settings lead back there."""
        bucket = self._client.bucket
        if is_same_address(bucket, self._origin.bucket) and (
            home := self._original_of(remembered_home(self._checkout))
        ):
            raise Conflict(
                f"This checkout last followed {home.url} on {home.shown_endpoints}, so it cannot show that "
                f"{bucket.url} on {bucket.endpoint or 'AWS'} was rolled back, and nothing was changed. "
                "Check the AWS settings, or recover in another checkout."
            )

    async def _before_replacing(self, client: BucketClient, surveyed: HeadStatus, found: HeadStatus) -> str | None:
        self._account_for(client, surveyed, found)
        return await self._keep_head(client, found)

    def _account_for(self, client: BucketClient, surveyed: HeadStatus, found: HeadStatus) -> None:
        if found.head:
            self._left_out.note_new_head(client.bucket.url, found.head, surveyed.head, self._held)
            self._require_nothing_lost()

    async def _keep_head(self, client: BucketClient, found: HeadStatus) -> str | None:
        """Beside its segments, where any later recovery finds it.

        It is named below the new floor, so it stays as long as all else that the recovery leaves behind.
        """
        if found.body in (b"", backup_head(self._checkout.store_id)) or found.body.startswith(RECOVERING_NOTICE):
            return None
        key = names.new_object("heads", self._held, self._checkout.env.random)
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
def _unknown_if_unavailable(id: bytes) -> Iterator[None]:
    try:
        yield
    except Unavailable as error:
        advice = "Run `bucketlog recover` again: it refuses if the store is healthy."
        raise OutcomeUnknown(f"The recovery may or may not be saved. {advice} {error}", id.hex()) from error


def _late_write(url: str) -> str:
    return (
        f"A write has reached {url} since this recovery began, so nothing was recovered. "
        "Run it again, and it keeps that write."
    )


def _damaged_forward(url: str) -> NotLive:
    return NotLive(
        f"The store has left {url}, whose forwarding address is damaged, so nothing was changed",
        advice="`bucketlog join` its new URL. If it is lost there too, run `recover --to URL --force`.",
    )
