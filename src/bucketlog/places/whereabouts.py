"""What a checkout remembers of where its store lives. Once `head` is lost, nothing else tells the store from a copy."""

import os
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, json
from msgspec.structs import replace

from bucketlog.bucket.client import BucketClient, BucketHandle
from bucketlog.local.disk import replace_file
from bucketlog.protocol.places import Home

_NOTE = "home"


class Whereabouts(Struct, frozen=True):
    """The place at which a checkout last examined `head`."""

    url: str
    endpoint: str
    is_home: bool  # earlier releases judged this by a date that a clone shares, so only `home` can approve a write
    home: Home | None = None  # as `head` named it
    came_from: str | None = None  # the last listed endpoint that it used, unless that is this one
    aliases: dict[str, str] = {}  # each endpoint that it has shown to be another name for a listed one, with that one

    def listed_name(self, home: Home, endpoint: str) -> str | None:
        """The endpoint, or the one that it is an alias of, if the home lists that."""
        return _first_listed(home, endpoint, self.aliases.get(endpoint))

    def home_for(self, bucket: BucketHandle) -> Home | None:
        if self.home and self.url != bucket.url:  # it has followed the store here since
            return replace(self.home, url=bucket.url, is_backup=False)
        return Home(self.url, self.endpoint, 0) if self.is_home and self.home is None else self.home

    def last_listed(self, home: Home) -> str | None:
        """The one of the home's endpoints that it used last."""
        return _first_listed(home, self.endpoint, self.came_from)


def _first_listed(home: Home, *endpoints: str | None) -> str | None:
    return next((name for name in endpoints if name is not None and home.lists(name)), None)


_NOTHING_KNOWN = Whereabouts("", "", is_home=False)


def listed_name(bucket: BucketHandle, home: Home, folder: Path | None) -> str | None:
    """The name under which the home lists the bucket's server, by what that checkout has been shown."""
    known = (folder and not home.lists(bucket.endpoint) and recall_whereabouts(folder)) or _NOTHING_KNOWN
    return known.listed_name(home, bucket.endpoint)


def is_at(bucket: BucketHandle, home: Home, folder: Path | None) -> bool:
    return home.is_live_at(bucket.url) and listed_name(bucket, home, folder) is not None


def original_of(bucket: BucketHandle, home: Home | None, folder: Path | None) -> Home | None:
    """The home that a place's `head` names, unless that checkout knows the place to be it."""
    return home if home and not is_at(bucket, home, folder) else None


def is_own_server(bucket: BucketHandle, folder: Path) -> bool:
    """Whether the checkout's log comes from there. One that has only ever followed a copy has the copy's."""
    if (known := recall_whereabouts(folder)) is None or (home := known.home_for(bucket)) is None:
        return True
    if known.listed_name(home, bucket.endpoint) is not None:
        return True
    return known.endpoint == bucket.endpoint and known.last_listed(home) is None


def note_whereabouts(client: BucketClient, folder: Path, home: Home | None, alias_of: str | None = None) -> Whereabouts:
    """Remember the home that `head` names at the client's place."""
    bucket, known = client.bucket, recall_whereabouts(folder)
    aliases = (known.aliases if known else {}) | ({} if alias_of is None else {bucket.endpoint: alias_of})
    came_from = known.last_listed(home) if known and home and not home.lists(bucket.endpoint) else None
    is_home = home is None or (alias_of is not None or is_at(bucket, home, folder))
    found = Whereabouts(bucket.url, bucket.endpoint, is_home, home, came_from, aliases)
    if found != known:
        _store(client, folder, found)
    return found


def forget_alias(client: BucketClient, folder: Path) -> None:
    if (known := recall_whereabouts(folder)) and (own := client.bucket.endpoint) in known.aliases:
        others = {alias: name for alias, name in known.aliases.items() if alias != own}
        _store(client, folder, replace(known, aliases=others, is_home=known.is_home and known.endpoint != own))


def _store(client: BucketClient, folder: Path, found: Whereabouts) -> None:
    with suppress(OSError):
        replace_file(folder / _NOTE, json.encode(found), str(client.env.process_id()))


def recall_whereabouts(folder: Path) -> Whereabouts | None:
    with suppress(OSError, ValueError):
        if (note := (folder / _NOTE).read_bytes()).startswith(b"s3://"):  # as earlier releases wrote it
            url, _, endpoint = os.fsdecode(note).partition(" ")
            return Whereabouts(url, endpoint, is_home=True)
        return json.decode(note, type=Whereabouts)
    return None
