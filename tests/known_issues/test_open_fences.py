"""Open bugs of the fences that a holder's file gives to its descendants."""

import sys

import pytest
from leases.test_unlabelled_programs import outcomes  # noqa: F401
from open_bugs import expect, open_bug

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="elsewhere only the variable leads to the holder")


@open_bug("fences-18")
def test_a_lost_blocks_orphan_with_no_variables_stays_refused_once_the_loss_is_forgotten(outcomes):  # noqa: F811
    main = """
    os.mkfifo("gate")
    with lost_block():
        os.system(f"({shlex.join([*CLEARED, *PUT[:2], 'serve'])} <gate &)")
    db.forget_lost_leases()
    with open("gate", "w") as gate:
        gate.write("go")
    """
    [outcome] = outcomes(main)
    expect(outcome == "refused", "its write was saved")


@open_bug("fences-19")
def test_a_lost_blocks_program_stays_refused_once_its_holder_calls_exec_and_takes_a_lease(outcomes):  # noqa: F811
    main = """
    if sys.argv[1:]:
        with db.lease("y"), open("gate", "w") as gate:
            gate.write("go")
        sys.exit()
    os.mkfifo("gate")
    with lost_block():
        posix.system(f"{shlex.join([*PUT[:2], 'serve'])} <gate &")
    os.execv(sys.executable, [*PUT[:2], "again"])
    """
    [outcome] = outcomes(main)
    expect(outcome == "refused", "its write was saved")


@open_bug("fences-20")
def test_a_write_that_has_blocked_a_runners_loop_from_a_jobs_end_until_its_deadline_is_saved(outcomes):  # noqa: F811
    main = """
    import time
    from bucketlog.jobs.runner.custody import Custody
    from bucketlog.leases import releases
    commit_end, releases._LONGEST_WAIT_S = Custody._commit_end, 3

    async def commit_end_and_block(*args):
        await commit_end(*args)
        time.sleep(7)  # past the TTL
        put()

    async def main():
        async with bucketlog.aio.open() as inner:
            await inner.jobs.submit("job", id="j")
            await inner.work({"job": lambda job: None}, until_idle=True, ttl=6)

    Custody._commit_end = commit_end_and_block
    asyncio.run(main())
    """
    [outcome] = outcomes(main)
    expect(outcome == "saved", "it was refused")
