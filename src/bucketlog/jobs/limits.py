"""Puts a definition's limit in the store, where every submitter and runner follows it."""

from collections.abc import Mapping
from functools import partial
from itertools import islice
from typing import Final

from msgspec.structs import replace

from bucketlog.checkout import Checkout, LocalView
from bucketlog.jobs import keys, ledger
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.holds import HoldsEdit, Limit, limit_of
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import prefix_end

_BATCH_JOBS: Final = 2000


async def publish(checkout: Checkout, definitions: Mapping[str, JobDefinition]) -> None:
    """A definition that says nothing leaves the store's limit alone, so a checkout on an old branch cannot lift it."""
    for name, job in definitions.items():
        if job.limit is not None:
            limit = None if job.limit == "none" else Limit(job.limit, job.limit_by, job.priority)
            setting = partial(_setting, name, limit, checkout.client.clock.latest())
            if await checkout.update(setting, max_staleness_s=checkout.timeout_s):
                await _enforce(checkout, name)


async def restore(checkout: Checkout, name: str, definition: JobDefinition) -> None:
    """For a waiting job with no permit: 0.1.0 submitted it, or a recovery lost the limit."""
    if not await checkout.read(lambda view: view.get(keys.limit_key(name)), 0):
        await publish(checkout, {name: definition})
    await _enforce(checkout, name)


async def _enforce(checkout: Checkout, name: str) -> None:
    while await checkout.update(partial(_enforcing, name, checkout.client.clock.latest())):
        pass


def _setting(name: str, limit: Limit | None, now: float, view: LocalView) -> Request | None:
    """Jobs that are running count from the same commit on."""
    if limit_of(view, name) == limit:
        return None
    edit = HoldsEdit(view, now)
    edit.set_limit(name, limit)
    claimed = (
        key.removeprefix(keys.RUNNING).decode() for key, _, _ in view.scan(keys.RUNNING, prefix_end(keys.RUNNING))
    )
    for entry in (ledger.load(view, id) for id in claimed):
        if entry and entry.stored.name == name:
            edit.enforce_limit(entry.id)
    return replace(edit.request(admits=False), message=f"set the limit of {name}")


def _enforcing(name: str, now: float, view: LocalView) -> Request | None:
    if (limit := limit_of(view, name)) is None:
        return None

    def lacks_permit(id: str) -> bool:
        permit, entry = view.get(keys.permit_key(id)), ledger.load(view, id)
        return entry is not None and (permit is None or ledger.decode(permit[0], str) != limit.gate(entry.stored))

    start, edit = keys.WAITING + name.encode() + b"\x01", HoldsEdit(view, now)
    waiting = sorted(view.scan(start, prefix_end(start)), key=lambda row: (row[2], len(row[1]), row[1]))
    for sequence, id in enumerate(
        islice(filter(lacks_permit, (keys.waiting_id(row[0]) for row in waiting)), _BATCH_JOBS)
    ):
        edit.enforce_limit(id, sequence)
    request = edit.request()
    return replace(request, message=f"apply the limit of {name}") if request.writes.keys else None
