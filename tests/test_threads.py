"""The threads that slow work shares."""

import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from bucketlog import threads


def no_thread(*_):
    raise threads.NoThread


def test_work_for_a_full_pool_waits_its_turn_and_starts_no_thread(monkeypatch):
    monkeypatch.setattr(threads, "_MOST_SHARED", 1)
    pool, has_begun, may_end = threads._Threads(), threading.Event(), threading.Event()
    pool.submit(lambda: (has_begun.set(), may_end.wait()))
    has_begun.wait()
    monkeypatch.setattr(pool, "_start", no_thread)
    waiting = pool.submit(may_end.is_set)
    may_end.set()
    assert waiting.result(60)


def test_work_that_got_no_thread_never_runs(monkeypatch):
    monkeypatch.setattr(threads, "_MOST_SHARED", 1)
    pool, ran = threads._Threads(), []
    with monkeypatch.context() as patch, pytest.raises(threads.NoThread):
        patch.setattr(pool, "_start", no_thread)
        pool.submit(partial(ran.append, "refused"))
    pool.submit(partial(ran.append, "later")).result(60)
    assert ran == ["later"]


def test_no_work_is_left_behind_by_a_thread_that_is_ending(monkeypatch):
    monkeypatch.setattr(threads, "_MOST_SHARED", 1)
    pool = threads._Threads()
    with ThreadPoolExecutor(4) as callers:
        results = callers.map(lambda number: pool.submit(partial(abs, number)).result(60), range(1000))
        assert list(results) == list(range(1000))
