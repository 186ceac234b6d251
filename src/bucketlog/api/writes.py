"""The writes, which a database and a lease both offer."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from decimal import Decimal
from functools import partial
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from bucketlog.api.handles import Handle, tracked
from bucketlog.api.ordering import ordered_as
from bucketlog.api.prefixes import delete_in_steps
from bucketlog.api.results import Outcome, Saved, Transacted
from bucketlog.bucket.http.forks import FORKED
from bucketlog.checkout import (
    CLOSED,
    Checkout,
    Fence,
    Holds,
    TrackedCall,
    naming_writes,
    note_callers_code,
    one_timeout,
    require_fences,
)
from bucketlog.errors import Error, InvalidInput
from bucketlog.history.messages import naming_job
from bucketlog.leases.fencing.fences import ambient_fences, job_among
from bucketlog.protocol.documents import build_request, encode_key
from bucketlog.protocol.proposals import Request, parse_id
from bucketlog.tasks import Progress

if TYPE_CHECKING:
    from bucketlog.api.transactions import Transaction
    from bucketlog.files.uploads import Source, Uploads
    from bucketlog.jobs.model import Submission


class AsyncWrites:
    """Each write returns once it is saved in the bucket, and otherwise raises."""

    def __init__(self, checkout: Checkout, max_staleness: float | None) -> None:
        self._open_checkout: Checkout | None = checkout
        self._max_staleness = max_staleness
        self._pid = os.getpid()

    @property
    def _checkout(self) -> Checkout:
        if (checkout := self._open_checkout) is None:  # read once, since a thread or a signal handler may close it
            raise Error(CLOSED)
        self._require_same_process()
        return checkout

    def _require_same_process(self) -> None:
        if os.getpid() != self._pid:
            raise Error(FORKED)

    async def put(
        self, key: str, value: object, *, if_version: int | None = None, if_absent: bool = False, message: str = ""
    ) -> Saved:
        """Write one record. Raises `Conflict` unless it has `if_version` or, with `if_absent`, does not exist."""
        expect = _expect(key, if_version, if_absent)
        return await self.commit(put={key: value}, expect=expect, message=message)

    @ordered_as(Holds.UNTIL_VERDICT)
    async def put_file(
        self,
        key: str,
        file: "Source",
        *,
        if_version: int | None = None,
        if_absent: bool = False,
        message: str = "",
        progress: Progress | None = None,
    ) -> Saved:
        """Store a file of any size, from a path or a binary stream. Its record holds only its size and hash."""
        expect = _expect(key, if_version, if_absent)
        request = build_request(expect=expect, message=message, files={key: file})
        return await (await self._uploaded({key: file}, progress)).save(self._save, request)

    @ordered_as(Holds.UNTIL_VERDICT)
    async def delete(self, key: str, *, if_version: int | None = None, force: bool = False, message: str = "") -> Saved:
        """Delete a record, if there is one. Raises `Conflict` unless it has `if_version`. `force` passes a freeze."""
        request = build_request(expect=_expect(key, if_version), delete=[key], message=message)
        return await self._save(replace(request, is_forced=bool(force)))

    @ordered_as(Holds.UNTIL_VERDICT)
    async def delete_prefix(
        self, prefix: str, *, force: bool = False, message: str = "", on_step: Callable[[Saved], object] | None = None
    ) -> Saved:
        """Delete every record under the prefix: in one commit if that can hold them, and otherwise in several.

        `on_step` is given each commit but the last, with the count so far. After `Unfinished`, call it again.
        """
        whole = replace(build_request(delete_prefix=[prefix], message=message), is_forced=bool(force))
        with naming_writes():
            return await delete_in_steps(self._checkout, self._save, whole, on_step)

    async def patch(
        self,
        key: str,
        fields: object = None,
        *,
        append: Mapping[str, object] | None = None,
        remove: Mapping[str, object] | None = None,
        where: Iterable[Sequence[Any]] | None = None,
        if_exists: bool = False,
        if_version: int | None = None,
        message: str = "",
    ) -> Saved:
        """Merge fields into a record, as RFC 7386 says: None removes one. Patches do not conflict with one another.

        Then take the members in `remove` out of those fields' lists, and add any in `append` that they lack. Raises
        `Conflict` unless the record meets `where`, as for a scan, at the commit's place in the order.
        """
        expect = _expect(key, if_version)
        return await self.commit(
            patch=None if fields is None and (append or remove) else {key: fields},
            append=None if append is None else {key: append},
            remove=None if remove is None else {key: remove},
            where=None if where is None else {key: where},
            exists=[key] if if_exists else None,
            expect=expect,
            message=message,
        )

    async def add(
        self,
        key: str,
        amount: float | Decimal = 1,
        *,
        at_least: float | Decimal | None = None,
        at_most: float | Decimal | None = None,
        message: str = "",
    ) -> Any:
        """Add to a number, from 0 if it is absent, and give the total. Raises `Conflict` if that is out of bounds."""
        encode_key(key)
        low, high = (None if bound is None else {key: bound} for bound in (at_least, at_most))
        return (await self.commit(add={key: amount}, at_least=low, at_most=high, message=message)).totals[key]

    @ordered_as(Holds.UNTIL_VERDICT)
    async def commit(
        self,
        *,
        put: Mapping[str, object] | None = None,
        delete: Iterable[str] | None = None,
        expect: Mapping[str, int] | None = None,
        add: Mapping[str, float | Decimal] | None = None,
        patch: Mapping[str, object] | None = None,
        at_least: Mapping[str, float | Decimal] | None = None,
        at_most: Mapping[str, float | Decimal] | None = None,
        delete_prefix: Iterable[str] | None = None,
        append: Mapping[str, Mapping[str, object]] | None = None,
        remove: Mapping[str, Mapping[str, object]] | None = None,
        where: Mapping[str, Iterable[Sequence[Any]]] | None = None,
        exists: Iterable[str] | None = None,
        files: "Mapping[str, Source] | None" = None,
        submit: "Iterable[Submission] | None" = None,
        message: str = "",
    ) -> Saved:
        """One atomic commit, if every key in `expect` has that version (0 for absent). It may submit jobs too.

        `delete_prefix`, `add` and `patch` work on whatever the records are at the commit's place in the order, and the
        prefixes go first. `at_least` and `at_most` bound numbers as they are after all of its changes. `append`,
        `remove` and `where` are as in `patch`, by key. `where` and `exists` are about the records before its changes.
        `files` are stored as by `put_file`.
        """
        request = build_request(
            put,
            delete,
            expect,
            add,
            message,
            patch=patch,
            at_least=at_least,
            at_most=at_most,
            delete_prefix=delete_prefix,
            where=where,
            exists=exists,
            append=append,
            remove=remove,
            files=files,
        )
        if submit is None:
            return await ((await self._uploaded(files)).save(self._save, request) if files else self._save(request))
        from bucketlog.jobs.ledger.submit import prepare, save_with

        self._checkout.hold_line(Holds.UNTIL_COMMIT, stands_at=b"")
        jobs = prepare(self._checkout, submit)
        save = partial((await self._uploaded(files)).save, self._save) if files else self._save
        return await save_with(self._checkout, request, jobs, save)

    @ordered_as(Holds.NOT)
    async def transact(self, function: "Callable[[Transaction], Any]", *, message: str = "") -> Transacted:
        """Run `function`, plain or async, and commit its writes; rerun it if what it read has changed.

        It gives the function's value beside the commit. A transaction that writes nothing makes no commit.
        """
        from bucketlog.api.attempts import TransactionRuns

        note_callers_code()
        with one_timeout():
            return await TransactionRuns(self._checkout, self._save, message).run(function)

    async def outcome(self, id: str) -> Outcome:
        """Settle a write whose outcome was unknown. If it is still undecided, this cancels it."""
        return Outcome.of(await self._checkout.outcome(parse_id(id)))

    def write(self) -> "AsyncWriteHandle":
        """A handle for one call that may be interrupted. Its `settle` then tells whether that is saved."""
        return AsyncWriteHandle(self, TrackedCall())

    def _fences(self) -> Sequence[Fence]:
        return ambient_fences(self._checkout)

    def _signed(self, message: str) -> tuple[str, Sequence[Fence]]:
        """A write's fences, and its message, which names the job whose work it is."""
        id = job_among(fences := self._fences())
        return naming_job(message, id) if id else message, fences

    async def _uploaded(self, files: "Mapping[str, Source]", progress: Progress | None = None) -> "Uploads":
        from bucketlog.files.uploads import Uploads

        line = self._checkout.hold_line(Holds.UNTIL_COMMIT, stands_at=b"").line

        def note_progress(done: int, total: int) -> None:
            if line:  # so that the writes behind it wait on
                line.moves += 1
            if progress:
                progress(done, total)

        uploads = Uploads(self._checkout, files, note_progress)
        require_fences(self._fences())
        await self._checkout.current_lineage()  # a rewind from now on refuses it
        await uploads.store()
        return uploads

    async def _save(self, request: Request) -> Saved:
        message, fences = self._signed(request.message)
        if message is not request.message:
            request = replace(request, message=message)
        return Saved.of(await self._checkout.commit(request, fences), bool(request.prefixes))


class AsyncWriteHandle(Handle):
    """Makes one call, of which `settle` tells the outcome however it was interrupted."""

    put = tracked(AsyncWrites.put)
    put_file = tracked(AsyncWrites.put_file)
    delete = tracked(AsyncWrites.delete)
    delete_prefix = tracked(AsyncWrites.delete_prefix)
    patch = tracked(AsyncWrites.patch)
    add = tracked(AsyncWrites.add)
    commit = tracked(AsyncWrites.commit)
    transact = tracked(AsyncWrites.transact)


def _expect(key: str, version: int | None, if_absent: bool = False) -> dict[str, int] | None:
    if if_absent and version is not None:
        raise InvalidInput("Give `if_version` or `if_absent`, not both.")
    encode_key(key)  # refuse a bad key before it is used in a dict
    return {key: 0} if if_absent else None if version is None else {key: version}
