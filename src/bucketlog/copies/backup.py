"""Keeps a copy of everything that `head` refers to at another place, under a `head` that takes no write.

Objects never change, so only new or damaged ones are sent, and `head` goes last. The copy is pruned by the floor rule,
which spares whatever a later `head` can need. So backups may be killed, or race one another, at any step.
"""

import math
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import aclosing, suppress
from functools import partial
from http import HTTPStatus
from posixpath import dirname
from typing import TypeVar

from msgspec.structs import replace

from bucketlog.bucket.client import (
    REQUEST_TIMEOUT_S,
    Action,
    BucketClient,
    DamagedObject,
    Deadline,
    Missing,
    Retry,
    logger,
)
from bucketlog.bucket.inheritance import inherit_encryption
from bucketlog.bucket.interface import CREATE, WHATEVER, Fetched, Listed, Unknown
from bucketlog.bucket.probe import require_conditional_writes, require_lasting
from bucketlog.bucket.traits import KMS, TRAITS
from bucketlog.checkout import Checkout, Collected
from bucketlog.copies.earlier import earlier_need_test, erased_among, holds_erased, is_earlier_head, keep_earlier
from bucketlog.errors import Corrupt, Diverged, Error, JoinRefused, Unavailable, Unfinished
from bucketlog.history.outputs import END, chunk_keys, chunks_counted, read_output, wrap_chunk
from bucketlog.jobs.model import Attempt
from bucketlog.jobs.output.output import Tail, encode_end, of_pruned_jobs, prefix_of, pruned_in
from bucketlog.jobs.output.verification import sharing_attempts
from bucketlog.maintenance.collection import first_collected_round, garbage_test
from bucketlog.maintenance.unfinished import name_folders, uploads_among
from bucketlog.places.departures import has_left
from bucketlog.places.residence import has_remains
from bucketlog.places.whereabouts import original_of
from bucketlog.protocol import divergence, files, names
from bucketlog.protocol.encoding import Kind, unwrap
from bucketlog.protocol.frames import Frame, attachment_payload
from bucketlog.protocol.head import CombinerInfo, Head
from bucketlog.protocol.index import EarlierHistory, SnapshotRef
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.places import Forward, Home, backup_head, recovery_reservation
from bucketlog.protocol.segments import SegmentRef, decode_segment
from bucketlog.recovery.erased import kept_by_move, require_no_earlier_try, rounds_below
from bucketlog.recovery.garbage import delete_garbage, list_with_files
from bucketlog.recovery.head_status import HeadStatus, examine, leads_to, occupied, replace_head
from bucketlog.recovery.outputs import find_unlisted, list_outputs, send_outputs, sound_outputs
from bucketlog.recovery.scratch_checkout import records_at
from bucketlog.recovery.strangers import require_no_strangers
from bucketlog.snapshots.reports import Backup
from bucketlog.stored_log.live_files import LOST_FILE_ADVICE, live_files
from bucketlog.stored_log.put_back import require_not_put_back
from bucketlog.stored_log.rot import with_way_out
from bucketlog.tasks import Progress, run_all, run_each, unreported

T = TypeVar("T")

_VAIN_PASSES = 8
_MOST_OUTPUT_RACES = 4
_SMALL_AT_ONCE = 64
_SMALL_BYTES = 1 << 20
_DELETED_NOTICE = "[the job was deleted before the backup could copy this output]\n"


