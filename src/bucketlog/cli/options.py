"""The words in which `grammar` describes commands, and the kinds of value that options take."""

import math
from argparse import ArgumentTypeError
from typing import Any

_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}
_BYTES = {"k": 1 << 10, "m": 1 << 20, "g": 1 << 30}


class Option:
    """`spelling` is as help shows it: "KEY", "[PREFIX]", "--json" or "-m --message TEXT"."""

    def __init__(self, spelling: str, help: str, *, excludes: str = "", **settings: Any) -> None:
        words = spelling.split()
        self.flags = [word for word in words if word.startswith("-")]
        self.placeholder = "" if words[-1] in self.flags else words[-1]
        self.help = help
        self.excludes = excludes  # options that give the same word here cannot be used together
        self.settings = settings  # for argparse


class Command:
    def __init__(self, name: str, handler: str, help: str, *options: Option, example: str = "") -> None:
        self.name = name
        self.handler = handler  # "module.function" under `commands`, imported only when it runs
        self.help = help
        self.options = options
        self.example = example


def count(text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 19):
        raise ArgumentTypeError(f"expected a whole number, 0 or more, not {text!r}")
    return int(text)


def seconds(text: str) -> float:
    return _amount(text, _SECONDS, "seconds, or a time such as 90s, 5m, 2h or 14d")


def positive_seconds(text: str) -> float:
    if not (amount := seconds(text)):
        raise ArgumentTypeError("expected more than 0 seconds")
    return amount


def span(text: str) -> float:
    """Where a bare number could be taken for days as easily as for seconds."""
    if (amount := _amount(text, _SECONDS, "a time such as 2h or 14d")) and text[-1].lower() not in _SECONDS:
        raise ArgumentTypeError(f"give a unit, such as {text}d for days or {text}s for seconds")
    return amount


def byte_rate(text: str) -> float:
    if not (amount := _amount(text, _BYTES, "bytes a second, such as 500000, 800K or 20M")):
        raise ArgumentTypeError("expected more than 0 bytes a second")
    return amount


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not (port.isascii() and port.isdigit() and len(port) <= 5 and int(port) < 65536):
        raise ArgumentTypeError(f"expected PORT or HOST:PORT, not {text!r}")
    return host.strip("[]") or "127.0.0.1", int(port)


def _amount(text: str, units: dict[str, int], expected: str) -> float:
    unit = units.get(text[-1:].lower())
    try:
        amount = float(text[:-1]) * unit if unit else float(text)
    except ValueError:
        amount = math.nan
    if not 0 <= amount < 1e15:
        raise ArgumentTypeError(f"expected {expected}, not {text!r}")
    return amount
