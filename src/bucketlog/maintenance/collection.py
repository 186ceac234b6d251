"""Deletes what the log no longer needs.

It first commits a floor. From then on no head can begin to refer to an object named below it, so those that the
floor's head does not refer to are garbage for ever, however long the collector is paused before it deletes them.
"""

import asyncio
import math
import re
from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, logger
from bucketlog.bucket.interface import Listed
from bucketlog.checkout import Checkout, Fence, naming_writes
from bucketlog.errors import Conflict, Corrupt, Error, HistoryGone, OutcomeUnknown, Unavailable, Unfinished
from bucketlog.history import erasures, second_passes, setting
from bucketlog.history.dates import saved_rounds
from bucketlog.history.reading import replanning
from bucketlog.leases.watching.sweeper import delete_dead_heartbeats
from bucketlog.local.folder import asides_of, kept_copies
from bucketlog.local.imports import KEPT_FOR_A_RERUN_S, sweep_workspaces
from bucketlog.maintenance import census, leftovers
from bucketlog.maintenance.ages.noting import note_ages_if_due
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.maintenance.attachments import unused_test
from bucketlog.maintenance.expiry.expired import wait_out_rounding
from bucketlog.maintenance.expiry.sweep import Sweep, count_expired
from bucketlog.maintenance.floor import state_floor
from bucketlog.maintenance.lateness import is_late
from bucketlog.maintenance.merging import upload_merged
from bucketlog.maintenance.mirror import erase_mirrors, retire_mirrors, sweep_mirror
from bucketlog.maintenance.retention import is_before_history, plan_floor
from bucketlog.maintenance.snapshots import is_outdated, lacks_base, take_snapshot
from bucketlog.maintenance.snapshots_due import is_base_old
from bucketlog.maintenance.spared import erased_among_spared
from bucketlog.maintenance.unfinished import Remains, name_folders, unfinished_recoveries
from bucketlog.places.departures import none_since
from bucketlog.protocol import files, names
from bucketlog.protocol.dates import DateTable
from bucketlog.protocol.expiry import rules_in, timed_rules
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Configure, Index, RaiseFloor, SnapshotRef
from bucketlog.protocol.mirroring import Mirroring
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request, window_of
from bucketlog.protocol.receipts import MOST_RECEIPT_BYTES, Receipt
from bucketlog.protocol.records import Writes
from bucketlog.recovery.erased import finish_purge
from bucketlog.recovery.garbage import delete_garbage, list_with_files
from bucketlog.recovery.handovers import shed_former_handovers
from bucketlog.recovery.origins import Opening, state_opening
from bucketlog.snapshots.reports import Collection, spell_span
from bucketlog.stored_log.late_uploads import spare_unsealed
from bucketlog.stored_log.live_files import dead_piece_test
from bucketlog.stored_log.rot import with_way_out
from bucketlog.stored_log.snapshots import keys_of, live_tables
from bucketlog.stored_log.spares import spares_of_unsealed
from bucketlog.stored_log.trail import Stretch, extend_trail

_OWN_PROBE = re.compile(r"probe/[0-9a-f]{24}(/\d)?")  # a store at a bucket's root may share the folder
_PROBE_LIFETIME_S = 600.0
_ERASURE_TRIES = 4
_YOUNGEST_DROPPED_S = 4.0  # a running writer has read its round by then, with the sums that no receipt may hold


