"""The apostrophe that marks a cell as text, where a spreadsheet would see a formula or an import would see JSON."""

import re
from typing import Final

import msgspec

_FORMULA: Final = re.compile(r"[\t\r\n]|[\s\0]*+[-=+@\uff0d\uff1d\uff0b\uff20]")


def mark_text(text: str) -> str:
    return f"'{text}" if _needs_mark(text) else text


def unmark_text(cell: str) -> str:
    return cell[1:] if cell.startswith("'") and _needs_mark(cell) else cell


def is_list_or_object(text: str) -> bool:
    try:
        return text.startswith(("[", "{")) and bool(msgspec.json.decode(text, type=msgspec.Raw))
    except (msgspec.DecodeError, RecursionError) as error:
        return isinstance(error, RecursionError)


def _needs_mark(text: str) -> bool:
    """It passes over apostrophes, so that text which already has one gets a second, and keeps its own."""
    return bool(_FORMULA.match(text := text.lstrip("'"))) or is_list_or_object(text)
