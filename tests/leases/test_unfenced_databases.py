"""`open(fenced=False)`: only a write's own blocks fence it."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from support.lost_leases import in_new_thread, is_saved, unlabelled
from support.unlabelled_programs import cli, outcomes  # noqa: F401

import bucketlog


def test_a_loss_refuses_only_its_blocks_work(url, tmp_path):
    bucketlog.init(url, tmp_path)
    has_ended, late = threading.Event(), []
    with bucketlog.open(tmp_path, fenced=False) as db, bucketlog.open(tmp_path) as usual, ThreadPoolExecutor() as pool:
        with suppress(bucketlog.LeaseLost), db.lease("x") as lease:
            db.break_lease("x")
            assert not (is_saved(db) or pool.submit(is_saved, db).result() or in_new_thread(is_saved, db))
            assert unlabelled(is_saved, db) and not unlabelled(is_saved, lease)
            (thread := threading.Thread(target=lambda: has_ended.wait() and late.append(is_saved(db)))).start()
        has_ended.set()
        thread.join()
        assert late == [False]
        assert is_saved(db) and in_new_thread(is_saved, db) and not is_saved(usual)


@pytest.mark.parametrize(("start", "outcome"), [("unlabelled", "saved"), ("subprocess.run", "refused")])
def test_a_program_is_under_only_the_block_that_started_it(outcomes, start, outcome):  # noqa: F811
    main = f"""
    if sys.argv[1:]:
        bucketlog.open = functools.partial(bucketlog.open, fenced=False)
        put()
    else:
        with lost_block():
            {start}([*PUT[:2], "server"])
    """
    assert outcomes(main) == [outcome]