async def collect(
    checkout: Checkout,
    *,
    dry_run: bool = False,
    history_s: float | None = None,
    remember: bool = False,
    is_asked_for: bool = False,
    by_dates: bool = False,
    fences: Sequence[Fence] = (),
) -> Collection:
    """Raises `Unfinished` if it fails once it has changed how much history there is, or will be, or may have.

    One that someone asked for leaves a commit in their name if it drops history. If they asked to keep none, it is
    an erasure, which leaves nothing for next time.
    """
    if not dry_run:
        await checkout.require_home()
    before = await checkout.head()
    is_erasure = is_asked_for and history_s == 0
    known = before.index.snapshots
    now, tuning = checkout.clock.time(), checkout.env.tuning
    is_time_for_base = is_asked_for and history_s is not None and is_base_old(before, now, history_s, tuning)
    needs_base = is_time_for_base and await lacks_base(checkout, before)
    done: list[str] = []  # what it has changed that users can see
    aged_by = now if needs_base and not is_erasure else math.inf  # its own base is for next time, however long it takes
    ages_at = partial(Ages, checkout, by_dates=by_dates or history_s is not None, until=aged_by)
    planned_from = partial(_Collector, checkout, history_s, ages_at, remember, is_erasure, fences, done)
    if is_asked_for and timed_rules(await checkout.read_as_is(rules_in)):
        await wait_out_rounding(checkout)
    if dry_run:
        plan = replace(await planned_from(before).rehearse(), expired=await count_expired(checkout, by_dates))
        return replace(plan, oldest_commit=before.position.commit) if needs_base and is_erasure else plan
    with naming_writes():
        try:
            if is_asked_for and history_s is None:
                await note_ages_if_due(checkout, before, fences)
            if needs_base:
                await take_snapshot(checkout, as_base=True, fences=fences)
                before = await checkout.head()
            while (collection := await planned_from(before).run(is_asked_for)) is None:
                before = await checkout.head()
            if is_erasure:
                await _require_no_outdated(checkout, known)
            return (
                replace(collection, expired=await _expire(checkout, fences, done, by_dates))
                if is_asked_for
                else collection
            )
        except Error as error:
            is_in_doubt = isinstance(error, OutcomeUnknown)  # whose id would settle only one step
            if not (done or is_in_doubt) or isinstance(error, Unfinished):
                raise
            failure = (is_in_doubt and error.__cause__) or error
            cause = checkout.client.reason() if isinstance(failure, Unavailable) else f" ({type(failure).__name__})"
            before_it = f"{', '.join(done)}, and then " if done else ""
            ending = "stopped at a step that may or may not be saved" if is_in_doubt else "failed"
            cause += ", so it may have dropped more history than this says" * is_in_doubt
            raise Unfinished(f"The collection {before_it}{ending}{cause}. Run it again to finish.") from error


async def _expire(checkout: Checkout, fences: Sequence[Fence], done: list[str], by_dates: bool) -> int:
    """After the collection, which may have been asked to drop a damaged segment that this would read."""
    rules = timed_rules(await checkout.read_as_is(rules_in))
    sweeps = [Sweep(checkout, prefix, fences, takes_turns=False, by_dates=by_dates) for prefix, _ in rules]
    try:
        for sweep in sweeps:
            await sweep.run()
    finally:
        if deleted := sum(sweep.deleted for sweep in sweeps):
            done.append(f"deleted {deleted:,} of the expired records")
    if not by_dates and await is_late(checkout, checkout.health.head or await checkout.head()):
        logger.warning("More is old by the dates, but no machine has counted its age. `gc --by-dates` deletes that.")
    return deleted


async def _require_no_outdated(checkout: Checkout, known: Sequence[SnapshotRef]) -> None:
    head = await checkout.head()
    for snapshot in head.index.snapshots:
        if snapshot not in known and await is_outdated(checkout, head, snapshot):
            raise Unfinished(
                "An import or a rewind was saved meanwhile, and its snapshot may hold deleted values. "
                "Run `bucketlog snapshot`, and then this again."
            )


