"""A read that follows a call's commit must not fail with an error whose kind says that nothing was written."""

from collections.abc import Iterator
from contextlib import contextmanager

from bucketlog.errors import Error, Unfinished


@contextmanager
def reading_back(done: str, advice: str, *, is_saved: bool) -> Iterator[None]:
    try:
        yield
    except Error as error:
        if not is_saved:
            raise
        raise Unfinished(f"{done}, but could not read that back ({type(error).__name__})", advice=advice) from error
