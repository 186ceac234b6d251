"""Open bugs of what release 0.3.0 shows of this release's commits."""

from copies.test_erasure_after_recovery import erase
from copies.test_left_out import idle
from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual

SHOWN_BY_0_3_0 = {"history", "erased", "home", "dates"}


@open_bug("holm-03")
@virtual
async def test_an_erasure_is_announced_with_no_key_that_hides_it_from_the_log_of_0_3_0(world):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    await erase(a.db)
    [commit] = [each async for each in a.db.log() if each.message.startswith("gc: ")]
    keys = {change.key for change in commit.system_changes}
    assert "erased" in keys
    expect(keys <= SHOWN_BY_0_3_0, "that release takes the commit for the system's own")
