"""Open bugs of numbers that have more digits than a float."""

from decimal import Decimal

import msgspec
from open_bugs import expect_no, open_bug

from bucketlog.api.typed_values import unrounded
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


@open_bug("voe-02")
def test_a_type_may_compute_a_stored_long_number_again():
    class Account(msgspec.Struct):
        credit: float
        debit: float
        balance: float

        def __post_init__(self):
            self.balance = self.credit - self.debit

    with expect_no(msgspec.ValidationError, "would round"):
        for n in range(1, 300):
            credit, debit = (Decimal(repr(n / by)) + Decimal(repr(1 / (n + by))) for by in (7, 11))
            stored = f'{{"credit":{credit},"debit":{debit},"balance":{credit - debit}}}'
            unrounded(stored.encode(), msgspec.json.Decoder(Account).decode)
