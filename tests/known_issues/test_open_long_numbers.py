"""Open bugs of numbers that have more digits than a float."""

from decimal import Decimal

import msgspec
import pyarrow
from open_bugs import expect, expect_no, open_bug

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


@open_bug("birch-01")
@virtual
async def test_a_column_of_sums_has_a_type_that_other_readers_know(world):
    db = (await world.start("a")).db
    for amount in 1250000.5, 0.1 + 0.2 - 0.3:
        await db.add("total", amount)
    column = pyarrow.table(await db.scan())["value"]
    expect(not pyarrow.types.is_decimal256(column.type), column.type)
