"""Starts a new lineage from a verified checkout: where `head` was lost or rolled back, or at another place."""

from collections.abc import Callable, Sequence
from contextlib import aclosing, nullcontext, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, DamagedObject, Deadline, Missing, Retry
from bucketlog.bucket.interface import CREATE
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.checkout import (
    Checkout,
    Fence,
    Stretch,
    extend_trail,
    has_remains,
    naming_writes,
    new_home,
    not_home,
    note_whereabouts,
    original_of,
)
from bucketlog.errors import Conflict, Corrupt, Diverged, Error, NotLive, OutcomeUnknown, Unavailable
from bucketlog.leases.grants import recovery_writes
from bucketlog.protocol import divergence, names
from bucketlog.protocol.frames import Draft, Note
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import Index, Lineage
from bucketlog.protocol.places import backup_head
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.records import Changes
from bucketlog.protocol.write_state import WriteState
from bucketlog.resets.outputs import list_outputs, send_outputs
from bucketlog.resets.reset import Replacement, decide_reset
from bucketlog.resets.salvage import Salvage, intact_index
from bucketlog.resets.standing import Standing, examine, is_same_address, occupied, replace_head
from bucketlog.resets.strangers import require_no_strangers
from bucketlog.resets.succession import Place, Predecessors, is_same_state, look_at, remembered_home
from bucketlog.snapshots.folding import parts_of
from bucketlog.snapshots.reports import Recovery
from bucketlog.snapshots.uploads import Uploader


async def recover(
    checkout: Checkout,
    message: str,
    dry_run: bool,
    fences: Sequence[Fence],
    to: BucketClient | None = None,
    force: bool = False,
) -> Recovery:
    """With `to`, the store goes on at that place. Its earlier ones are closed, unless `force` only reads them."""
    try:
        await checkout.env.offload(partial(checkout.check, thorough=True))
    except Corrupt as error:
        raise Corrupt(f"Nothing was recovered: run `recover` in another checkout. {error}") from error
    async with aclosing(checkout.client.at(checkout.bucket.url)) as origin:
        recovery = _Recovery(checkout, origin, to)
        found = await (recovery.survey_elsewhere(to, force) if to else recovery.survey_here())
        return recovery.report(found) if dry_run else await recovery.run(found, message, fences)


