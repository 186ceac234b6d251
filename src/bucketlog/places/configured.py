"""The store that a workspace names for a bare `join`.

The file comes with a clone and changes with a branch. So it can name no server, and cannot move a checkout.
"""

import os
from contextlib import aclosing
from pathlib import Path

import msgspec

from bucketlog.bucket.client import BucketClient, logger
from bucketlog.bucket.settings import parse_location, require_general_purpose
from bucketlog.config_file import read_tables
from bucketlog.errors import Error, InvalidInput, JoinRefused
from bucketlog.places.finding import Search

URL_VARIABLE = "BUCKETLOG_URL"


class StoreTable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    url: str | None = None
    on_demand: bool = False
    keep: tuple[str, ...] = ()


def read_store_table(path: Path) -> StoreTable:
    try:
        table = msgspec.convert(read_tables(path, "store") if os.path.lexists(path) else {}, StoreTable)
    except msgspec.ValidationError as error:
        raise InvalidInput(
            f'{path}, [store]: {str(error)[:200]}. It takes only `url = "s3://bucket/prefix"`, `on_demand = true` and '
            '`keep = ["PREFIX"]`. The server and the credentials come from your own AWS settings.'
        ) from None
    if table.keep and not table.on_demand:
        raise InvalidInput(f"{path}, [store]: A full checkout keeps every prefix. Add `on_demand = true`.")
    return table if table.url is None else msgspec.structs.replace(table, url=_checked(table.url, f"{path}, [store]"))


def configured_url(table: StoreTable, path: Path) -> tuple[str, str] | None:
    """With the name of its source."""
    if url := os.environ.get(URL_VARIABLE):
        return _checked(url, URL_VARIABLE), URL_VARIABLE
    return (table.url, str(path)) if table.url else None


def _checked(url: str, source: str) -> str:
    try:
        require_general_purpose(url)
    except InvalidInput as error:
        raise InvalidInput(f"{source}: {error}") from None
    return parse_location(url).url


def warn_of_another_url(path: Path | None, own_url: str) -> None:
    if path and (named := configured_url(read_store_table(path), path)) and named[0] != own_url:
        logger.warning("%s names %s, but this checkout uses %s.", named[1], named[0], own_url)


async def require_one_place(search: Search, own_url: str, source: str, options: str) -> None:
    """Refuses unless forwarding addresses lead from both URLs to one place. A store's id would match its copies too."""
    named, url, reason = search.client, search.url, ""
    try:
        await search.found()
        if named.bucket.url == own_url:
            return
        own = BucketClient(named.bucket.at(own_url), named.env, named.patience_s)
        async with aclosing(own), aclosing(Search(own)) as own_search:
            await own_search.found()
            if own.bucket.url == named.bucket.url:
                return
    except Error as error:
        reason = f" It could not tell whether the store has moved: {error.problem.rstrip('.')}."
    raise JoinRefused(
        f"{source} names {url}, but this checkout uses {own_url}, so nothing was changed.{reason} To stay, correct "
        f"{source}. To switch, run `bucketlog join {url}{options}`, with --set-aside if that is another store."
    )
