"""An open bug in which busy threads starve the start of the process that should escape them."""

import sys

import pytest
from open_bugs import expect, open_bug

PROGRAM = """
import contextlib, ctypes, os, threading, time
import bucketlog
from bucketlog.supervisor.renewer.many_threads import MANY_THREADS

def take_turns_as_on_a_crowded_machine():
    busy.wait()
    while time.monotonic() < end:
        ctypes.PyDLL(None).usleep(100_000)

busy = threading.Event()
db, stack = bucketlog.open(), contextlib.ExitStack()
lease = stack.enter_context(db.lease("x", ttl=6))
*first, last = [threading.Thread(target=take_turns_as_on_a_crowded_machine) for _ in range(MANY_THREADS)]
for thread in first:
    thread.start()
end = time.monotonic() + 8
busy.set()
last.start()
last.join()
print("lost" if lease.is_lost else "kept", flush=True)
os._exit(0)
"""


@open_bug("stalls-15")
@pytest.mark.skipif(sys.platform != "linux", reason="only there has a process a renewer")
def test_a_lease_outlives_threads_that_are_busy_before_its_renewer_starts(cli):
    said, errors = cli.start(command=[sys.executable, "-c", PROGRAM]).communicate()
    assert said, errors
    expect(said == b"kept\n", "the lease was lost")
