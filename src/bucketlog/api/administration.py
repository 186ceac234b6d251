"""What operators do to a store as a whole: upkeep, settings, rewinds, copies and upgrades."""

from __future__ import annotations

import math
import os
from collections.abc import Callable, Sequence
from contextlib import aclosing
from pathlib import Path
from typing import TYPE_CHECKING, cast

from msgspec.structs import replace

from bucketlog.api.bare_checkout import keep_up_if_overdue
from bucketlog.api.leases import wait_s
from bucketlog.api.ordering import ordered, ordered_as
from bucketlog.api.results import (
    LeaseInfo,
    Saved,
    Upgrade,
)
from bucketlog.api.writes import AsyncWrites
from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.settings import require_general_purpose
from bucketlog.checkout import Checkout, Holds
from bucketlog.errors import Error, InvalidInput, Unfinished
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import (
    is_number,
    require_commit_number,
    require_message,
)
from bucketlog.protocol.encoding import FORMAT_VERSION
from bucketlog.protocol.frames import Decision
from bucketlog.protocol.polling import Polling
from bucketlog.protocol.proposals import Request
from bucketlog.snapshots.reports import Backup, Collection, Move, Retirement, Snapshot, Verification
from bucketlog.tasks import Progress

if TYPE_CHECKING:
    from bucketlog.history.archive import Archive

_MOST_POLLS_PER_S = 1_000_000


