"""Each name's queue, which the store holds. It is that of every job of the name that was submitted without one."""

from collections.abc import Collection, Iterable
from typing import Final

from bucketlog.jobs.ledger import keys, ledger
from bucketlog.jobs.ledger.ledger import Capabilities
from bucketlog.jobs.model import DEFAULT_QUEUE
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Entry, State

# Among the marks, which every runner follows, under a byte that no name starts with.
ROUTES: Final = keys.MARK + b"\x02"


def route_key(name: str) -> bytes:
    return ROUTES + name.encode()


def decode(route: Entry | None) -> str | None:
    return route and ledger.decode(route[0], str)


def queue_of(state: State, name: str, runners: Iterable[Capabilities] = ()) -> str | None:
    """Format 1 held no routes, so until a name has one, the first of `runners` to speak for it decides."""
    named = (each.jobs[name] for each in runners if name in each.jobs and speaks_for(each.jobs[name], each.queues))
    return decode(state.get(route_key(name))) or next(named, None)


def speaks_for(queue: str, served: Collection[str]) -> bool:
    """A definition that names no queue says nothing, unless its runner would take the jobs."""
    return queue != DEFAULT_QUEUE or queue in served


def setting(state: State, name: str, queue: str | None) -> Request | None:
    return setting_label(state, route_key(name), queue)


def setting_label(state: State, key: bytes, label: str | None) -> Request | None:
    if decode(stored := state.get(key)) == label:
        return None
    value = None if label is None else ledger.encode(label)
    return Request(ledger.writes_of({key: value}), expect=[(key, stored[1] if stored else 0)])
