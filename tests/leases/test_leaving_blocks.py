"""A block ends whole, wherever a signal's handler raises in that, and in a forked child."""

import gc
import itertools
import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest
from support.lost_leases import OutOfTime, raise_at
from support.unlabelled_programs import cli, outcomes  # noqa: F401
from support.waiting import until

import bucketlog
from bucketlog.leases.fencing.ancestry import own_id
from bucketlog.leases.fencing.blocks import entered_blocks
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.leases.fencing.holder_files import read_listing


def interrupted_everywhere(work):
    """Yields after each run. The exceptions are kept, as a task queue does, and with them the frames that they left."""
    kept = []
    for step in itertools.count():
        try:
            with suppress(ZeroDivisionError):
                work(step)
            is_past_the_end = sys.getprofile() is not None
            sys.setprofile(None)
            if is_past_the_end:
                assert step > 10
                return
        except OutOfTime as error:
            kept.append(error)
        yield step


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


def test_a_block_is_fenced_again_after_an_interrupted_end_of_unfenced(db):
    def work(step):
        with db.unfenced():
            raise_at(step)

    with suppress(bucketlog.LeaseLost), db.lease("x"):
        with db.unfenced():
            db.break_lease("x")
        for step in interrupted_everywhere(work):
            with pytest.raises(bucketlog.LeaseLost):
                db.put("k", step)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited", "ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("ending", ["returns", "raises", "has a program"])
def test_an_interrupted_end_of_a_block_stops_its_renewals_and_its_fence(db, ending):
    leases = []

    def work(step):
        with db.lease(f"task-{step}") as lease:
            leases.append(lease)
            if ending == "has a program":
                subprocess.run(["true"], check=True)
            raise_at(step)
            if ending == "raises":
                raise ZeroDivisionError

    store_id = db._inner._checkout.store_id.hex()
    for _ in interrupted_everywhere(work):
        until(lambda: leases[-1].is_lost)
        assert not entered_blocks()
        until(lambda: not [it for it in read_listing(own_id()).leases.values() if it.store_id == store_id])
        until(lambda: not ambient_fences(db._inner._checkout))  # so it is no loss either
    db.put("k", 1)
    gc.collect()  # while its warnings are filtered


def test_a_block_can_still_be_entered_by_hand_by_a_stack_or_as_a_decorator(db):
    lease = (block := db.lease("x")).__enter__()
    assert hasattr(block, "__exit__") and not lease.is_lost
    assert db.unfenced()(lambda: len(entered_blocks()))() == 2
    block.__exit__(None, None, None)
    with ExitStack() as stack:
        lease = stack.enter_context(db.lease("x"))
        assert not lease.is_lost
    assert db.leases() == []


def test_a_forked_child_leaves_the_block_with_its_own_status_and_the_lease_to_its_parent(outcomes):  # noqa: F811
    main = """
    for exits in True, False:
        with db.lease("x"):
            if child := os.fork():
                print(os.waitpid(child, 0)[1], len(db.leases()), flush=True)
            elif exits:
                sys.exit(0)
        if not child:
            sys.exit(0)
    """
    assert outcomes(main) == ["0", "1"] * 2
