"""Puts a name's limit in the store, where every submitter and runner follows it."""

from functools import partial
from itertools import islice
from typing import Final

from msgspec.structs import replace

from bucketlog.checkout import Checkout
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.holds import HoldsEdit, Limit, leave_to_run, limit_of
from bucketlog.local.view import LocalView
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import prefix_end, version_of

_BATCH_JOBS: Final = 2000


async def enforce(checkout: Checkout, name: str) -> None:
    """Recall the name's waiting jobs that may not start after all: its limit changed, or a dependency was retried."""
    while await checkout.update(partial(enforcing, name, checkout.clock.latest())):
        pass


def setting(name: str, limit: Limit | None, view: LocalView) -> Request | None:
    """No job starts over the limit from this commit on, whether or not `enforce` follows."""
    if limit_of(view, name) == limit:
        return None
    key, stored = keys.limit_key(name), ledger.encode(limit and replace(limit, is_new=True))
    return Request(ledger.writes_of({key: stored}), [(key, version_of(view, key))], message=f"set the limit of {name}")


def enforcing(name: str, now: float, view: LocalView) -> Request | None:
    start, edit = keys.WAITING + name.encode() + b"\x01", HoldsEdit(view, now)
    waiting = sorted(view.scan(start, prefix_end(start)), key=lambda row: (row[2], len(row[1]), row[1]))
    if waiting and not edit.count_running(name):
        ledger.fetch_together(view, ids := [keys.waiting_id(key) for key, _, _ in waiting])
        for id in islice((id for id in ids if leave_to_run(view, id) is None), _BATCH_JOBS):
            edit.recall(id)
    request = edit.request()
    return replace(request, message=f"hold back jobs of {name}") if request.writes.keys else None