class _Collector:
    """One collection, planned from the head that it began with."""

    def __init__(
        self,
        checkout: Checkout,
        history_s: float | None,
        ages_at: Callable[[Head], Ages],
        remember: bool,
        is_erasure: bool,
        fences: Sequence[Fence],
        done: list[str],
        before: Head,
    ) -> None:
        self._checkout = checkout
        self._client = checkout.client
        self._before = before
        self._ages_at = ages_at
        self._fences = fences
        self._is_erasure = is_erasure
        self._history_s = before.index.history_s if history_s is None else history_s
        self._remember = remember
        self._changes_setting = remember and self._history_s != before.index.history_s
        self._floor = self._plan(before)
        self._oldest = self._as_planned(before).index.snapshots[0]
        self._drops_history = self._oldest != before.index.snapshots[0]
        self._done = done
        self._passes: dict[bytes, int] = {}  # the second passes that were due as it began
        self._damage: list[DamagedObject] = []  # for which its last survey kept every file

    async def rehearse(self) -> Collection:
        head, garbage = await self._survey(self._as_planned)
        return self._report(head, garbage, 0, dry_run=True)

    async def run(self, is_asked_for: bool) -> Collection | None:
        """None if another collection or a move has overtaken its plan."""
        checkout = self._checkout
        for fence in self._fences:
            fence.check()
        self._passes, former_mirrors = await checkout.read(
            lambda view: (second_passes.due_passes(view, checkout.clock.time()), Mirroring.of(view).former), None
        )
        if self._drops_history or self._changes_setting:
            await self.rehearse()  # so that a bucket which cannot be listed or read loses no history
        if len(lineages := self._before.index.lineages) > 1:  # the rounds that show them may be about to go
            await checkout.confirm(self._before)  # or a recovery that is overtaken would count as opened
            await state_opening(self._client, checkout.store_id, Opening(lineages))
        place, trail, dates = self._client.bucket, None, DateTable(checkout.clock.widest_bounds()[0])
        if self._drops_history:
            trail = await _let_go(checkout, self._before, self._oldest.position, dates)
        recoveries = await unfinished_recoveries(self._client, self._before) if self._is_erasure else Remains()
        swept = await checkout.read(lambda view: leftovers.sweeping(view, leftovers.LINES, self._client.time()), None)
        if swept.writes.keys:
            await checkout.commit(replace(swept, message="remove old places in line"), self._fences)
        if not self._changes_setting:
            await self._mend_copy_of_setting(self._before.index.history_s)
        try:
            await self._change_history(is_asked_for, dates)
        except Conflict:
            if self._floor.fits((await checkout.head()).index) and self._client.bucket is place:
                raise
            return None
        if trail and self._client.bucket is not place:  # the move may have copied the trail before it was extended
            await extend_trail(self._client, checkout.store_id, *trail)
        await self._client.delete([entry.key for entry in recoveries.abandoned])
        if await self._cut_oldest_segment() or self._drops_history:
            # Those rounds may have sealed, or replaced, a segment that is named above the first floor.
            head = await checkout.head()
            if (floor := self._plan(head).floor) > head.index.floor:
                await checkout.commit(Request(edit=RaiseFloor(floor, []), lineage=head.position.lineage), self._fences)
        head, garbage = await self._survey(lambda head: head)
        await self._delete(head, garbage)
        if self._is_erasure:  # a listing can stop short, and a write that was given up can land late
            head, remains = await self._survey(lambda head: head)
            await self._delete(head, remains)
            garbage = list({entry.key: entry for entry in garbage + remains}.values())
        await self._finish_passes(head, former_mirrors)
        heartbeats = await delete_dead_heartbeats(checkout)
        kept_s = 0 if is_asked_for else KEPT_FOR_A_RERUN_S
        await checkout.env.offload(lambda: sweep_workspaces(checkout.folder, checkout.env, kept_s))
        with checkout.noting_damage():
            await checkout.fetching.move_on_if_due()
            if not await checkout.env.offload(checkout.local.purge) and self._is_erasure:
                raise Unfinished(
                    "The bucket's history is erased, but this checkout's disk lacks the room to rewrite its copy. "
                    "Free as much as the copy takes, and run this again."
                )
        await (erase_mirrors if self._is_erasure else sweep_mirror)(checkout)
        if self._is_erasure and _reaches_past_history(head.index, self._oldest.position.round):
            raise Unfinished(
                "The oldest segment could not be rewritten, so it still holds commits from before the history. "
                "Run `bucketlog snapshot`, and then this again."
            )
        if self._is_erasure and self._damage:
            raise Unfinished(
                f"The bytes of deleted files are not erased. {self._damage[0].problem}",
                advice="Run `bucketlog snapshot --full`, and then this again.",
            )
        if self._is_erasure:
            await shed_former_handovers(checkout)
            _warn_of_copies(checkout, recoveries)
        return self._report(head, garbage, heartbeats, dry_run=False)

    async def _finish_passes(self, head: Head, former_mirrors: list[str]) -> None:
        await finish_purge(self._checkout)
        if second_passes.FORMER_MIRRORS in self._passes:
            await retire_mirrors(self._checkout, former_mirrors, self._fences)
        if second_passes.LATE_UPLOADS in self._passes:
            await self._delete_late_uploads(head)
        if self._passes:
            await self._checkout.update(partial(second_passes.finishing, passes=self._passes), self._fences, None)

    async def _delete_late_uploads(self, head: Head) -> None:
        """Those that the floor does not reach. What a later recovery may have left out is no part of the erasure."""
        checkout, client = self._checkout, self._client
        await sweep_mirror(checkout, older_than_s=0)
        erased, (base, chain) = await checkout.read(
            lambda view: (erasures.erased_through(view), second_passes.base_of_erasure(view)), None
        )
        forks = [it.fork for it in head.index.lineages if it.cause == "recover" and it.fork and it.fork.round > erased]
        if forks and (spared_below := self._spared_below(head)):
            late = await erased_among_spared(client, checkout.store_id, base, chain, erased, spared_below)
            keys = [entry.key for entry in late]
            if pieces := set(filter(files.stem_in, keys)):
                is_dead = await dead_piece_test(client, head, await live_tables(client, head.index.snapshots))
                keys = [key for key in keys if key not in pieces or is_dead(key)]
            await delete_garbage(client, head, keys)
        if checkout.erase_pruned_output:
            await checkout.erase_pruned_output(checkout, min(at.commit for at in [*forks, head.position]))

    async def _delete(self, head: Head, garbage: list[Listed]) -> None:
        """Some of it may be the only spares of rounds that are not sealed yet, so those are first stored again."""
        keys, sealed_through = [entry.key for entry in garbage], head.index.sealed_through
        if head.unsealed() and any("/segments/" in key and (names.round_of(key) or 0) > sealed_through for key in keys):
            await spare_unsealed(self._client, head)
        if any("/segments/" in key for key in keys):
            await state_floor(self._checkout, head, will_delete=True)
        await delete_garbage(self._client, head, keys)

    async def _change_history(self, is_asked_for: bool, dates: DateTable) -> None:
        span, old_span = spell_span(self._history_s), spell_span(self._before.index.history_s)
        news = [f"drop the history before commit {self._oldest.commit}"] * (is_asked_for and self._drops_history)
        by_the_setting = first_collected_round(self._checkout, self._before)
        if not (news or self._is_erasure) and self._spared_below(self._before) < by_the_setting:
            news.append("delete what a recovery left behind")
        news += [f"keep {span} of history from now on, in place of {old_span}"] * self._changes_setting
        notes = [setting.noting(max(self._history_s, self._before.index.history_s))] * self._changes_setting
        # A reset's manifest is named by the round at which its upload began, and must not pass for an erased one.
        last_round = min(at := self._oldest.position.round, names.round_of(self._oldest.key) or at)
        if self._is_erasure and await self._checkout.read(erasures.erased_through, None) < last_round:
            notes.append(erasures.noting(last_round))
            now, chain = self._client.time(), self._oldest.position.chain
            notes.append(second_passes.after_late_requests(second_passes.LATE_UPLOADS, now, self._oldest.key, chain))
            news = news or [f"erase what is left from before commit {self._oldest.commit}"]
        if self._drops_history:
            notes += await self._checkout.read(partial(dates.noting, costs_a_commit=not news), None)
        # A move may have copied the trail before it was extended.
        unmoved = [await self._checkout.read(partial(none_since, commit=self._before.position.commit), None)]
        ranges = unmoved if self._drops_history else []
        if news or notes:  # an edit takes no commit, so it would not show in the log
            writes = Writes([key for it in notes for key in it.keys], [value for it in notes for value in it.values])
            await self._commit(Request(writes, ranges=ranges, message=f"gc: {', and '.join(news)}" if news else ""))
            self._done += ["was announced in the log"] * bool(news)
        if self._changes_setting:
            await self._commit(Request(edit=Configure(history_s=float(self._history_s))))
            self._done.append(f"set the store to keep {span} of history")
            await self._mend_copy_of_setting(self._history_s)
        await self._commit(Request(ranges=ranges, edit=self._floor))
        if self._drops_history:
            self._done.append(f"dropped the history before commit {self._oldest.commit}")

    async def _mend_copy_of_setting(self, history_s: float) -> None:
        await self._checkout.update(lambda view: setting.mending(view, history_s, self._remember), self._fences, None)

    async def _cut_oldest_segment(self) -> bool:
        """Replace it if it reaches back past the history. False if there was no need, or it is left for next time."""
        for _ in range(_ERASURE_TRIES if self._is_erasure else 1):
            head = await self._checkout.head()
            if not _reaches_past_history(head.index, head.index.history_round):
                break
            with suppress(Missing, Corrupt, Conflict):
                await self._commit(
                    Request(edit=await upload_merged(self._checkout.client, head, head.index.segments[:1]))
                )
                return True
        return False

    async def _commit(self, request: Request) -> None:
        await self._checkout.commit(replace(request, lineage=self._before.position.lineage), self._fences)

    def _plan(self, head: Head) -> RaiseFloor:
        return plan_floor(head, self._ages_at(head), self._history_s, self._checkout.env.tuning)

    def _spared_below(self, head: Head) -> int:
        return _spared_below(head, self._ages_at(head), self._history_s)

    def _as_planned(self, head: Head) -> Head:
        index = self._floor.apply(head.index, head.position) or head.index
        if not self._history_s and index.history_round > head.index.history_round:  # its second floor is higher
            index = replace(index, floor=head.position.round + 1)
        return replace(head, index=index)

    async def _survey(self, edited: Callable[[Head], Head]) -> tuple[Head, list[Listed]]:
        async def find(head: Head) -> tuple[Head, list[Listed]]:
            head, self._damage = edited(head), []
            is_garbage = await garbage_test(self._client, head, self._spared_below(head), self._damage.append)
            return head, [entry for entry in await list_with_files(self._client) if is_garbage(entry.key)]

        head, garbage = await replanning(self._checkout, find)
        erases = self._is_erasure or second_passes.LATE_UPLOADS in self._passes
        return head, garbage + await _leftovers(self._client, head, 0 if erases else self._history_s, erases)

    def _report(self, head: Head, garbage: list[Listed], heartbeats: int, *, dry_run: bool) -> Collection:
        began_at = self._before.position.round  # a rehearsal cannot foresee what its own rounds leave behind
        garbage = [entry for entry in garbage if (names.round_of(entry.key) or 0) <= began_at]
        size, dropped = sum(entry.size for entry in garbage), len(self._floor.drop_snapshots)
        return Collection(len(garbage) + heartbeats, size, dropped, head.index.snapshots[0].commit, dry_run)


