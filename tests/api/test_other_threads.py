"""What one thread or worker does, or fails to do, hangs no other."""

import pickle
import threading
from contextlib import ExitStack, suppress

import pytest
from waiting import until

import bucketlog
from bucketlog.transfer.source import BadLine


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


@pytest.mark.parametrize(
    "error",
    [
        bucketlog.OutcomeUnknown("It may be saved.", "an id"),
        bucketlog.Conflict("It has changed.", "k"),
        bucketlog.Unavailable("It failed", advice="Try again."),
        BadLine(7, "It is not JSON"),
    ],
)
def test_an_error_can_cross_to_a_pools_parent(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_closing_a_feed_ends_the_thread_that_waits_on_it(db):
    feed, events = db.watch(), []
    reader = threading.Thread(target=lambda: events.extend(feed), daemon=True)
    reader.start()
    db.put("k", 1)
    until(lambda: events and feed._inner._filling.locked())
    feed.close()
    reader.join(60)
    assert not reader.is_alive() and len(events) == 1 and list(feed) == []


def test_stalled_exports_hold_up_no_other_call(db):
    db.put("k", 1)
    stalled, may_go_on = threading.Semaphore(0), threading.Event()

    class Stalling:
        def write(self, data):
            stalled.release()
            may_go_on.wait()

        def flush(self):
            pass

    def export():
        with suppress(bucketlog.Error):
            db.export(Stalling())

    with ExitStack() as stack:
        for _ in range(40):
            (thread := threading.Thread(target=export)).start()
            stack.callback(thread.join)
        stack.callback(may_go_on.set)
        assert all(stalled.acquire(timeout=30) for _ in range(40))
        assert db.put("large", "x" * 100_000).commit == 2
