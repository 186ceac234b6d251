"""An empty file that passes a repair on to the next process, in case the one that met the damage ends first."""

from contextlib import suppress
from pathlib import Path
from typing import Final

_NAME: Final = "repair-due"


def leave_damage_note(folder: Path) -> None:
    with suppress(OSError):
        (folder / _NAME).touch()


def take_damage_note(folder: Path) -> bool:
    """Only one process gets it, so a repair that cannot succeed does not stop every later read of sound records."""
    try:
        (folder / _NAME).unlink()
    except OSError:
        return False
    return True
