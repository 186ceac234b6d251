"""Open bugs in which a large upload that will never end is taken for a slow one."""

import pytest
from bucket.test_stalled_uploads import seconds_to_give_up
from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual


@open_bug("hazel-03")
@pytest.mark.parametrize(("method", "prefix"), [(None, ""), ("PUT", "lineages/")])
@virtual
async def test_a_large_put_keeps_to_its_timeout_whatever_hangs(world, method, prefix):
    expect((took_s := await seconds_to_give_up(world, 30, method, prefix)) < 35, f"it took {took_s:.0f} s")
