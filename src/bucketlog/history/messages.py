"""A commit that a job makes names that job at the end of its stored message. Readers are given the two apart."""

from typing import Final

_BY_JOB: Final = "\0job "


def naming_job(message: str, id: str) -> str:
    return f"{message}{_BY_JOB}{id}"


def message_and_job(stored: str) -> tuple[str, str | None]:
    message, found, id = stored.rpartition(_BY_JOB)
    return (message, id) if found else (stored, None)