def _warn_of_copies(checkout: Checkout, recoveries: Remains) -> None:
    copies = [str(path) for path in (*kept_copies(checkout.folder), *sorted(asides_of(checkout.folder)))]
    for copy in *copies, *(f"{checkout.url}/{name_folders([lineage])}" for lineage in recoveries.landed):
        logger.warning("%s may hold erased values. It stays, since it may also hold writes that the log lacks.", copy)


def _reaches_past_history(index: Index, history_round: int) -> bool:
    return bool(index.segments) and index.first_round <= history_round


def _spared_below(head: Head, ages: Ages, history_s: float) -> int:
    """What a recovery left behind may hold saved writes that it lacks. People get the length of the history to look."""
    recoveries = {lineage.commit for lineage in head.index.lineages if lineage.cause == "recover"}
    made = [ref for ref in head.index.snapshots if ref.reset_commit in recoveries]
    return max((ref.position.round for ref in made if not is_before_history(ref, ages, history_s)), default=0)


def first_collected_round(checkout: Checkout, head: Head) -> int:
    """By the store's own setting."""
    return _spared_below(head, Ages(checkout, head), head.index.history_s)


def ends_sparing(checkout: Checkout, head: Head, history_s: float) -> bool:
    """Whether to keep so much history, by the dates, gives up what the store still spares for a recovery."""
    return _spared_below(head, Ages(checkout, head, by_dates=True), history_s) < first_collected_round(checkout, head)


