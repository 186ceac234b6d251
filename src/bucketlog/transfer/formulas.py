"""Keeps a spreadsheet from running a cell's text as a formula, in a way that an import can undo."""

import re
from typing import Final

# It passes over apostrophes, so that text which already has one gets a second, and keeps its own.
_FORMULA: Final = re.compile(r"'*+(?:[\t\r\n]|[\s\0]*+[-=+@\uff0d\uff1d\uff0b\uff20])")


def escape_formula(text: str) -> str:
    return f"'{text}" if _FORMULA.match(text) else text


def unescape_formula(cell: str) -> str:
    return cell[1:] if cell.startswith("'") and _FORMULA.match(cell) else cell