async def back_up(checkout: Checkout, to: BucketClient, progress: Progress | None, follows_erasures: bool) -> Backup:
    """On return the copy has every commit that was saved before the call."""
    home = (head := await checkout.head()).index.home
    if not original_of(checkout.bucket, home, checkout.folder):
        await require_not_put_back(checkout.client, head)
    unread: dict[str, Unavailable] = {}
    copier = Copier(checkout, checkout.client, to, progress, unread)
    try:
        head = await copier.back_up(reopens=False, keeps_earlier=not follows_erasures)
    except Error:
        await copier.take_back()
        raise
    await copier.take_back()
    at, oldest, deleted = head.position, head.index.snapshots[0].commit, await copier.prune(head)
    if lost := next((error for key, error in unread.items() if key.startswith(names.FILES)), None):
        raise Unavailable(f"The backup holds commit {at.commit}, but not all files. {lost.problem}", advice=lost.advice)
    if error := next(iter(unread.values()), None):
        raise Unavailable(
            f"The backup holds commit {at.commit}, but not all of the jobs' output. {error.problem}",
            advice="Try again. If the server has lost that object for good, delete it from the bucket.",
        )
    copier.require_no_unfinished_recovery(head, Unfinished)
    if copier.erased:
        raise holds_erased(to.bucket.url, at.commit, copier.erased)
    return Backup(to.bucket.url, at.commit, at.lineage.hex(), oldest, *copier.sent, deleted)