class _Recovery:
    """It first surveys, which brings the local copy as far as the bucket's remains lead, and writes nothing there."""

    def __init__(self, checkout: Checkout, origin: BucketClient, to: BucketClient | None) -> None:
        self._checkout = checkout
        self._client = checkout.client
        self._origin = origin
        self._is_elsewhere = to is not None
        self._predecessors = Predecessors(checkout, origin, to or origin)
        self._to_close: list[Place] = []
        self._salvage = Salvage(checkout)
        self._began_at = checkout.position
        self._trunk = checkout.position  # where salvage last began
        self._held = checkout.position  # from before the next look at a place: other processes may advance the copy
        self._rolled_back: Head | None = None
        self._index: Index | None = None  # of the last place that had one
        self._highest_commit = 0  # of any sound head
        self._findings: list[str] = []
        self._was_old_format = not ((status := checkout.status()) and status.origins)

    async def survey_here(self) -> Standing:
        bucket, remembered = self._client.bucket, remembered_home(self._checkout)
        found = (place := await look_at(self._client, self._origin, remembered)).found
        if found.forward:
            advice = (
                f"`bucketlog sync` follows it. If it is lost there, run `bucketlog recover --to {found.forward.url}`."
            )
            raise NotLive(f"The store has moved to {found.forward.url}, so nothing was changed", advice=advice)
        if place.copy_of and found.store_id in (None, self._checkout.store_id):
            raise not_home(bucket, place.copy_of)
        if not (found.head or remembered):
            raise NotLive(
                f"This checkout never noted whether {bucket.url} is the store or a copy, so nothing was changed",
                advice=f"Recover in another checkout. If it is the store, add `--to {bucket.url} --force`.",
            )
        if found.head:
            await self._require_unhealthy(found.head)
        await self._take([place])
        return found

    async def survey_elsewhere(self, to: BucketClient, force: bool) -> Standing:
        """It leaves the checkout's client at the new place."""
        checkout, earlier, is_own = self._checkout, self._predecessors, is_same_address(self._origin.bucket, to.bucket)
        found = (target := await look_at(to, to, remembered_home(checkout) if is_own else None)).found
        if found.store_id not in (None, checkout.store_id):
            raise occupied(to.bucket, "another store")
        await earlier.visit(target)
        if not (found.store_id or earlier.has_met_target):
            await require_no_strangers(to)
            if not force and (found.replaces != CREATE or await has_remains(to)):
                raise occupied(to.bucket, "the remains of a store")
        sources = []
        for place in *earlier.places, target:
            with suppress(Conflict) if force and place is not target else nullcontext():
                if place.found.head and not place.copy_of:
                    await self._go_to(place)
                    await self._require_unhealthy(place.found.head)
                sources.append(place)
        if earlier.unchecked and not force:
            raise NotLive(
                f"The store may still be live at {' or '.join(earlier.unchecked)}, so nothing was changed",
                advice="If it is lost for good, keep every writer away from there, and add --force.",
            )
        await self._take(sources)
        await self._client.move_to(to.bucket)
        self._to_close = [] if force else earlier.to_close
        self._findings.append(f"The store starts again at {to.bucket.url}.")
        self._findings += [f"{place.url} is closed, and given a forwarding address." for place in self._to_close]
        if target.copy_of and found.head:
            self._findings.append("The history in the copy there can no longer be read: another prefix would keep it.")
        if force:
            self._findings.append("Its old place is NOT checked or closed: if it takes a write, two stores are live.")
        return found

    async def run(self, found: Standing, message: str, fences: Sequence[Fence]) -> Recovery:
        checkout, client, env = self._checkout, self._client, self._checkout.env
        await require_conditional_writes(client.bucket, env, checkout.timeout_s)
        if self._is_elsewhere and found.replaces == CREATE:  # so that a rerun knows the objects there for its own
            await client.swap(names.HEAD, backup_head(checkout.store_id), CREATE)
            if (found := await examine(client)).body != backup_head(checkout.store_id):
                raise occupied(client.bucket, "something new")
        view, salvage = checkout.view(), self._salvage
        held = self._held = view.position
        # One more for each millisecond since the checkout's last round. So numbers that were lost are never given
        # again, nor are those of an earlier recovery that was lost in its turn.
        gap = RECOVERY_GAP + max(0, int(1000 * (client.clock.proven_bounds()[1] - held.time)))
        start = replace(
            held,
            lineage=env.random.randbytes(8),
            round=max(salvage.highest_round, held.round) + gap,
            commit=max(salvage.highest_commit, self._highest_commit, held.commit) + gap,
            chain=env.random.randbytes(16),
        )
        commit, closings = start.commit + 1, recovery_writes(view)
        records = Replacement(await parts_of(checkout, view), start)
        records.carry(Changes(closings.keys, closings.values, [commit] * len(closings.keys)))
        # Nothing is borrowed, and the names are above any floor: a collector from before may still be deleting.
        uploaded = await Uploader(client).upload(records.parts, start, start, 0, [])
        draft = Draft(start.lineage, start.commit, records.digest(commit), carried=records.carried())
        id = new_id(start.round, 1, env.random)
        decide_reset(draft, id, Note(env.author(), message), uploaded)
        frame, home = draft.frame(start, client.time()), await new_home(client)

        def new_head() -> Head:
            started = Lineage(start.lineage, held, "recover", commit, held.commit, self._disputed_rounds())
            known = self._rolled_back.index if self._rolled_back else self._index
            lineages = [*_ancestors(known, self._trunk, salvage), started]
            index = Index(lineages, [], [], start.round, start.round)
            snapshot = uploaded.edit(start, index, frame.time, commit).snapshot
            index = replace(index, snapshots=[snapshot], history_s=(known or index).history_s, home=home)
            return Head(frame.position(held.store_id), CombinerInfo(), [frame], index)

        if recent := checkout.recent_frames():  # so that checkouts a little behind can prove that they are
            chains = [recent[0].previous, *(frame.chain for frame in recent)]
            await extend_trail(client, held.store_id, Stretch.ending_at(recent[-1].round, chains))
        await self._take_outputs()
        for earlier in self._to_close:
            await self._keep_head(earlier.found)
        kept = await self._keep_head(found)
        for fence in fences:  # no log is left to judge them
            fence.check()
        for earlier in reversed(self._to_close):  # the last is the one that may take writes
            await self._predecessors.close(earlier, start.round)
        write = WriteState()
        write.id = id
        with naming_writes(write):
            write.note_sent(frame.round)
            report = await self._swap(found, kept, new_head, id)
            write.decide(frame.decision_on(id))
            if self._is_elsewhere and client.bucket.endpoint == self._origin.bucket.endpoint:
                await checkout.relocate(client.bucket.at(client.bucket.url))
            with suppress(Error):  # any later command finishes it
                if client.bucket.endpoint == self._origin.bucket.endpoint:
                    await note_whereabouts(client, checkout.folder, home)
                await checkout.sync()
        return replace(report, commit=commit, lineage=start.lineage.hex(), dry_run=False)

    async def _swap(self, found: Standing, kept: str | None, new_head: Callable[[], Head], id: bytes) -> Recovery:
        client, first = self._client, found
        deadline, retry = Deadline(client.env, self._checkout.timeout_s), Retry(client.env)
        while True:
            report, head, before = replace(self.report(found), replaced_head=kept), new_head(), found
            if await replace_head(client, found.replaces, head.encode()):
                return report
            try:
                found = await examine(client)
                if found.head and head.position.lineage in [lineage.id for lineage in found.head.index.lineages]:
                    return report
                if found.head and not await original_of(client, found.home):
                    await self._require_unhealthy(found.head)
                elif not is_same_state(first, found):
                    raise Conflict(f"Someone else has just changed {client.bucket.url}, so nothing was recovered.")
                if not deadline.left_s():
                    raise client.unavailable("replace head")
                if found.replaces != before.replaces:
                    kept = await self._keep_head(found)
            except Unavailable as error:
                advice = "Run `bucketlog recover` again: it refuses if the store is healthy."
                raise OutcomeUnknown(f"The recovery may or may not be saved. {advice} {error}", id.hex()) from error
            await retry.pause()

    def report(self, found: Standing) -> Recovery:
        held, highest = self._held, max(self._salvage.highest_commit, self._highest_commit)
        salvaged = held.commit - self._began_at.commit
        abandoned = self._rolled_back.position.commit if self._rolled_back and self._disputed_rounds() else None
        is_short = highest > held.commit and highest != abandoned
        finding = (
            " ".join(self._findings if self._is_elsewhere else [self._trouble_at(found, self._client.bucket.url)])
            + f" The store goes on from the records at commit {held.commit}"
            + (f", with {salvaged:,} commits that this checkout lacked and the bucket still held" if salvaged else "")
            + (f". Commits up to {highest} are in the bucket, but do not follow from it" * is_short)
            + ". Writes that were saved after that are missing, so use the checkout that is furthest ahead."
            + f" Every lease ends, and none is granted for {self._checkout.env.tuning.max_ttl_s:g} s."
            + " It goes on in format 2, which older releases cannot use." * self._was_old_format
        )
        return Recovery(finding, held.commit, salvaged, abandoned, 0, "", dry_run=True)

    def _trouble_at(self, found: Standing, url: str) -> str:
        if found.head is None:
            return f"The head of {url} is {'missing' if found.replaces == CREATE else 'damaged'}."
        if self._disputed_rounds():
            return (
                f"{url} was rolled back, and is now at commit {found.head.position.commit}. "
                "Whatever has been written to it since the rollback will be DISCARDED."
            )
        return f"{url} was rolled back to commit {found.head.position.commit}."

    async def _take(self, places: list[Place]) -> None:
        """Take whatever they hold past the local copy. A whole `head` proves its log, so the newest goes first."""
        checkout, salvage = self._checkout, self._salvage
        for place in sorted(places, key=lambda place: -place.found.round):
            if (head := place.last_head) and head is not self._rolled_back:
                await self._go_to(place)
                # After a move, all but `head` may be deleted.
                with suppress(Missing, DamagedObject) if place.found.forward else nullcontext():
                    await self._reach(head)
        remains = [place for place in places if not (place.copy_of and place.found.head)]
        may_lead_on = True
        while may_lead_on:  # one place's rounds may continue another's
            before = checkout.position
            for place in remains:
                await self._go_to(place)
                head = place.found.head
                await salvage.run(b"" if head else place.found.body, may_skip=head is None)
            may_lead_on = len(remains) > 1 and checkout.position != before
        self._held = checkout.position
        for place in places:
            found, head = place.found, place.last_head
            is_new = found.replaces == CREATE and place is places[-1] and not self._predecessors.has_met_target
            if (found.store_id is None and not is_new) or (head and head is self._rolled_back):
                self._findings.append(self._trouble_at(found, place.url))
            index = head.index if head else intact_index(found.body, checkout.store_id)
            self._index = max(self._index, index, key=lambda index: len(index.lineages) if index else 0)
            salvage.highest_round = max(salvage.highest_round, found.round)
            self._highest_commit = max(self._highest_commit, head.position.commit if head else 0)

    async def _reach(self, head: Head) -> None:
        """Unless the local copy is ahead of it, or on another branch."""
        checkout = self._checkout
        if (held := checkout.position).round < head.position.round:
            with suppress(Diverged):
                if not await checkout.is_proven_prefix(held, head):
                    await checkout.keep_copy()
                await checkout.restore_salvaged(head)
                self._trunk = checkout.position

    async def _go_to(self, place: Place) -> None:
        if self._is_elsewhere:
            await self._client.move_to(place.client().bucket)

    async def _take_outputs(self) -> None:
        client = self._client
        there = set(await list_outputs(client)) if self._predecessors.places else set()
        for place in self._predecessors.places:
            async with aclosing(place.client()) as old:
                lacking = [entry for key, entry in (await list_outputs(old)).items() if key not in there]
                there.update(entry.key for entry in await send_outputs(old, client, lacking))

    async def _require_unhealthy(self, head: Head) -> None:
        held = self._held
        divergence.require_same_store(held.store_id, head.position)
        try:
            divergence.require_not_ahead(held, head.position)
            await self._checkout.is_proven_prefix(held, head)
        except Diverged as error:
            if any(lineage.cause == "recover" and lineage.commit > held.commit for lineage in head.index.lineages):
                raise Conflict(f"The store has already been recovered from another checkout. {error}") from error
            self._rolled_back = head
            return
        advice = "`bucketlog sync` brings this checkout up to date, and `bucketlog rewind` undoes commits."
        if self._is_elsewhere:
            advice = f"Use {self._client.bucket.url}, or run `bucketlog move` in a checkout of it."
        raise Conflict(f"The store is healthy at commit {head.position.commit}, so nothing was changed. {advice}")

    async def _keep_head(self, found: Standing) -> str | None:
        """It is named below the new floor, so it stays as long as all else that the recovery leaves behind."""
        if found.body in (b"", backup_head(self._checkout.store_id)):
            return None
        key = names.new_object("heads", self._held, self._checkout.env.random)
        await self._client.create(key, found.body)
        return key

    def _disputed_rounds(self) -> tuple[int, int] | None:
        """The rounds of a rolled-back bucket that the local copy cannot show to be its own."""
        checkout = self._checkout
        if (head := self._rolled_back) is None:
            return None
        frames = [*checkout.recent_frames(), *(checkout.frames_after(head.position.round) or [])]
        ours = {self._held.chain, *(frame.previous for frame in frames)}
        theirs = [(frame.round - 1, frame.previous) for frame in head.frames]
        theirs += [(head.position.round, head.position.chain)]
        theirs += [(segment.last_round, segment.last_chain) for segment in head.index.segments]
        shared = max((round for round, chain in theirs if chain in ours), default=0)
        return (shared + 1, head.position.round) if shared < head.position.round else None


def _ancestors(index: Index | None, trunk: Position, salvage: Salvage) -> list[Lineage]:
    """Checkouts on a lineage that is left out will be refused, and keep their files."""
    known = index.lineages if index else []
    ids = [lineage.id for lineage in known]
    if trunk.lineage in ids:
        return [*known[: ids.index(trunk.lineage) + 1], *salvage.rewinds]
    return [*known, Lineage(trunk.lineage, None, "init"), *salvage.rewinds]
