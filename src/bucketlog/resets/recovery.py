"""Starts a new lineage from a verified checkout: where `head` was lost or rolled back, or at another place."""

from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, Deadline, Retry
from bucketlog.bucket.interface import CREATE
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.checkout import (
    Checkout,
    Fence,
    Stretch,
    extend_trail,
    has_remains,
    is_at,
    naming_writes,
    new_home,
    not_home,
)
from bucketlog.errors import Conflict, Corrupt, Diverged, Error, NotLive, OutcomeUnknown, Unavailable
from bucketlog.leases.grants import recovery_writes
from bucketlog.protocol import divergence, names
from bucketlog.protocol.frames import Draft, Note
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import Index, Lineage
from bucketlog.protocol.places import backup_head, with_home
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.records import Changes
from bucketlog.protocol.write_state import WriteState
from bucketlog.resets.reset import Replacement, decide_reset
from bucketlog.resets.salvage import Salvage, intact_index
from bucketlog.resets.standing import Standing, examine, is_same_address, occupied, replace_head
from bucketlog.resets.succession import Predecessors, is_same_state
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
    """With `to`, the store goes on at that place. Its earlier ones are closed, unless `force` leaves them alone."""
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
        self._salvage = Salvage(checkout)
        self._began_at = checkout.position
        self._trunk = checkout.position  # where salvage last began
        self._held = checkout.position  # from before the next look at a place: other processes may advance the copy
        self._rolled_back: Head | None = None
        self._index: Index | None = None  # of the last place that had one
        self._highest_commit = 0  # of any sound head
        self._findings: list[str] = []

    async def survey_here(self) -> Standing:
        found, bucket = await examine(self._client), self._client.bucket
        if found.forward:
            advice = (
                f"`bucketlog sync` follows it. If it is lost there, run `bucketlog recover --to {found.forward.url}`."
            )
            raise NotLive(f"The store has moved to {found.forward.url}, so nothing was changed", advice=advice)
        if found.home and found.store_id == self._checkout.store_id and await self._is_copy(found):
            raise not_home(bucket, found.home)
        await self._take(found)
        return found

    async def survey_elsewhere(self, to: BucketClient, force: bool) -> Standing:
        """It leaves the checkout's client at the new place."""
        client, earlier = self._client, self._predecessors
        found, is_own = await examine(to), is_same_address(client.bucket, to.bucket)
        if found.store_id not in (None, self._checkout.store_id):
            raise occupied(to.bucket, "another store")
        if not force:
            await earlier.visit(self._take)
        is_empty = found.replaces == CREATE and not await has_remains(to)
        if not (found.store_id or is_empty or is_own or earlier.has_met_target or force):
            raise occupied(to.bucket, "the remains of a store")
        await client.move_to(to.bucket)
        if not is_empty:
            await self._take(found := await examine(client))
        self._findings.append(f"The store starts again at {to.bucket.url}.")
        self._findings += [f"{url} is closed, and given a forwarding address." for url in earlier.to_close]
        if (home := found.home) and home.endpoint != self._origin.bucket.endpoint:
            earlier.unchecked = earlier.unchecked or f"{home.url} on {home.endpoint or 'AWS'}"
        if earlier.unchecked or force:
            old = earlier.unchecked or "Its old place"
            self._findings.append(f"{old} is NOT checked or closed: if it ever takes a write, two stores are live.")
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
            index = replace(index, snapshots=[snapshot], history_s=(known or index).history_s)
            return Head(frame.position(held.store_id), CombinerInfo(), [frame], with_home(index, home))

        if recent := checkout.recent_frames():  # so that checkouts a little behind can prove that they are
            chains = [recent[0].previous, *(frame.chain for frame in recent)]
            await extend_trail(client, held.store_id, Stretch.ending_at(recent[-1].round, chains))
        for earlier in self._predecessors.to_close.values():
            await self._keep_head(earlier)
        kept = await self._keep_head(found)
        for fence in fences:  # no log is left to judge them
            fence.check()
        await self._predecessors.close(start.round)
        write = WriteState()
        write.id = id
        with naming_writes(write):
            write.note_sent(frame.round)
            report = await self._swap(found, kept, new_head, id)
            write.decide(frame.decision_on(id))
            if self._is_elsewhere and client.bucket.endpoint == self._origin.bucket.endpoint:
                await checkout.relocate(client.bucket.at(client.bucket.url))
            with suppress(Error):  # any later command finishes it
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
                if found.head and not await self._is_copy(found):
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
        held, highest = self._held, self._salvage.highest_commit
        salvaged = held.commit - self._began_at.commit
        abandoned = self._rolled_back.position.commit if self._rolled_back and self._disputed_rounds() else None
        finding = (
            " ".join(self._findings if self._is_elsewhere else [self._trouble_at(found)])
            + f" The store goes on from the records at commit {held.commit}"
            + (f", with {salvaged:,} commits that this checkout lacked and the bucket still held" if salvaged else "")
            + (f". Commits up to {highest} are in the bucket, but do not follow from it" * (highest > held.commit))
            + ". Writes that were saved after that are missing, so use the checkout that is furthest ahead."
            + f" Every lease ends, and none is granted for {self._checkout.env.tuning.max_ttl_s:g} s."
        )
        return Recovery(finding, held.commit, salvaged, abandoned, 0, "", dry_run=True)

    def _trouble_at(self, found: Standing) -> str:
        url = self._client.bucket.url
        if found.head is None:
            return f"The head of {url} is {'missing' if found.replaces == CREATE else 'damaged'}."
        if self._disputed_rounds():
            return (
                f"{url} was rolled back, and is now at commit {found.head.position.commit}. "
                "Whatever has been written to it since the rollback will be DISCARDED."
            )
        return f"{url} was rolled back to commit {found.head.position.commit}."

    async def _take(self, found: Standing) -> None:
        """Take whatever the client's place holds past the local copy. Raises `Conflict` if it is a healthy store."""
        checkout, salvage, head = self._checkout, self._salvage, found.head
        if head and await self._is_copy(found):
            before = checkout.position
            with suppress(Diverged):  # the local copy is ahead of it
                if await checkout.sync() != before:
                    self._trunk, self._index, salvage.rewinds = checkout.position, None, []
        else:
            if head:
                await self._require_unhealthy(head)
            await salvage.run(b"" if head else found.body, may_skip=head is None)
        self._held = checkout.position
        if found.store_id is None or (head and head is self._rolled_back):
            self._findings.append(self._trouble_at(found))
        index = head.index if head else intact_index(found.body, checkout.store_id)
        self._index = max(self._index, index, key=lambda index: len(index.lineages) if index else 0)
        salvage.highest_round = max(salvage.highest_round, found.round)
        self._highest_commit = max(self._highest_commit, head.position.commit if head else 0)

    async def _is_copy(self, found: Standing) -> bool:
        return found.home is not None and not await is_at(self._client, found.home)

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