async def garbage_test(
    client: BucketClient, head: Head, spared_below: int, on_damage: Callable[[DamagedObject], object] = bool
) -> Callable[[str], bool]:
    """Raises unless every manifest was read. `on_damage` hears why it passes no file."""
    tables = await live_tables(client, (index := head.index).snapshots)
    needed = {segment.key for segment in index.segments} | keys_of(index.snapshots, tables)
    needed |= {names.outline_of(segment.key) for segment in index.segments} | spares_of_unsealed(head)
    is_unused, is_dead_piece = await unused_test(client, head), await dead_piece_test(client, head, tables, on_damage)

    def is_garbage(key: str) -> bool:
        if (round := files.round_in(key)) is not None:
            return spared_below <= round and is_dead_piece(key)
        if (round := names.round_of(key)) is None or not spared_below <= round < index.floor:
            return False
        return is_unused(key) if "/attachments/" in key else key not in needed

    return is_garbage


async def _leftovers(client: BucketClient, head: Head, history_s: float, is_erasure: bool) -> list[Listed]:
    """Objects that the log never refers to. Deleting one too soon would cost only a retry."""
    tuning, now = client.env.tuning, client.time()

    def is_dead_post(entry: Listed) -> bool:
        if (round := names.round_of(entry.key)) is None:
            return False
        earliest = window_of(names.first_id_of_post(entry.key) or b"").start  # its own round may be yet to come
        is_past = round + tuning.window_rounds <= head.position.round or earliest <= head.index.history_round
        return is_past or now - entry.modified > tuning.proposal_lifetime_s

    probes = [entry for entry in await client.listing(names.PROBES) if _OWN_PROBE.fullmatch(entry.key)]
    found = [entry for entry in probes if now - entry.modified > _PROBE_LIFETIME_S]
    found += [entry for entry in await client.listing(census.MARKERS) if census.is_stale(entry.key, now, tuning)]
    inbox = await client.listing(names.INBOX)
    bell_s = min(tuning.proposal_lifetime_s, history_s) or -math.inf  # it holds a copy of a post
    found += [entry for entry in inbox if entry.key == names.BELL and now - entry.modified > bell_s]
    posts = [entry for entry in inbox if is_dead_post(entry)]
    # Deletes count against the bucket's write limit, so in a burst they wait, unless it never ends.
    spared_s = tuning.collect_every_s if head.header().is_crowded(now, tuning) and not is_erasure else -math.inf
    return found + [post for post in posts if now - post.modified > spared_s]


async def _let_go(
    checkout: Checkout, head: Head, last: Position, dates: DateTable
) -> tuple[Stretch, list[Receipt]] | None:
    """Leave a trail of the rounds up to there, and wait for those who may still be on their way to the newest."""
    chains: list[bytes] = []
    receipts, room = list[Receipt](), MOST_RECEIPT_BYTES
    with suppress(Missing, Corrupt, HistoryGone):  # dropping history is also how damage is got rid of
        async with aclosing(saved_rounds(checkout, head, 0, last.round)) as rounds:
            async for frame, saved_by in rounds:
                chains[-1:] = frame.chain, frame.previous
                dates.add(frame.commit, saved_by)
                if room > 0:
                    receipts.append(Receipt.of(frame))
                    room -= receipts[-1].size
    trail = (Stretch.ending_at(last.round, chains[::-1]), receipts) if chains else None
    if trail:
        try:
            await extend_trail(checkout.client, checkout.store_id, *trail)
        except Unavailable as error:
            raise await with_way_out(checkout.client, names.TRAIL, error) from error
    recent_s = _YOUNGEST_DROPPED_S + head.pace_ms / 1000
    await asyncio.sleep(min(recent_s, last.time + recent_s - checkout.clock.time()))
    return trail