class Copier:
    """Remembers which objects it has found sound at the target, so that each pass sends only what is new.

    Given `unread`, it goes on without the trail, a job's output or a file that the server will not give.
    """

    def __init__(
        self,
        checkout: Checkout,
        source: BucketClient,
        to: BucketClient,
        progress: Progress | None,
        unread: dict[str, Unavailable] | None = None,
    ) -> None:
        self._unread = unread
        self._checkout = checkout
        self._store_id = checkout.store_id
        self._source = source
        self._to = to
        self._progress = progress or unreported
        self._listed: dict[str, Listed] = {}  # at the target
        self._sound: set[str] = set()
        self._senders: dict[str, Callable[[], Awaitable[object]]] = {}  # for each of the log's objects that it copied
        self._attached: dict[str, tuple[int, int]] = {}  # the round and size of each attachment that is still to copy
        self._trail_round = -1
        self._encryption = ""  # that the target asks for, unless its server does not say how an object is encrypted
        self._kms_key = ""  # likewise, as its server names it
        self._checked_at = math.inf  # the store's commit when the target was compared with it
        self._reserved = ""  # the ETag of the target's `head` when that was found to be a copy's
        self._uploads: set[str] = set()  # the keys that it may have stored
        self._outputs: dict[str, Listed] = {}  # that the store lists
        self._chunk_counts: dict[str, int] = {}  # that each sound object of an output gives
        self._unneeded_outputs: list[str] = []  # at the target, of jobs that have left the ledger
        self._sought_outputs: set[str] = set()  # the last object of each
        self._output_races = 0  # passes in which a job was deleted before its output was copied
        self._earlier: list[EarlierHistory] = []  # that the target keeps
        self.erased: list[EarlierHistory] = []  # those of them that the store has erased
        self.outputs_commit = 0  # the output of every attempt that had ended by then is copied
        self._done_bytes = self._total_bytes = 0
        self.sent = 0, 0  # objects and bytes

    async def take_back(self) -> None:
        """The target may have gone live meanwhile, and erased values that this copier then sent."""
        to = self._to
        try:
            if self._uploads and (head := await self._live_head()):
                is_garbage = await garbage_test(to, head, first_collected_round(self._checkout, head))
                await delete_garbage(to, head, sorted(filter(is_garbage, self._uploads)))
                await to.delete(await of_pruned_jobs(self._checkout, sorted(self._uploads)))
        except Error as error:
            advice = f"If the store is now at {to.bucket.url}, run `bucketlog gc`"
            logger.warning("%s, or it may keep erased values that this copy sent: %s", advice, error)

    async def _live_head(self) -> Head | None:
        """The target's, if a move or a recovery has opened it."""
        found = await examine(self._to)
        return None if found.is_backup or found.replaces == self._reserved else found.head

    async def back_up(self, *, reopens: bool, keeps_earlier: bool = False) -> Head:
        """With `reopens` the target may be a place that this store has left, whose forwarding address stays."""
        retry, to = Retry(self._to.env), self._to
        while True:
            self._checked_at = (await self._checkout.head()).position.commit
            found = await self._reserve(reopens)
            self._reserved = found.replaces
            await self.survey()
            self._sought_outputs, self._output_races = set(), 0
            head = await self._on_newest(self._copy_with_outputs)
            self._earlier = (
                await keep_earlier(self._checkout, to, found.head, head) if keeps_earlier and found.head else []
            )
            self.erased = await erased_among(self._checkout, self._earlier)
            body = self.as_backup(head)
            if body == found.body and (now := await examine(to)).is_missing:  # no swap would notice
                found = now
            is_there = body == found.body and not self._encryption
            is_published = found.forward or is_there or not await to.swap(names.HEAD, body, found.replaces)
            if is_published and not await self._forget_if_deleted():
                await self.publish_traits()
                return head
            if retry.failures == _VAIN_PASSES:
                raise to.unavailable(f"replace the head of {to.bucket.url}, since other backups keep coming first")
            await retry.pause()

    async def _copy_with_outputs(self, head: Head) -> Head:
        """The ledger of that very `head` says which output the copy needs."""

        async def read_ledger() -> tuple[list[tuple[str, Attempt]], list[str]]:
            async with records_at(self._checkout, self._source, head) as records:
                pruned = partial(pruned_in, object_keys=self.outputs_at_target())
                return await records.read(sharing_attempts), await records.read(pruned)

        try:
            attempts, self._unneeded_outputs = await self._checkout.repairing(read_ledger)
        except Collected as error:
            raise Missing(error.problem) from error
        shared = {prefix_of(id, attempt.generation) + END: (id, attempt) for id, attempt in attempts}
        await self.copy(head)
        self.outputs_commit = head.position.commit
        if self._output_races:  # a whole listing would take long enough to lose again
            new = sorted(set(shared) - self._sought_outputs)
            await self.copy_outputs([f"{dirname(end)}/" for end in new], new)
        else:
            await self.copy_outputs([names.OUTPUTS], shared)
        self._sought_outputs.update(shared)
        if self._unread is not None:  # a move goes on to a later `head` anyway
            await self._require_outputs(shared)
        return head

    async def _require_outputs(self, shared: Mapping[str, tuple[str, Attempt]]) -> None:
        """No listing says what is needed: a deletion, or an interrupted backup, may have left only an end."""
        needed = {key for end in shared for key in (end, *chunk_keys(end, self._chunk_counts.get(end, 0)))}
        if lacking := needed - self._sound:
            await self._checkout.sync()
            if deleted := await of_pruned_jobs(self._checkout, lacking):
                self._output_races += 1
                if self._output_races < _MOST_OUTPUT_RACES:
                    raise Missing(f"{deleted[0]} was deleted with its job during the copy", advice="Try again.")
                logger.warning("The backup lacks the output of jobs that were deleted as it ran.")
                ends = sorted({f"{dirname(key)}/{END}" for key in deleted})
                await run_each(ends, lambda end: self._note_deleted(end, *shared[end]))

    async def _note_deleted(self, end: str, id: str, attempt: Attempt) -> None:
        """The copy's ledger still has the job, so a notice stands for each object that its output lacks."""

        async def fill(key: str, notice: bytes) -> None:
            if key not in self._sound:
                self._uploads.add(key)
                await self._to.swap(key, notice, CREATE)  # it replaces nothing: another backup may have been in time

        if attempt.is_output_shared:
            await fill(end, encode_end(Tail(id, _DELETED_NOTICE, "")))
        with suppress(Missing, DamagedObject):
            chunks = chunk_keys(end, chunks_counted(end, await read_output(self._to, end)))
            await run_each(chunks, lambda key: fill(key, wrap_chunk(_DELETED_NOTICE.encode())))

    def as_backup(self, head: Head) -> bytes:
        here = Home(self._source.bucket.url, self._source.bucket.endpoint, 0)
        home = replace(head.index.home or here, is_backup=True)
        kept = replace(
            head.without_sections(),
            index=replace(head.index, home=home, earlier=self._earlier),
            combining=CombinerInfo(),
        )  # with no name key
        return backup_head(self._store_id, kept.encode())

    async def publish_traits(self) -> None:
        publish = partial(self._to.bucket.traits.publish, REQUEST_TIMEOUT_S)
        await self._to.until_answered(Action.WRITE, f"upload {self._to.bucket.url}/{TRAITS}", publish)

    async def add(self, key: str, data: bytes) -> None:
        """An object that the source does not have."""
        await self._to.create(key, data)
        self._senders[key] = partial(self._to.create, key, data)

    def copied(self, prefix: str) -> set[str]:
        return {key for key in (*self._sound, *self._senders) if key.startswith(prefix)}

    def outputs_at_target(self) -> list[str]:
        return sorted(key for key in {*self._sound, *self._listed} if key.startswith(names.OUTPUTS))

    async def send_again(self, keys: Collection[str]) -> None:
        """Some of those that it has `copied`."""
        self._uploads.update(keys)
        for key in keys:
            self._listed.pop(key, None)
        await run_each([key for key in keys if key in self._senders], lambda key: self._senders[key]())
        await send_outputs(self._source, self._to, [self._outputs[key] for key in keys if key in self._outputs], {})

    async def _forget_if_deleted(self) -> bool:
        """Whether a copied object has gone. MinIO accepts the swap of `head` even at a place that was emptied."""
        listed = {entry.key for entry in await self._list_target()}
        for key in sorted(self._sound - listed):
            if not isinstance(await self._to.look_up(key), Listed):  # a proxy's page would pass for a read of it
                self._sound, self._trail_round = set(), -1
                return True
        return False

    def require_not_recovered(self, head: Head) -> None:
        """Since the target was checked. It may now hold the last copy of the history."""
        if any(each.cause == "recover" and each.commit > self._checked_at for each in head.index.lineages):
            raise JoinRefused(
                f"The store was recovered during the copy, so {self._to.bucket.url} keeps the earlier history",
                advice="Choose a new prefix, or empty that one if you do not need its history.",
            )

    async def survey(self) -> None:
        self._listed = {entry.key: entry for entry in await self._list_target()}
        if self._listed and (traits := self._to.bucket.traits.known) and traits.sse:
            samples = [await self._to.get_start(key, 1) for key in (TRAITS, names.HEAD)]
            if any(not isinstance(each, Fetched) or each.encryption == traits.sse for each in samples):
                self._encryption = traits.sse
            keys = [each.kms_key if isinstance(each, Fetched) else "" for each in samples]
            if traits.sse_kms_key_id in keys:
                self._kms_key = traits.sse_kms_key_id
            elif traits.sse == KMS and not self._to.bucket.traits.is_uploaded:  # a server names no key by its alias
                self._kms_key = keys[0]

    def _may_stay(self, found: Fetched) -> bool:
        return self._encryption in ("", found.encryption) and self._kms_key in ("", found.kms_key)

    async def _list_target(self) -> list[Listed]:
        return await list_with_files(self._to) + await self._to.listing(names.OUTPUTS)

    def has_found(self, key: str) -> bool:
        """Whether the last survey listed that key at the target."""
        return key in self._listed

    def lacking_bytes(self, head: Head) -> int:
        refs: list[SnapshotRef | SegmentRef] = [*head.index.snapshots, *head.index.segments]
        return sum(ref.size for ref in refs if ref.key not in self._sound) + self._lacking_file_bytes(head)

    def _lacking_file_bytes(self, head: Head) -> int:
        """A guess. It leaves out new files of one piece, which may never stop coming."""
        first = head.frames[0].round if head.frames else math.inf
        unread = [ref.key for ref in head.index.segments if ref.oldest_file is not None and ref.last_round < first]
        pieces = [key for frame in head.frames for id in frame.file_ids() for key in files.piece_keys(id)[1:]]
        return len({*unread, *pieces} - self._sound) * self._to.env.tuning.file_piece_bytes

    async def copy(self, head: Head) -> Head:
        """Raises `Missing` if upkeep has replaced something that `head` refers to."""
        self.require_not_recovered(head)
        (index := head.index).features.require_writable()  # or the copy might lack what they need
        snapshots = [ref for ref in index.snapshots if ref.key and ref.key not in self._sound]
        parts: dict[str, PartRef] = {}

        async def copy_manifest(ref: SnapshotRef) -> None:
            manifest = await self._copy(ref.key, ref.decode_manifest)
            parts.update({part.key: part for part in manifest.objects if part.key not in self._sound})

        await run_each(snapshots, copy_manifest)
        await self._copy_files(head, parts.values())  # first, since those of a sound object count as copied
        segments = [ref for ref in index.segments if ref.key not in self._sound]
        self._total_bytes = self._done_bytes + sum(ref.size for refs in (parts.values(), segments) for ref in refs)
        # Segments are soonest replaced, so they go first.
        await _many_at_once({ref: ref.size for ref in segments}, self._copy_segment)
        await self._copy_attachments(head, head.frames)
        await _many_at_once({ref: ref.size for ref in parts.values()}, self._copy_part)
        self._sound.update(ref.key for ref in snapshots)
        if index.history_round != self._trail_round:
            await self._copy_trail()
            self._trail_round = index.history_round
        return head

    async def _copy_files(self, head: Head, tables: Iterable[PartRef]) -> None:
        async def copy(key: str) -> None:
            try:
                size = len(await self._copy(key, partial(files.unwrap_piece, key)))
            except (Missing, DamagedObject) as error:
                if (await self._checkout.head()).index.history_round != head.index.history_round:
                    raise Missing(error.problem) from error
                lost = Unavailable(f"Part of a file is lost. {error.problem}", advice=LOST_FILE_ADVICE)
                if self._unread is None:
                    raise lost from error
                self._unread[key] = lost
            else:
                self._sound.add(key)
                self._done_bytes += size
                self._progress(self._done_bytes, 0)

        if ids := await live_files(self._source, head, tables, passed=self._sound):
            keys = (key for id in sorted(ids) for key in files.piece_keys(id) if key not in self._sound)
            await run_each(keys, copy)

    async def _copy_trail(self) -> None:
        """Without it, a checkout that was long away keeps its old copy."""
        try:
            with suppress(Missing, DamagedObject):
                await self._send(names.TRAIL, partial(unwrap, Kind.CENSUS, self._store_id))
                self._senders[names.TRAIL] = self._copy_trail
        except Unavailable as error:
            if isinstance(await self._source.get(names.TRAIL), Fetched):
                raise
            if self._unread is None:
                raise await with_way_out(self._source, names.TRAIL, error) from error
            logger.warning("%s. The backup does without it. If the server has lost it, delete it.", error.problem)

    async def copy_outputs(self, prefixes: Iterable[str], shared: Iterable[str] = ()) -> None:
        """`shared` has the last object of each output that the listing must not leave out."""
        listed = await list_outputs(self._source, prefixes)
        listed |= await find_unlisted(self._source, shared, listed)
        there = [entry for key, entry in listed.items() if key in self._listed and key not in self._sound]
        kept = await sound_outputs(self._to, there, self._may_stay)
        self._sound.update(kept)
        lacking = [entry for key, entry in listed.items() if key not in self._sound]
        self._uploads.update(entry.key for entry in lacking)
        sent = await send_outputs(self._source, self._to, lacking, self._listed, self._unread, self._mend)
        self._sound.update(sent)
        for key in sent:
            self._count(listed[key].size)
        self._chunk_counts |= kept | sent
        self._outputs.update(listed)

    async def prune(self, head: Head) -> int:
        """Only what was listed before `head` was published, since the copy may have gone live since."""
        with suppress(Missing):  # a later backup has pruned it
            is_garbage = await garbage_test(self._to, head, first_collected_round(self._checkout, head))
            unused = [key for key in self._listed if is_garbage(key) or is_earlier_head(key, head)]
            is_needed = await earlier_need_test(self._to, head, self._earlier)
            doomed = [key for key in unused if not is_needed(key)]
            # That the store lacks an output is not enough: while its job is kept, this may be its only copy.
            doomed += [] if self.erased else self._unneeded_outputs
            if self._encryption:
                await run_each(sorted({*unused, *self._unneeded_outputs}.difference(doomed)), self._encrypt_again)
            await delete_garbage(self._to, head, doomed)
            return len(doomed)
        return 0

    async def _encrypt_again(self, key: str) -> None:
        """An object that the store no longer has. It is not decoded, so two reads must agree, and with the listing."""
        to, entry = self._to, self._listed[key]

        def of_listed_size(data: bytes) -> bytes:
            if len(data) != entry.size:
                raise Corrupt("it is not of the size that was listed")
            return data

        if not (isinstance(found := await to.get_start(key, 1), Fetched) and self._may_stay(found)):
            with suppress(Missing):
                if (data := await to.read(key, of_listed_size)) != await to.read(key, of_listed_size):
                    raise Unavailable(f"Two reads of {to.bucket.url}/{key} differ", advice="Try again.")
                await to.overwrite(key, data, entry.etag)

    def require_no_unfinished_recovery(self, head: Head, error: type[Error]) -> None:
        """No pruning reaches its upload, which may be a running recovery's, or the last copy of some commits."""
        if head.index.history_round and (lineages := uploads_among(self._listed.values(), head)):
            raise error(
                f"The store was only backed up to {self._to.bucket.url}, at commit {head.position.commit}. "
                "A rehearsed or unfinished recovery has left records there, which may include erased values. "
                f"Choose a new prefix. Or, if that recovery was given up, delete {name_folders(lineages)} there."
            )

    async def _reserve(self, reopens: bool) -> HeadStatus:
        """A place that holds nothing but an earlier state of this store."""
        to, retry, deadline = self._to, Retry(self._to.env), Deadline(self._to.env, self._to.patience_s)
        is_tested = False
        await self._take_encryption()
        while (found := await examine(to)).replaces == CREATE:
            if await has_remains(to):
                if (found := await examine(to)).store_id:  # another backup came first
                    break
                raise occupied(to.bucket, "the remains of a store")
            await require_no_strangers(to)
            await require_conditional_writes(to.bucket, to.env, to.patience_s)
            is_tested = True
            if not await replace_head(to, CREATE, backup_head(self._store_id)):
                if not deadline.left_s():
                    raise to.unavailable(f"write to {to.bucket.url}")
                await retry.pause()
        if found.store_id != self._store_id:
            raise occupied(to.bucket, "another store" if found.store_id else "a damaged head")
        if found.body == recovery_reservation(self._store_id):
            raise occupied(to.bucket, "an unfinished recovery")
        if found.forward and not (reopens and await self._has_left(found.forward, found.last_head)):
            raise occupied(to.bucket, f"the forwarding address to {found.forward.url}")
        if found.head:
            await self._require_earlier_copy(found, found.head)
        if not (is_tested or (found.head and found.head.position.commit)):
            await require_no_earlier_try(to, found.forward, await self._checkout.head())
        if not is_tested:
            # A key works in one region only, so the store may go back to the one that it had at a former place.
            had_key = found.forward and (own := to.bucket.traits.known) and own.sse == KMS
            await inherit_encryption(to, self._source.bucket.traits.known, is_required=reopens and not had_key)
        # The test also stores the place's traits, which may have been deleted since, or copied from another server.
        if not is_tested and (reopens or not found.is_backup or to.bucket.traits.is_unstored):
            await require_conditional_writes(to.bucket, to.env, to.patience_s)
        elif not is_tested:  # a rule or an encryption may have come since
            head = await to.until_answered(Action.READ, f"read {to.bucket.url}/head", partial(to.get, names.HEAD))
            await require_lasting(to, Deadline(to.env, to.patience_s), head.expiration)
            await self.publish_traits()
        return found

    async def _take_encryption(self) -> None:
        """What the store asks for now, unless the target has traits of its own."""
        self._to.bucket.traits.origin = self._source.bucket.traits
        for client, traits in (self._source, self._source.bucket.traits), (self._to, self._to.bucket.traits):
            read = partial(traits.refresh, REQUEST_TIMEOUT_S)
            await client.until_answered(Action.READ, f"read {client.bucket.url}/{TRAITS}", read)

    async def _has_left(self, forward: Forward, last: Head | None) -> bool:
        """Whether the target's forwarding address is this store's. A rehearsal's original may still need it."""
        ours = await self._checkout.head()
        if forward.round >= ours.position.round:
            return False
        if _was_recovered(ours, forward.round) and not await self._leads_here(self._to, forward):
            return False
        if forward.round < first_collected_round(self._checkout, ours):  # so pruning spares it
            return True
        last = last or await kept_by_move(self._to, forward, await rounds_below(self._to, forward.round + 1))
        is_recorded = partial(has_left, url=self._to.bucket.url, forward=forward, last=last)
        if last and not await self._checkout.read(is_recorded, None):
            await self._require_in_log(last)  # a rollback may have cut that history off
        return True

    async def _leads_here(self, place: BucketClient, forward: Forward) -> bool:
        if leads_to(place.bucket, forward, self._source.bucket):
            return True
        if forward.endpoint not in (None, self._source.bucket.endpoint):
            return False
        async with aclosing((place if forward.endpoint is None else self._source).at(forward.url)) as onward:
            later = (await examine(onward)).forward
            return later is not None and later.round > forward.round and await self._leads_here(onward, later)

    async def _require_earlier_copy(self, found: HeadStatus, theirs: Head) -> None:
        to = self._to
        if not (found.is_backup or await self._is_copy(found.home)):
            raise occupied(to.bucket, "a store that takes writes")
        _require_history_kept(to, theirs, ours := await self._checkout.head())
        if _was_recovered(ours, theirs.position.round):
            self._require_same_home(theirs)
        await self._require_in_log(theirs)

    async def _require_in_log(self, theirs: Head) -> None:
        to = self._to

        async def is_prefix(ours: Head) -> bool:
            with suppress(Diverged):
                divergence.require_not_ahead(theirs.position, ours.position)
                return await self._checkout.is_proven_prefix(theirs.position, ours)
            return False

        if not await self._on_newest(is_prefix):
            raise occupied(to.bucket, f"commits up to {theirs.position.commit} that may not be in this store's log")

    async def _is_copy(self, theirs: Home | None) -> bool:
        """Under another name for its bucket or server, the store itself differs from a copy only by the original."""
        to, folder = self._to, self._checkout.folder
        if not original_of(to.bucket, theirs, folder):
            return False
        if original_of(self._source.bucket, (await self._checkout.head()).index.home, folder):
            return False
        before, there, after = [await place.listed(names.ANCHOR) for place in (self._source, to, self._source)]
        return there != after if before == after else await self._is_copy(theirs)  # a collection has replaced it

    def _require_same_home(self, theirs: Head) -> None:
        """A store that was recovered elsewhere may be a rehearsal, while the copy's own store is still live."""
        home = theirs.index.home
        if home and original_of(self._source.bucket, replace(home, is_backup=False), self._checkout.folder):
            raise occupied(self._to.bucket, f"a copy of the store at {home.url}, from before this one was recovered")

    async def _on_newest(self, work: Callable[[Head], Awaitable[T]]) -> T:
        """Starts again whenever upkeep overtakes it, for as long as it gets further."""
        retry = Retry(self._to.env)
        while True:
            sound = len(self._sound)
            try:
                return await work(await self._checkout.head())
            except Missing:
                if len(self._sound) > sound:
                    retry.reset()
                if retry.failures == _VAIN_PASSES:
                    raise
                await retry.pause()

    async def _copy_part(self, ref: PartRef) -> None:
        await self._copy(ref.key, ref.verified)
        self._note_sound(ref)

    async def _copy_segment(self, ref: SegmentRef) -> None:
        self._note_attachments(await self._copy(ref.key, partial(decode_segment, ref, self._store_id)))
        if ref.size >= self._to.env.tuning.outlined_bytes:
            with suppress(Missing, DamagedObject):  # it only saves downloads
                await self._copy(names.outline_of(ref.key), partial(unwrap, Kind.OUTLINE, self._store_id))
        self._note_sound(ref)

    def _note_attachments(self, frames: list[Frame]) -> None:
        for frame in frames:
            for note in frame.notes() if frame.has_attachments else ():
                if (key := note.attachment) and key not in self._sound:
                    self._attached[key] = frame.round, note.outline.size if note.outline else _SMALL_BYTES

    async def _copy_attachments(self, head: Head, frames: list[Frame]) -> None:
        """With those of the segments that have been copied."""

        async def copy(key: str) -> None:
            await self._copy(key, partial(attachment_payload, self._store_id))
            self._sound.add(key)
            del self._attached[key]

        self._note_attachments(frames)
        kept = {key: size for key, (round, size) in self._attached.items() if round > head.index.history_round}
        await _many_at_once(kept, copy)

    async def _copy(self, key: str, check: Callable[[bytes], T]) -> T:
        """What `check` makes of the object, as it is read back from the target."""
        found = await self._find_or_send(key, check)
        self._senders[key] = partial(self._find_or_send, key, check)
        return found

    async def _find_or_send(self, key: str, check: Callable[[bytes], T]) -> T:
        # One try: a server may never give an object that has rotted, and sending it again does no harm.
        if key in self._listed and isinstance(found := await self._to.get(key), Fetched) and self._may_stay(found):
            with suppress(Corrupt):
                return check(found.body)
        await self._send(key, check)
        return await self._to.read(key, check)

    async def _send(self, key: str, check: Callable[[bytes], object]) -> None:
        _, data = await self._source.read(key, lambda data: (check(data), data))
        self._uploads.add(key)
        etag = self._listed[key].etag if key in self._listed else CREATE
        try:
            while other := await self._to.swap(key, data, etag):
                if await self._live_head():  # that version may be the live store's
                    return
                etag = other
        except Unavailable:
            if not await self._mend(key, data):
                raise
        self._count(len(data))

    async def _mend(self, key: str, data: bytes) -> bool:
        """MinIO tests no condition on an object whose metadata has rotted, so only a plain upload replaces that.

        A move sends none, since it might land after the place has opened. So might a backup's, and the trail changes.
        """
        to = self._to
        if key == names.TRAIL:
            return False
        if self._unread is None or not (_is_server_error(to.last_failure) and _is_server_error(await to.get(key))):
            return False
        if not isinstance(await to.get_start(names.HEAD, 1), Fetched) or await self._live_head():
            return False
        await to.swap(key, data, WHATEVER)
        return True

    def _count(self, size: int) -> None:
        self.sent = self.sent[0] + 1, self.sent[1] + size

    def _note_sound(self, ref: PartRef | SegmentRef) -> None:
        self._sound.add(ref.key)
        self._done_bytes += ref.size
        self._progress(self._done_bytes, self._total_bytes)


