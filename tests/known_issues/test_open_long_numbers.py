"""Open bugs of numbers that have more digits than a float."""

import msgspec
from open_bugs import expect_no, open_bug

from bucketlog_lab.simulation import virtual


@open_bug("spar-02")
@virtual
async def test_a_sum_of_floats_that_is_read_as_a_float_can_be_encoded(world):
    db = (await world.start("a")).db
    for amount in 1000.5, 0.1234567890123456:
        await db.add("total", amount)
    record = await db.get("total", type=float)
    with expect_no(TypeError, "ExactFloat"):
        msgspec.json.encode(record.value)