class AsyncAdministration(AsyncWrites):
    def __init__(self, checkout: Checkout, max_staleness: float | None) -> None:
        super().__init__(checkout, max_staleness)
        self._archive: Archive | None = None

    def _forget_past(self) -> None:
        if self._archive:
            self._archive.forget()

    async def snapshot(self, *, full: bool = False, progress: Progress | None = None) -> Snapshot:
        """Publish the current records, so that joins start from them. `full` uploads a whole new base."""
        from bucketlog.maintenance.snapshots import take_snapshot

        return await take_snapshot(self._checkout, full=full, progress=progress, fences=ambient_fences(self._checkout))

    @ordered_as(Holds.NOT)
    async def gc(
        self,
        *,
        dry_run: bool = False,
        keep_history: float | None = None,
        remember: bool = False,
        by_dates: bool = False,
    ) -> Collection:
        """Delete what the log no longer needs, and the records that are past their `keep`.

        It keeps `keep_history` seconds of history, or the store's own setting, which is 14 days unless an earlier
        call gave `remember=True`. History begins at a base, so more may be kept. A commit records who
        dropped history or changed the setting.

        Except at Amazon, an age must also have been counted by machines that stayed up. With `by_dates` it need not,
        and ended jobs are pruned too, so give it only if you know that this machine's date or the bucket's is right.
        """
        from bucketlog.maintenance.collection import collect

        if keep_history is None:
            if remember:
                raise InvalidInput("`remember` needs a `keep_history` to remember.")
        elif not is_number(keep_history) or not 0 <= keep_history < math.inf:
            raise InvalidInput(f"`keep_history` must be a number of seconds, 0 or more, not {keep_history!r}.")
        self._forget_past()
        if remember and not dry_run:
            await self._checkout.settle_abandoned_writes()
        collection = await collect(
            self._checkout,
            dry_run=dry_run,
            history_s=keep_history,
            remember=remember,
            is_asked_for=True,
            by_dates=by_dates,
            fences=ambient_fences(self._checkout),
        )
        if by_dates:
            collection = replace(collection, pruned=await _prune_by_dates(self._checkout, dry_run))
        if keep_history == 0 and not dry_run:
            await _erase_pruned_output(self._checkout, collection.oldest_commit)
        return collection

    @ordered
    async def set_poll_budget(self, polls_per_s: float | None) -> Saved:
        """Commit how many polls a second all the store's machines may send together. None goes back to the default."""
        from bucketlog.maintenance.census import MARKERS, counted

        if polls_per_s is not None and not (is_number(polls_per_s) and 1 <= polls_per_s <= _MOST_POLLS_PER_S):
            raise InvalidInput(
                f"The budget must be from 1 to {_MOST_POLLS_PER_S:,} polls a second, not {polls_per_s!r}."
            )
        budget = polls_per_s and float(polls_per_s)
        message = f"Set the poll budget to {f'{budget:,g} a second' if budget else 'the default'}"

        client = self._checkout.client
        markers = [entry.key for entry in await client.listing(MARKERS)]  # so that the new budget bites at once

        def plan(view: LocalView) -> Request:
            polling = counted(Polling(budget), markers, client.time(), client.env.tuning)
            return polling.replacing(view, message)

        return Saved.of(cast(Decision, await self._checkout.update(plan, ambient_fences(self._checkout))))

    @ordered
    async def freeze(self, prefix: str = "", *, author: str | None = None, message: str = "") -> Saved:
        """Refuse every later write to the records under the prefix, or only an `author`'s, until `unfreeze`.

        An author is named by the whole name, user or host. Leases and jobs go on, but jobs' results wait.
        """
        from bucketlog.maintenance.freezes import freeze

        return Saved.of(await freeze(self._checkout, prefix, author, message, ambient_fences(self._checkout)))

    @ordered
    async def unfreeze(self, prefix: str = "", *, author: str | None = None, message: str = "") -> Saved | None:
        """End the freeze that has just this prefix and author. None if there is none."""
        from bucketlog.maintenance.freezes import unfreeze

        decision = await unfreeze(self._checkout, prefix, author, message, ambient_fences(self._checkout))
        return Saved.of(decision) if decision else None

    @ordered
    async def set_mirror(self, url: str, *, copies: int = 1) -> Saved:
        """Commit that every checkout is to poll a copy of the newest commits in that directory bucket of S3 Express.

        With more `copies`, the machines spread their polls over as many objects.
        """
        from bucketlog.maintenance.mirror import set_mirror

        if not isinstance(url, str):
            raise InvalidInput("`url` must be text.")
        return Saved.of(await set_mirror(self._checkout, url, copies, ambient_fences(self._checkout)))

    @ordered
    async def remove_mirror(self, *, force: bool = False) -> Saved:
        """Commit that the store has no mirror, and empty it.

        One that cannot be reached is left for the next erasure to empty, or with `force`, is forgotten.
        """
        from bucketlog.maintenance.mirror import remove_mirror

        return Saved.of(await remove_mirror(self._checkout, force, ambient_fences(self._checkout)))

    async def verify(self, *, bucket: bool = False, progress: Progress | None = None) -> Verification:
        """Check every byte of the local copy, repairing it if need be; or of the bucket, raising `Corrupt`."""
        from bucketlog.jobs.output.verification import inspect_outputs
        from bucketlog.snapshots.verification import verify_bucket, verify_checkout

        checkout = self._checkout
        return await (verify_bucket(checkout, progress, inspect_outputs) if bucket else verify_checkout(checkout))

    @ordered
    async def rewind(self, to: int, *, force: bool = False, message: str = "") -> Saved:
        """Commit the records as they were at commit `to`, as a new lineage. Leases and jobs are not rewound.

        Jobs that were submitted with the undone records are cancelled. `force` passes freezes and schemas.
        """
        from bucketlog.jobs.ledger.manage import UndoneJobs
        from bucketlog.resets.rewind import rewind

        require_commit_number(to, "commit to rewind to")
        message = require_message(message)
        checkout = self._checkout
        return Saved.of(
            await rewind(
                checkout, to, message, ambient_fences(checkout), UndoneJobs(checkout.clock.latest), bool(force)
            )
        )

    async def backup(
        self,
        url: str,
        *,
        endpoint: str | None = None,
        profile: str | None = None,
        follow_erasures: bool = False,
        progress: Progress | None = None,
    ) -> Backup:
        """Copy the store, with its history and jobs, to a place that can be read but takes no write.

        Only what is new is sent, and each object is read back and checked. `endpoint` names another server for `url`,
        and `profile` the AWS profile that has its credentials.

        History that the store drops early stays there for as long as the store's setting says. While any of that is
        erased, this raises `Unfinished` once it has copied all that is new. `follow_erasures` deletes it.
        """
        from bucketlog.copies.backup import back_up

        async with client_at(self._checkout.client, url, endpoint, profile) as to:
            return await back_up(self._checkout, to, progress, follow_erasures)

    async def move(
        self,
        url: str,
        *,
        endpoint: str | None = None,
        profile: str | None = None,
        message: str = "",
        progress: Progress | None = None,
    ) -> Move:
        """Make `url` the store's only live place, and leave a forwarding address. The arguments are as in `backup`.

        Checkouts follow by themselves, unless it is on another server, when running jobs make it raise `Conflict`.
        After `Unfinished`, call it again.
        """
        from bucketlog.copies.move import move

        message = require_message(message)
        async with client_at(self._checkout.client, url, endpoint, profile) as to:
            return await move(self._checkout, to, message, ambient_fences(self._checkout), progress)

    async def retire(
        self,
        url: str,
        *,
        endpoint: str | None = None,
        profile: str | None = None,
        output: str | os.PathLike[str] | None = None,
        wait: bool = False,
        force: bool = False,
        dry_run: bool = False,
        message: str = "",
    ) -> Retirement:
        """Close the home that a failover left open, and write the commits that only it holds to the file `output`.

        `endpoint` and `profile` are as in `backup`. With `wait` it keeps trying through an outage. With `force`, a
        place that does not answer, or holds no live store, is forgotten. After `Unfinished`, call it again.
        """
        from bucketlog.copies.retirement import retire

        if not isinstance(output, str | os.PathLike | None) or output == "":
            raise InvalidInput("`output` must be the name of a file.")
        if not isinstance(wait, bool) or (wait and force):
            raise InvalidInput("`wait` is True or False. It keeps trying, so it does not go with `force`.")
        checkout, message, path = self._checkout, require_message(message), Path(output).absolute() if output else None
        async with client_at(checkout.client, url, endpoint, profile) as old:
            fences = ambient_fences(checkout)
            return await retire(
                checkout, old, path, dry_run=dry_run, force=force, waits=wait, message=message, fences=fences
            )

    async def endpoints(self, *, add: Sequence[str] = (), remove: Sequence[str] = (), force: bool = False) -> list[str]:
        """The endpoints at which the store takes writes, after one commit of any changes. "AWS" is Amazon S3.

        Each that is added must be shown to be the same server, unless it cannot be tested and `force` is given.
        """
        from bucketlog.copies.endpoints import change_endpoints

        return await change_endpoints(self._checkout, add, remove, force, ambient_fences(self._checkout))

    async def upgrade(
        self,
        *,
        dry_run: bool = False,
        force: bool = False,
        same_server: bool = False,
        wait: float | None = None,
        on_wait: Callable[[list[LeaseInfo]], object] | None = None,
    ) -> Upgrade:
        """Take the store to this release's format, after which older releases stop. It is safe to repeat.

        It waits until no lease is held and no job is running, and calls `on_wait` with the holders at each look.
        After `wait` seconds it raises `LeaseHeld`. With `force` it does not wait, and they lose their leases.
        With `same_server` the caller answers for an unlisted endpoint being the store's server, and not a clone.
        """
        from bucketlog.jobs.schedules.schedules import unapplied_names
        from bucketlog.maintenance.upgrade import Upgrader

        upgrader, limit_s, tell = Upgrader(self._checkout, same_server), wait_s(wait), on_wait or len
        at = (head := await upgrader.look()).position
        lacked = not head.index.waits_for_spares
        if not dry_run:
            at = await upgrader.run(head, force, limit_s, lambda holders: tell(list(map(LeaseInfo.of, holders))))
        holders, stopped = list(map(LeaseInfo.of, upgrader.holders)), await self._checkout.read(unapplied_names, None)
        return Upgrade(self._checkout.url, head.format, FORMAT_VERSION, at.commit, holders, stopped, dry_run, lacked)

    async def keep_up(self, *, only_if_overdue: bool = False) -> list[str]:
        """Do the merging, snapshot, collection and expiry that are due, and name those that were done.

        A database that follows the log does this unasked. `only_if_overdue` is for a short-lived writer that may be
        the store's only user: it nearly always makes no request, takes a few seconds at most, and only logs a failure.
        """
        if only_if_overdue:
            return await keep_up_if_overdue(self._checkout)
        from bucketlog.maintenance.maintainer import keep_up_once

        return await keep_up_once(self._checkout, only_overdue=False, fences=ambient_fences(self._checkout))


