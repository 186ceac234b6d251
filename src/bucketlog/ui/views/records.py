"""Records: those under a prefix, and one key's history."""

from difflib import unified_diff
from itertools import zip_longest
from typing import Any, Final

import msgspec
from xxhash import xxh3_64_hexdigest

from bucketlog.history.events import Commit
from bucketlog.protocol.json_text import encode_decoded
from bucketlog.queries.conditions import parse_condition
from bucketlog.ui.look import Context, Look

_PAGE, _NAMES, _VERSIONS = 50, 1000, 20
_MOST_LINES: Final = 1000  # of a value: comparing more can take minutes


async def records(look: Look) -> Context:
    prefix, start = look.text("prefix"), look.text("start") or None
    where = [parse_condition(each.strip()) for each in look.text("where").split("&&") if each.strip()] or None
    sort = [field.strip() for field in look.text("sort").split(",") if field.strip()] or None
    view = look.db._view_of(await look.view())
    names = await look.offload(lambda: view.ls(prefix, limit=_NAMES))
    scan = await look.offload(lambda: view.scan(prefix, start=start, limit=_PAGE + 1, where=where, sort=sort))
    found = [record async for record in scan]
    return {
        "folders": [name for name in names if name.endswith("/") and name != prefix],
        "has_more_names": len(names) == _NAMES,
        "records": found[:_PAGE],
        "next": found[_PAGE].key if found[_PAGE:] else None,
    }


async def record(look: Look) -> Context:
    key, view = look.text("key"), look.db._view_of(await look.view())
    found = await look.offload(lambda: view.get(key))

    async def history() -> list[tuple[Commit, list[str]]]:
        commits = [it for it in await look.db.log(key=key, limit=_VERSIONS + 1) if it.commit <= look.commit]
        pairs = list(zip_longest(commits, commits[1:]))[:_VERSIONS]
        return await look.offload(lambda: [(new, _change(old, new)) for new, old in pairs])

    return {"record": found, "lines": lines_of(found.value), "history": await look.from_bucket(history)}


def _change(old: Commit | None, new: Commit) -> list[str]:
    """Where the value before it is not known, as after a rewind, the new one is shown whole."""
    if not new.changes:
        return []
    after = [] if new.changes[0].deleted else lines_of(new.changes[0].value)
    if not (old and old.changes):
        return [f" {line.removesuffix(',')}" for line in after]
    return differences([] if old.changes[0].deleted else lines_of(old.changes[0].value), after)


def differences(before: list[str], after: list[str]) -> list[str]:
    """Without commas, or a field that is added would seem to change the one before it."""
    before, after = ([line.removesuffix(",") for line in lines] for lines in (before, after))
    return list(unified_diff(before, after, lineterm=""))[3:]


def lines_of(value: Any) -> list[str]:
    """A long value ends with its size and a hash, so that two which differ only past the cut still differ."""
    text = encode_decoded(value)
    lines = msgspec.json.format(text).decode().split("\n")
    shown = [line[:_MOST_LINES] for line in lines[:_MOST_LINES]]
    return shown if shown == lines else [*shown, f"… cut short: {len(text):,} bytes, hash {xxh3_64_hexdigest(text)}"]
