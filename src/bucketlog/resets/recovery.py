"""Starts a new lineage from a verified checkout, when the bucket has lost `head` or been rolled back."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from bucketlog.bucket.client import REQUEST_TIMEOUT_S, Action, Deadline, Retry
from bucketlog.bucket.interface import CREATE, Fetched, Hint, Stored, Unknown
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.checkout import Checkout, Fence, Stretch, extend_trail, naming_writes
from bucketlog.errors import Conflict, Corrupt, Diverged, Error, OutcomeUnknown, Unavailable
from bucketlog.leases.grants import recovery_writes
from bucketlog.protocol import divergence, names
from bucketlog.protocol.frames import Draft, Note
from bucketlog.protocol.head import CombinerInfo, Head, HeadBytes
from bucketlog.protocol.index import DEFAULT_HISTORY_S, Index, Lineage
from bucketlog.protocol.position import RECOVERY_GAP, Position
from bucketlog.protocol.proposals import new_id
from bucketlog.protocol.records import Changes
from bucketlog.protocol.write_state import WriteState
from bucketlog.resets.reset import Replacement, decide_reset
from bucketlog.resets.salvage import Salvage, intact_index
from bucketlog.snapshots.folding import parts_of
from bucketlog.snapshots.reports import Recovery
from bucketlog.snapshots.uploads import Uploader
from bucketlog.snapshots.verification import listed

_READS_TO_BELIEVE = 4


class _Found(Struct, frozen=True):
    """A guess at what is wrong, which the conditional write then tests."""

    replaces: str
    body: bytes = b""
    head: Head | None = None  # if all of it is sound
    index: Index | None = None  # if that much is


async def recover(checkout: Checkout, message: str, dry_run: bool, fences: Sequence[Fence]) -> Recovery:
    env = checkout.env
    try:
        await env.offload(partial(checkout.check, thorough=True))
    except Corrupt as error:
        raise Corrupt(f"Nothing was recovered: run `recover` in another checkout. {error}") from error
    began_at, found = checkout.position, await _examine(checkout)
    await _require_unhealthy(checkout, began_at, found)
    salvage = Salvage(checkout)
    await salvage.run(b"" if found.head else found.body, may_skip=found.head is None)
    view = checkout.view()
    held = view.position
    if dry_run:
        return _report(checkout, found, began_at, held, salvage)
    await require_conditional_writes(checkout.bucket, env, checkout.timeout_s)

    known = [held, *([found.head.position] if found.head else [])]
    # One more for each millisecond since the checkout's last round. So numbers that were lost are never given again,
    # nor are those of an earlier recovery that was lost in its turn.
    gap = RECOVERY_GAP + max(0, int(1000 * (checkout.client.clock.proven_bounds()[1] - held.time)))
    start = replace(
        held,
        lineage=env.random.randbytes(8),
        round=max(salvage.highest_round, *(position.round for position in known)) + gap,
        commit=max(salvage.highest_commit, *(position.commit for position in known)) + gap,
        chain=env.random.randbytes(16),
    )
    commit, closings = start.commit + 1, recovery_writes(view)
    records = Replacement(await parts_of(checkout, view), start)
    records.carry(Changes(closings.keys, closings.values, [commit] * len(closings.keys)))
    # Nothing is borrowed, and the names are above any floor: a collector from before may still be deleting.
    uploaded = await Uploader(checkout.client).upload(records.parts, start, start, 0, [])
    draft = Draft(start.lineage, start.commit, records.digest(commit), carried=records.carried())
    id, note = new_id(start.round, 1, env.random), Note(env.author(), message)
    decide_reset(draft, id, note, uploaded)
    frame = draft.frame(start, checkout.client.time())

    def head_over(found: _Found) -> Head:
        started = Lineage(start.lineage, held, "recover", commit, held.commit, _disputed_rounds(checkout, found, held))
        history_s = found.index.history_s if found.index else DEFAULT_HISTORY_S
        lineages = [*_ancestors(found, began_at, salvage), started]
        index = Index(lineages, [], [], start.round, start.round, history_s=history_s)
        index = replace(index, snapshots=[uploaded.edit(start, index, frame.time, commit).snapshot])
        return Head(frame.position(held.store_id), CombinerInfo(), [frame], index)

    if recent := checkout.recent_frames():  # so that checkouts a little behind can prove that they are
        chains = [recent[0].previous, *(frame.chain for frame in recent)]
        await extend_trail(checkout.client, held.store_id, Stretch.ending_at(recent[-1].round, chains))
    copies = {found.replaces: await _keep_head(checkout, found, held)}
    for fence in fences:  # no log is left to judge them
        fence.check()
    deadline, retry, write = Deadline(env, checkout.timeout_s), Retry(env), WriteState()
    write.id = id
    with naming_writes(write):
        while True:
            report, body = _report(checkout, found, began_at, held, salvage), head_over(found).encode()
            report = replace(report, replaced_head=copies[found.replaces])
            write.note_sent(frame.round)
            reply = await checkout.bucket.put(names.HEAD, body, replaces=found.replaces, timeout_s=REQUEST_TIMEOUT_S)
            if isinstance(reply, Stored):
                break
            checkout.client.note_failure("replace head", reply)
            try:
                found = await _examine(checkout)
                if found.head and start.lineage in [lineage.id for lineage in found.head.index.lineages]:
                    break
                await _require_unhealthy(checkout, held, found)
                if not deadline.left_s():
                    raise checkout.client.unavailable("replace head")
                if found.replaces not in copies:
                    copies[found.replaces] = await _keep_head(checkout, found, held)
            except Unavailable as error:
                advice = "Run `bucketlog recover` again: it refuses if the store is healthy."
                raise OutcomeUnknown(f"The recovery may or may not be saved. {advice} {error}", id.hex()) from error
            await retry.pause()
        write.decide(frame.decision_on(id))
        with suppress(Error):  # any later command finishes it
            await checkout.sync()
    return replace(report, commit=commit, lineage=start.lineage.hex(), dry_run=False)


async def _keep_head(checkout: Checkout, found: _Found, held: Position) -> str | None:
    """It is named below the new floor, so it stays as long as all else that the recovery leaves behind."""
    if not found.body:
        return None
    key = names.new_object("heads", held, checkout.env.random)
    await checkout.client.create(key, found.body)
    return key


async def _examine(checkout: Checkout) -> _Found:
    misses, damaged = 0, list[Fetched]()

    async def attempt() -> _Found | Unknown:
        nonlocal misses
        reply = await checkout.client.get(names.HEAD)
        if isinstance(reply, Fetched):
            try:
                head = HeadBytes(reply.body).whole()
                return _Found(reply.etag, reply.body, head, head.index)
            except Corrupt as error:
                damaged.append(reply)
                if damaged.count(reply) >= _READS_TO_BELIEVE and await _is_listed_as(checkout, reply):
                    return _Found(reply.etag, reply.body, None, intact_index(reply.body, checkout.store_id))
                return Unknown(Hint.FAILED, f"head: {error}")
        misses += reply.hint in (Hint.MISSING, Hint.DENIED)  # under a narrow policy, S3 denies a missing key
        return _Found(CREATE) if misses >= _READS_TO_BELIEVE and await _is_listed_as(checkout, None) else reply

    return await checkout.client.until_answered(Action.READ, "read head", attempt)


async def _is_listed_as(checkout: Checkout, fetched: Fetched | None) -> bool:
    entry = await listed(checkout.client, names.HEAD)
    return (entry and (entry.etag, entry.size)) == (fetched and (fetched.etag, len(fetched.body)))


async def _require_unhealthy(checkout: Checkout, held: Position, found: _Found) -> None:
    """`held` must have been read before `found`."""
    if (head := found.head) is None:
        return
    divergence.require_same_store(held.store_id, head.position)
    try:
        divergence.require_not_ahead(held, head.position)
        await checkout.is_proven_prefix(held, head)
    except Diverged as error:
        if any(lineage.cause == "recover" and lineage.commit > held.commit for lineage in head.index.lineages):
            raise Conflict(f"The store has already been recovered from another checkout. {error}") from error
    else:
        raise Conflict(
            f"The store is healthy at commit {head.position.commit}, so nothing was changed. "
            "`bucketlog sync` brings this checkout up to date, and `bucketlog rewind` undoes commits."
        )


def _ancestors(found: _Found, began_at: Position, salvage: Salvage) -> list[Lineage]:
    """Checkouts on a lineage that is left out will be refused, and keep their files."""
    known = found.index.lineages if found.index else []
    ids = [lineage.id for lineage in known]
    if began_at.lineage in ids:
        return [*known[: ids.index(began_at.lineage) + 1], *salvage.rewinds]
    return [*known, Lineage(began_at.lineage, None, "init"), *salvage.rewinds]


def _disputed_rounds(checkout: Checkout, found: _Found, held: Position) -> tuple[int, int] | None:
    """The rounds of a rolled-back bucket that the local copy cannot show to be its own."""
    if (head := found.head) is None:
        return None
    frames = [*checkout.recent_frames(), *(checkout.frames_after(head.position.round) or [])]
    ours = {held.chain, *(frame.previous for frame in frames)}
    theirs = [(frame.round - 1, frame.previous) for frame in head.frames] + [(head.position.round, head.position.chain)]
    theirs += [(segment.last_round, segment.last_chain) for segment in head.index.segments]
    shared = max((round for round, chain in theirs if chain in ours), default=0)
    return (shared + 1, head.position.round) if shared < head.position.round else None


def _report(checkout: Checkout, found: _Found, began_at: Position, held: Position, salvage: Salvage) -> Recovery:
    abandoned = None
    if found.head is None:
        finding = f"The head of {checkout.bucket.url} is {'missing' if found.replaces == CREATE else 'damaged'}."
    elif _disputed_rounds(checkout, found, held):
        abandoned = found.head.position.commit
        finding = (
            f"{checkout.bucket.url} was rolled back, and is now at commit {abandoned}. "
            "Whatever has been written to it since the rollback will be DISCARDED."
        )
    else:
        finding = f"{checkout.bucket.url} was rolled back to commit {found.head.position.commit}."
    salvaged, is_cut = held.commit - began_at.commit, salvage.highest_commit > held.commit
    finding += (
        f" The store goes on from the records at commit {held.commit}"
        + (f", with {salvaged:,} commits that this checkout lacked and the bucket still held" if salvaged else "")
        + (f". Commits up to {salvage.highest_commit} are in the bucket, but do not follow from it" if is_cut else "")
        + ". Writes that were saved after that are missing, so use the checkout that is furthest ahead."
        + f" Every lease ends, and none is granted for {checkout.env.tuning.max_ttl_s:g} s."
    )
    return Recovery(finding, held.commit, salvaged, abandoned, 0, "", dry_run=True)