async def _erase_pruned_output(checkout: Checkout, oldest_commit: int) -> None:
    """A recovery that leaves commits out keeps the output of jobs that the ledger lacks."""
    from bucketlog.jobs.output.output import delete_shared_of_pruned

    try:
        await delete_shared_of_pruned(checkout)
    except Error as error:
        raise Unfinished(
            f"The collection dropped the history before commit {oldest_commit}, and then failed to delete the output "
            f"of deleted jobs. {error.problem}. Run it again to finish."
        ) from error


async def _prune_by_dates(checkout: Checkout, dry_run: bool) -> int:
    from bucketlog.jobs.ledger import keys, pruning
    from bucketlog.jobs.output.output import delete_shared_of_pruned

    expired, lineage = await pruning.prunable(checkout, by_dates=True)
    if expired and not dry_run:
        await pruning.prune(checkout, expired, lineage, ambient_fences(checkout))
        await delete_shared_of_pruned(checkout)
    return sum(key.startswith(keys.JOB) for key, _ in expired)


def client_at(client: BucketClient, url: str, endpoint: str | None, profile: str | None) -> aclosing[BucketClient]:
    for name, text in {"url": url, "endpoint": endpoint, "profile": profile}.items():
        if not (isinstance(text, str) and text) and (text is not None or name == "url"):
            raise InvalidInput(f"`{name}` must be text that is not empty.")
    require_general_purpose(url)
    return aclosing(client.at(url, endpoint, profile))
