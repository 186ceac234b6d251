"""Open bugs of the fences that a holder's file gives to its descendants."""

import sys

import pytest
from leases.test_unlabelled_programs import outcomes  # noqa: F401
from open_bugs import expect, open_bug

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="elsewhere only the variable leads to the holder")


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
