"""Marks the tests of the bugs in the known issues. Each test asks for the right behaviour.

Only a `Symptom` is the expected failure. A plain `assert` checks the set-up, and fails the test as usual.
"""

import asyncio
import time
from contextlib import contextmanager

import pytest

from bucketlog_lab.simulation import true_time

LIMIT_S = 300


class Symptom(Exception):
    """The bug has shown itself."""


def open_bug(id, *, always_shows=True):
    """Once the bug is fixed, move its test among the others, without this mark."""
    fails = pytest.mark.xfail(reason=id, raises=Symptom, strict=always_shows)
    return lambda test: pytest.mark.timeout(LIMIT_S)(fails(test))


def expect(is_right, otherwise):
    if not is_right:
        raise Symptom(otherwise)


@contextmanager
def expect_no(kind, saying=""):
    try:
        yield
    except kind as error:
        if saying not in str(error):
            raise
        raise Symptom(repr(error)) from error


async def within(seconds, condition):
    """Whether it comes true in that much virtual time."""
    give_up_at = true_time() + seconds
    while not condition() and true_time() < give_up_at:
        await asyncio.sleep(0.1)
    return condition()


def comes_true(seconds, condition):
    """As `within`, in real time."""
    give_up_at = time.monotonic() + seconds
    while not condition() and time.monotonic() < give_up_at:
        time.sleep(0.1)
    return condition()
