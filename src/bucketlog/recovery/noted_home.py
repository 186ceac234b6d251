"""A copy among the records of the store's home, made when its endpoints change: followers seldom read the index."""

from collections.abc import Sequence

from msgspec import json
from msgspec.structs import asdict

from bucketlog.checkout import Checkout
from bucketlog.places.departures import earlier_endpoints
from bucketlog.places.whereabouts import recall_whereabouts
from bucketlog.protocol.head import Head
from bucketlog.protocol.places import HOME_KEY, Home
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import State, Writes, version_of


class _NotedHome(Home, frozen=True):
    removed: Sequence[str] = ()  # the names that its server has had.

    def shares_a_name(self, home: Home) -> bool:
        return any(map(home.lists, [*self.endpoints, *self.removed]))


def _noted_in(state: State) -> _NotedHome | None:
    return json.decode(entry[0], type=_NotedHome) if (entry := state.get(HOME_KEY)) else None


def noting(state: State, before: Home, home: Home) -> Writes:
    earlier = noted.removed if (noted := _noted_in(state)) and noted.shares_a_name(before) else []
    removed = [name for name in dict.fromkeys([*earlier, *before.endpoints]) if not home.lists(name)]
    return Writes([HOME_KEY], [json.encode(_NotedHome(**asdict(home), removed=removed))])


def mending(state: State, head: Head) -> Request | None:
    """Release 0.3.0 noted no removed names. A move on the same server has recorded those that it had then."""
    if not ((home := head.index.home) and (noted := _noted_in(state)) and noted.id == home.id):
        return None
    earlier = earlier_endpoints(state, home.url, head.position.round)
    if all(home.lists(name) or name in noted.removed for name in earlier):
        return None
    writes = noting(state, home.listing([*home.endpoints, *earlier]), home)
    return Request(writes, [(HOME_KEY, version_of(state, HOME_KEY))], message="note the server's earlier names")


def remembered_home(checkout: Checkout) -> Home | None:
    """What stands in for the home that a lost `head` named."""
    known, noted = recall_whereabouts(checkout.folder), _noted_in(checkout.local.view())
    home = known and known.home_for(checkout.bucket)
    # On one server, a later home has a lower id. The checkout may not have followed a move to the noted one.
    if home and noted and (noted.id == home.id or (noted.id < home.id and noted.shares_a_name(home))):
        return home.listing(noted.endpoints)
    return home or None
