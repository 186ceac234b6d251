"""Each name's `on_failure`, which the store holds, and the job that it submits. No I/O.

A hook goes in the commit that stores its job as failed or lost. That commit expects the job's claim, so it lands once.
A lost job with a hook is written off, or its runner could come back and end it a second time.
"""

from collections.abc import Iterable
from typing import Final

from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from bucketlog.errors import InvalidInput
from bucketlog.jobs.ledger import keys, ledger, routes
from bucketlog.jobs.ledger.holds import MOST_FURTHER_BYTES, HoldsEdit
from bucketlog.jobs.ledger.ledger import JobEntry, JobRecord
from bucketlog.jobs.ledger.states import Move
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import decode_value
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import State

HOOKS: Final = keys.MARK + b"\x03"  # + name, as routes are


def hook_key(name: str) -> bytes:
    return HOOKS + name.encode()


def hook_of(state: State, name: str) -> str | None:
    return routes.decode(state.get(hook_key(name)))


def submit_hook(edit: HoldsEdit, entry: JobEntry, ended: JobRecord) -> bool:
    """If one is due, now that the same commit makes the job `ended`."""
    if ended.state not in ("failed", "lost") or ended.is_hook:
        return False
    if (name := routes.decode(edit.read(hook_key(ended.name)))) is None:
        return False
    last = ended.attempts[-1]
    about = {"id": entry.id, "name": ended.name, "args": decode_value(ended.args), "state": ended.state}
    about |= {"error": last.error, "submitter": ended.submitted_by}
    try:
        args = ledger.encode_args(about)
    except InvalidInput:  # the job's own were near a limit
        args = ledger.encode_args(about | {"args": None, "args_left_out": True})
    id = f"{name}-{xxh3_64_hexdigest(ledger.encode((entry.id, entry.version, ended.submitted_at)))}"
    hook = JobRecord(name, last.ended_at or last.started_at, args, submitted_by=ended.submitted_by, is_hook=True)
    edit.add(id, hook, 0)
    return True


def ending(view: LocalView, ends: Iterable[tuple[JobEntry, JobRecord, str]], now: float) -> Request:
    """As many of those transitions as fit one commit, with their hooks. The chore undoes their ties."""
    edit, requests, size = HoldsEdit(view, now), [], 0
    for entry, stored, message in ends:
        final = stored.moved(Move.RELY, now) if submit_hook(edit, entry, stored) else stored
        requests.append(ledger.transition(entry, final, message))
        if (size := size + 2 * requests[-1].writes.size()) >= MOST_FURTHER_BYTES:
            break
    return ledger.joined(*requests, edit.request())


def taking_back(view: LocalView, entries: Iterable[JobEntry | None], now: float) -> Request:
    """Settles claims whose grants have closed, or close with this commit."""
    claimed = (replace(entry, grant=None) for entry in entries if entry and entry.claim)
    return ending(view, ((it, it.settled(now), f"job {it.id}: its lease ended") for it in claimed), now)
