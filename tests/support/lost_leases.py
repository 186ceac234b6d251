"""Blocks that are interrupted, and writes after a lease was lost."""

import dis
import itertools
import sys
import threading
from contextlib import suppress
from contextvars import Context

from bucketlog import LeaseLost


class OutOfTime(Exception):
    pass


def raise_at(step):
    """Python runs a handler as a function begins or resumes, or as a built-in one returns."""
    steps = itertools.count()

    def count(frame, event, _):
        is_resumed = event == "call" and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "RESUME"  # not thrown into
        if (is_resumed or event == "c_return") and next(steps) == step:
            raise OutOfTime

    sys.setprofile(count)


def is_saved(db):
    with suppress(LeaseLost):
        return bool(db.put("k", 1))
    return False


def unlabelled(function, *args):
    """As on a thread that was already running."""
    return Context().run(function, *args)


def in_new_thread(function, *args):
    results = []
    (thread := threading.Thread(target=lambda: results.append(function(*args)))).start()
    thread.join()
    return results[0]
