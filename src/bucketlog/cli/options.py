"""How a handler declares its options, the kinds of value they take, and the options that commands share."""

from __future__ import annotations

import math
from argparse import ArgumentTypeError
from collections.abc import Awaitable, Callable, Sequence
from datetime import datetime, timedelta
from typing import TYPE_CHECKING, Any, NamedTuple

from bucketlog.cli.session import Session
from bucketlog.errors import InvalidInput
from bucketlog.snapshots.reports import SECONDS_IN

if TYPE_CHECKING:
    from bucketlog.api.database import AsyncDatabase

Run = Callable[[Session], Awaitable[int | None]]  # it may return an exit code

_BYTES = {"k": 1 << 10, "m": 1 << 20, "g": 1 << 30}


class Option:
    """`spelling` is as help shows it: "KEY", "[PREFIX]", "--json" or "-m --message TEXT"."""

    def __init__(self, spelling: str, help: str, *, excludes: str = "", replaces: str = "", **settings: Any) -> None:
        words = spelling.split()
        self.flags = [word for word in words if word.startswith("-")]
        self.placeholder = "" if words[-1] in self.flags else words[-1]
        self.help = help
        self.excludes = excludes  # options that give the same word here cannot be used together
        self.replaces = replaces  # an operand that is required without this flag, and refused with it
        self.settings = settings  # for argparse


class Handler(NamedTuple):
    """A command's function and what it takes. Parsing, help and completion are all made from this."""

    run: Run
    options: tuple[Option, ...]
    example: str = ""
    runs_child: bool = False  # the words after `--` are a command to run
    is_service: bool = False  # it logs events until it is stopped


def takes(*options: Option, **traits: Any) -> Callable[[Run], Handler]:
    """Makes a function a `Handler`, whose other fields `traits` may set."""
    return lambda run: Handler(run, options, **traits)


def whole_number(text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 19):
        raise ArgumentTypeError(f"expected a whole number, 0 or more, not {text!r}")
    return int(text)


def seconds(text: str) -> float:
    return _amount(text, SECONDS_IN, "seconds, or a time such as 90s, 5m, 2h or 14d")


def positive_seconds(text: str) -> float:
    if not (amount := seconds(text)):
        raise ArgumentTypeError("expected more than 0 seconds")
    return amount


def span(text: str) -> float:
    """Where a bare number could be taken for days as easily as for seconds."""
    if (amount := _amount(text, SECONDS_IN, "a time such as 2h or 14d")) and text[-1].lower() not in SECONDS_IN:
        raise ArgumentTypeError(f"give a unit, such as {text}d for days or {text}s for seconds")
    return amount


def moment(text: str) -> datetime | timedelta:
    """A date, which is local unless it says otherwise, or how long ago."""
    try:
        return (
            timedelta(seconds=span(text))
            if text[-1:].lower() in SECONDS_IN
            else datetime.fromisoformat(text).astimezone()
        )
    except (ArgumentTypeError, ValueError, OverflowError):
        raise ArgumentTypeError(
            f"expected a time ago such as 2h, or a date such as 2027-01-31T14:00, not {text!r}"
        ) from None


def commit_or_moment(text: str) -> int | datetime | timedelta:
    try:
        return whole_number(text) if text.isdigit() else moment(text)
    except ArgumentTypeError:
        raise ArgumentTypeError(
            f"expected a commit's number, a time ago such as 2h, or a date such as 2027-01-31T14:00, not {text[:80]!r}"
        ) from None


def byte_rate(text: str) -> float:
    if not (amount := _amount(text, _BYTES, "bytes a second, such as 500000, 800K or 20M")):
        raise ArgumentTypeError("expected more than 0 bytes a second")
    return amount


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not (port.isascii() and port.isdigit() and len(port) <= 5 and int(port) < 65536):
        raise ArgumentTypeError(f"expected PORT or HOST:PORT, not {text!r}")
    return host.strip("[]") or "127.0.0.1", int(port)


def condition(text: str) -> Sequence[Any]:
    from bucketlog.queries.conditions import parse_condition

    try:
        return parse_condition(text)
    except InvalidInput as error:
        raise ArgumentTypeError(error.problem) from None


def list_member(text: str) -> tuple[str, Any]:
    from bucketlog.queries.conditions import json_or_text

    field, _, value = text.partition("=")
    if not (field and value):  # more often an unset variable than a wish
        raise ArgumentTypeError(f"""expected FIELD=VALUE, such as labels=bug, or 'labels=""', not {text!r}""")
    return field, json_or_text(value)


def field_names(text: str) -> list[str]:
    if not all(names := [name.strip() for name in text.split(",")]):
        raise ArgumentTypeError(f"expected the names of fields, such as test,ms, not {text!r}")
    return names


def _amount(text: str, units: dict[str, int], expected: str) -> float:
    if units is SECONDS_IN and text.endswith("M"):
        raise ArgumentTypeError(f"{text!r} may mean months or minutes: write days, as in 180d, or minutes, as in 6m")
    unit = units.get(text[-1:].lower())
    try:
        amount = float(text[:-1]) * unit if unit else float(text)
    except ValueError:
        amount = math.nan
    if not 0 <= amount < 1e15:
        raise ArgumentTypeError(f"expected {expected}, not {text!r}")
    return amount


GLOBAL_OPTIONS = [
    Option("-C --directory DIR", "use the checkout in or above DIR [BUCKETLOG_DIR]"),
    Option("--timeout SECONDS", "how long to wait for the bucket; 30 [BUCKETLOG_TIMEOUT]", type=positive_seconds),
    Option("--json", "print JSON, and errors as JSON on standard error"),
    Option("-q --quiet", "print only results and errors", excludes="volume"),
    Option("-v --verbose", "also log each failed request", excludes="volume"),
]
GLOBALS_WITH_VALUES = [flag for option in GLOBAL_OPTIONS if option.placeholder for flag in option.flags]

KEY = Option("KEY", "any text; put -- before a key that starts with a dash")
PREFIX = Option("[PREFIX]", "only the keys that start with this", default="")
CONFIG = Option("--config FILE", "in place of the workspace's bucketlog.toml")
MESSAGE = Option("-m --message TEXT", "say why, for the log", default="")
OFFLINE = Option("--offline", "read the local copy as it is; ask the bucket only if it is unsound", excludes="time")
AT = Option(
    "--at COMMIT",
    "as of this earlier commit, or a time ago such as 1h, or a date",
    type=commit_or_moment,
    excludes="time",
)
WHERE = Option("--where CONDITION", "such as owner=ann or 'ms>=100'; may be repeated", type=condition, action="append")
FIELDS = Option(
    "--fields FIELDS", "only these fields of each value, such as test,ms", type=field_names, action="extend"
)
TTL = Option("--ttl SECONDS", "how long the lease outlives a holder that vanishes; 30", type=seconds, default=30.0)
YES = Option("-y --yes", "do not ask first")
PASS_RULES = Option("--force", "pass freezes and schemas")
DRY_RUN = Option("--dry-run", "say what would be done, and change nothing")


async def dated(db: AsyncDatabase, when: datetime | timedelta | None) -> datetime | float | None:
    """A time ago is by the bucket's clock, as the log's times are."""
    if not isinstance(when, timedelta):
        return when
    await db.sync()
    return db._checkout.clock.fine_time() - when.total_seconds()
