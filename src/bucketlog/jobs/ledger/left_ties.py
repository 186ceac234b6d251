"""Undoing the ties that a job's end left behind, for a caller who cannot count on a runner's chore to do it."""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from msgspec.structs import replace

from bucketlog.checkout import Checkout, internal_writes
from bucketlog.checkout.long_reads import read_off_the_loop
from bucketlog.errors import Conflict, Error
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.holds import HoldsEdit, ties_of
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import prefix_end


def jobs_changed_by(request: Request) -> Iterator[str]:
    return (key.removeprefix(keys.JOB).decode() for key in request.writes.keys if key.startswith(keys.JOB))


async def undo_left_ties(checkout: Checkout, ids: Iterable[str] | None = None) -> None:
    """Of those jobs or of all, and on down their pipelines, in as many commits as that takes.

    It stops quietly at a failure. The chore then does the rest, and until it has, those jobs cannot be retried.
    """
    suspects = None if ids is None else list(ids)

    def undoing(view: LocalView) -> tuple[Request, list[str]]:
        tied = list(dict.fromkeys(_with_dependents(view, suspects)))
        ledger.fetch_together(view, tied)
        edit = HoldsEdit(view, checkout.clock.latest())
        for id in tied:
            edit.follow_up(id)
        return replace(edit.request(), message="release held jobs"), tied

    with suppress(Error):
        fences, left_s = ambient_fences(checkout), checkout.env.patience(checkout.timeout_s)
        while left_s():
            request, tied = await read_off_the_loop(checkout, undoing, None)
            if not request.writes.keys:
                return
            suspects = [*tied, *jobs_changed_by(request)]
            with suppress(Conflict), internal_writes():
                await checkout.commit(request, fences)
                left_s = checkout.env.patience(checkout.timeout_s)


def _with_dependents(view: LocalView, ids: list[str] | None) -> Iterator[str]:
    if ids is not None:
        return (id for id in ids if any(map(keys.waiting_id, ties_of(view, id))))
    ties = (key for key, _, _ in view.scan(keys.TIES, prefix_end(keys.TIES)) if keys.waiting_id(key))
    return (key[len(keys.TIES) : key.index(0)].decode() for key in ties)
