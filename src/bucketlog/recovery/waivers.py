"""What the user lets a recovery do without proof. Each waiver covers only what it names."""

import shlex
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager

from msgspec import Struct

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.errors import Conflict, Unavailable
from bucketlog.snapshots.reports import Recovery

NOTHING_RECOVERED = "Nothing was recovered. "


class Waivers(Struct, frozen=True):
    force: bool = False  # the earlier places are neither checked nor closed
    discard: bool = False  # any commits that cannot be kept
    without: Sequence[str] = ()  # objects, places and endpoints that need not answer
    plan: Recovery | None = None  # a dry run's report, whose effects are agreed to, and no others
    set_aside: bool = False  # the local copy, for a later snapshot that is not proven to descend from it
    is_failover: bool = False  # with `force`: the earlier places are the store's to retire, and not an original's

    def gives_up(self, place_or_endpoint: str) -> bool:
        return place_or_endpoint in [each.rstrip("/") for each in self.without]

    def covers(self, name: str) -> bool:
        """An object, given as a URL."""
        return any(name == each or (each.endswith("/") and name.startswith(each)) for each in self.without)

    def do_without(self, client: BucketClient, key: str, error: Unavailable) -> None:
        """Raises unless that object was named. A server may never give one that has rotted."""
        self.do_without_all(client, {key: error})

    @contextmanager
    def needing(self, client: BucketClient, key: str) -> Iterator[None]:
        """Wraps requests for that object. If it does not answer and was named, the rest of the block is skipped."""
        try:
            yield
        except Unavailable as error:
            self.do_without(client, key, error)

    def do_without_all(self, client: BucketClient, errors: Mapping[str, Unavailable]) -> None:
        named = {f"{client.bucket.url}/{key}": error for key, error in errors.items()}
        if needed := [name for name in named if not self.covers(name)]:
            raise unread(needed, named[needed[0]]) from named[needed[0]]
        for name, error in named.items():
            logger.warning("The recovery does without %s. %s.", name, error.problem)

    def require_planned(self, effects: Iterable[str]) -> None:
        if self.plan and not set(effects) <= set(self.plan.effects):
            raise Conflict(
                "The bucket has changed, so the recovery would discard, close or delete more than it had shown. "
                "Nothing was recovered. Stop any writers, and run it again."
            )


class Unread(Unavailable):
    """Its advice names what the recovery would have to do without."""


def unread(names: Iterable[str], error: Unavailable) -> Unread:
    advice = f"Try again. If that is lost for good, add {options_for(names)}."
    return Unread(NOTHING_RECOVERED + error.problem, advice=advice)


def options_for(names: Iterable[str]) -> str:
    return f"`{shlex.join(word for name in names for word in ('--without', name))}`"