def _is_server_error(reply: Fetched | Unknown | None) -> bool:
    return isinstance(reply, Unknown) and reply.status == HTTPStatus.INTERNAL_SERVER_ERROR


def _was_recovered(head: Head, since_round: int) -> bool:
    return any(each.cause == "recover" and each.fork and each.fork.round >= since_round for each in head.index.lineages)


def _require_history_kept(to: BucketClient, theirs: Head, ours: Head) -> None:
    """A recovery starts the history again. What came before stays in a copy until the store would have dropped it."""
    starts_at, commit = ours.index.snapshots[0].reset_commit, theirs.position.commit
    if 0 < commit < starts_at and starts_at in [each.commit for each in ours.index.lineages if each.cause == "recover"]:
        raise JoinRefused(
            f"{to.bucket.url} holds the history up to commit {commit}, which the store lost when it was recovered, "
            "so nothing was changed",
            advice="Choose a new prefix, or empty that one if you do not need its history.",
        )


async def _many_at_once(sizes: Mapping[T, int], copy: Callable[[T], Awaitable[None]]) -> None:
    """A small object costs round trips, and a large one memory."""
    small = run_each([item for item, size in sizes.items() if size < _SMALL_BYTES], copy, _SMALL_AT_ONCE)
    await run_all([small, run_each([item for item, size in sizes.items() if size >= _SMALL_BYTES], copy)])
