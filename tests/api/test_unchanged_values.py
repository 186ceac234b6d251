"""No way of reading or writing a value changes it without an error."""

import io
import math
import random
import statistics
from contextlib import suppress
from dataclasses import dataclass, field, make_dataclass
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from enum import Enum
from typing import Annotated, Any, NamedTuple, TypedDict
from uuid import UUID, uuid4

import msgspec
import pyarrow
import pyarrow.parquet
import pytest
from support.upkeep import ON_REQUEST

from bucketlog import ExactFloat, InvalidInput
from bucketlog.jobs.definitions import read_config
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

LONG = Decimal("1.234567890123456789")


@dataclass
class Box:
    x: float


class Renamed(msgspec.Struct, rename={"inner": "x"}):
    inner: float | None


class Typed(TypedDict):
    x: float


class Pair(NamedTuple):
    x: float


@dataclass
class Both:
    exact: Decimal
    rough: float
    id: int
    other: Any


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


@pytest.mark.parametrize("number", [LONG, 2**53 + 1, 2**60, Decimal("1E-400")])
@virtual
async def test_a_float_field_keeps_every_digit(world, number):
    db = (await world.start("a")).db
    for value, types in [
        (number, [float]),
        ([number], [list[float], set[float], tuple[float], Pair]),
        ({"x": number}, [Box, Renamed, Typed, dict[str, float]]),
        ({"1": [{"x": number}]}, [dict[int, list[Box]]]),
    ]:
        await db.put("a", value)
        for type in types:
            for record in await db.get("a", type=type), *await db.scan("a", type=type):
                await db.put("back", list(record.value) if type == set[float] else record.value)
                assert (await db.get("back")).value == (await db.get("a")).value
    await db.put("a", {"x": number})
    assert (await db.get("a", type=Box)).value.x.decimal == number


@virtual
async def test_a_typed_read_that_would_round_is_refused(world):
    db, late = (await world.start("a")).db, "2027-01-01T23:59:59.999999999Z"
    for value, type in [
        ([LONG, float(LONG)], set[float]),
        ([LONG, LONG + Decimal("1e-20")], set[float]),
        ([1.0, Decimal("1.00000000000000003"), math.nextafter(1, 2)], set[float]),
        ({str(LONG): 1}, dict[float, int]),
        ({"at": late}, dict[str, datetime]),
        ({late: 1}, dict[datetime, int]),
        ("01:02:03.1234567", time),
        ("PT0.0000001S", timedelta),
    ]:
        await db.put("a", value)
        with pytest.raises(InvalidInput, match="would round"):
            await db.get("a", type=type)
        with pytest.raises(InvalidInput, match="would round"):
            list(await db.scan(type=type))
    await db.put("a", [late, "2027-01-01T23:59:59.999999000Z"])
    assert (await db.get("a", type=tuple[str, datetime])).value[1].microsecond == 999999


@virtual
async def test_a_typed_read_does_not_undo_what_the_type_rounds_or_bounds(world):
    @dataclass
    class Bill:
        total: float
        share: float
        kept: float
        copy: float = 0.0

        def __post_init__(self):
            self.total, self.share, self.copy = round(self.total, 2), min(self.share, 1.0), self.kept

    db, over = (await world.start("a")).db, ExactFloat("1.00000000000000004")
    await db.put("a", dict.fromkeys(["total", "share", "kept"], over))
    assert vars((await db.get("a", type=Bill)).value) == {"total": 1.0, "share": 1.0, "kept": over, "copy": over}
    await db.put("a", over)
    assert (await db.get("a", type=Annotated[float, msgspec.Meta(ge=1.0)])).value == over
    with pytest.raises(InvalidInput, match="<= 1"):
        await db.get("a", type=Annotated[float, msgspec.Meta(le=1.0)])


@virtual
async def test_long_numbers_are_kept_under_respelled_keys_and_beside_their_like(world):
    db, numbers = (await world.start("a")).db, [ExactFloat(LONG + Decimal("1e-20")), float(LONG), ExactFloat(LONG)]
    for key, type in ("2027-01-01T00:00:00+00:00", datetime), ("ABCDEF01" * 4, UUID), ("text", str):
        for value in numbers[:1], numbers:
            await db.put("a", {key: value})
            assert [*(await db.get("a", type=dict[type, list[float]])).value.values()] == [value]


@virtual
async def test_a_type_that_sorts_never_gives_one_row_anothers_digits(world):
    @dataclass
    class Ranking:
        rows: list[tuple[float, str]]

        def __post_init__(self):
            self.rows.sort()

    db = (await world.start("a")).db
    await db.put("a", {"rows": [[Decimal("1.00000000000000004"), "a"], [1.0, "b"]]})
    with pytest.raises(InvalidInput, match="would round"):
        await db.get("a", type=Ranking)


@virtual
async def test_a_typed_read_that_rounds_nothing_is_given(world):
    db, value = (await world.start("a")).db, Both(LONG, float(LONG), 2**53 + 1, ExactFloat(LONG))
    await db.put("a", vars(value) | {"left out": LONG})
    assert (await db.get("a", type=Both)).value == value


@virtual
async def test_keys_in_a_dataclass_that_become_the_same_text_are_refused(world):
    db = (await world.start("a")).db
    with pytest.raises(InvalidInput, match="twice"):
        await db.put("a", [Box({date(2027, 1, 31): 1, "2027-01-31": 2})])


def test_the_sign_of_a_long_number_changes_exactly():
    assert abs(ExactFloat(-LONG)).decimal == (+ExactFloat(LONG)).decimal == LONG


def test_a_schedules_arguments_keep_every_digit(tmp_path):
    path, job = tmp_path / "bucketlog.toml", f'[jobs.j]\ncommand = ["true"]\nschedule = "@daily"\ntimeout = {LONG}\n'
    path.write_text(f"{job}args = [{LONG}, +1_0.5]")
    assert repr(read_config(path)["j"].args) == f"[{LONG}, 10.5]" and type(read_config(path)["j"].timeout) is float
    for refused in "nan", "inf", "1e999":
        path.write_text(f"{job}args = {refused}")
        with pytest.raises(InvalidInput):
            read_config(path)


@virtual
async def test_a_float_whose_exponent_uses_up_its_fraction_stays_a_float(world):
    db, value = (await world.start("a")).db, {"x": 1.2345678901234568e16, "in": [1.2345678901234568e16, 5]}
    await db.put("a", value)
    [chosen] = await db.scan(fields=["x", "in"])
    await db.export(file := io.BytesIO(), format="csv")
    await db.import_file(io.BytesIO(file.getvalue()), prefix="back/")
    assert repr(chosen.value) == repr((await db.get("back/a")).value) == repr(value)


@virtual
async def test_a_sum_that_would_be_rounded_is_refused(world):
    db = (await world.start("a")).db
    await db.commit(put={"a": {"n": 1}, "b": {"n": Decimal("1e-99999999")}})
    with pytest.raises(InvalidInput, match="digits"):
        await db.scan().sum("n")


@virtual
async def test_arrow_has_a_long_fraction_as_a_decimal(world):
    db = (await world.start("a")).db
    await db.commit(put={"a": {"long": LONG, "plain": 0.1 + 0.2}, "b": {"long": 0.5, "plain": Decimal("1.50")}})
    columns = {"key": ["a", "b"], "long": [LONG, Decimal("0.5")], "plain": [0.1 + 0.2, 1.5]}
    assert pyarrow.table(await db.scan()).to_pydict() == columns


@pytest.mark.parametrize("numbers", [[-LONG, None, 0, 7], [LONG, Decimal("1e19")], [2**64, -1], [10**38 - 1]])
@virtual
async def test_long_numbers_stay_numbers_in_arrow_and_parquet(world, numbers):
    db = (await world.start("a")).db
    await db.commit(put={f"k{n}": number for n, number in enumerate(numbers)})
    await db.export(file := io.BytesIO(), format="parquet")
    for table in pyarrow.table(await db.scan()), pyarrow.parquet.read_table(pyarrow.BufferReader(file.getvalue())):
        assert table["value"].to_pylist() == numbers
        assert pyarrow.types.is_decimal128(table["value"].type)


@pytest.mark.parametrize("amounts", [[10**38], [LONG, Decimal("1e20")], [1250000.5, 0.1 + 0.2 - 0.3], [1e-70, 1e70]])
@virtual
async def test_a_column_that_other_readers_would_round_is_refused(world, amounts):
    db = (await world.start("a")).db
    for amount in amounts:
        await db.add("total", amount)
    with pytest.raises(InvalidInput, match=r"over 38 digits.*CSV or JSON Lines"):
        pyarrow.table(await db.scan())
    with pytest.raises(InvalidInput, match="over 38 digits"):
        await db.export(file := io.BytesIO(), format="parquet")
    assert not file.getvalue()
    await db.export(file, format="csv")
    assert Decimal(file.getvalue().decode().split(",")[-1]) == (await db.get("total", type=Decimal)).value


@virtual
async def test_an_arrow_stream_refuses_a_name_that_it_would_cut(world):
    db = (await world.start("a")).db
    await db.put("a", {"key\0x": 1})
    with pytest.raises(InvalidInput, match="NUL"):
        pyarrow.table(await db.scan())


def test_a_long_number_is_made_whole_from_all_of_its_digits():
    number, whole = ExactFloat("12345678901234567890.25"), 12345678901234567890
    assert [round(number), math.floor(number), math.trunc(number), math.ceil(number) - 1] == [whole] * 4
    assert round(number, 1) == Decimal("12345678901234567890.2") and round(number, 50) == number
    assert round(number, -1) == whole and not number.is_integer()


class Currency(Enum):
    EUR = "eur"


class Row(msgspec.Struct, array_like=True):
    name: str
    total: float


@pytest.mark.parametrize(
    ("type", "value"),
    [
        (dict[Currency, float], {"eur": LONG}),
        (dict[datetime, float], {"2020-01-02T03:04:05Z": LONG}),
        (Row, ["a", LONG]),
        (dict[str, int], {"1700000000.123456789": 1, "1700000000.1234567": 2}),
        (dict[int, int], {str(2**63 + 1): 1}),
    ],
)
@virtual
async def test_a_long_number_is_written_back_whole_from_any_container(type, value):
    with World() as world:
        db = (await world.start("a")).db
        await db.put("k", {"held": value})
        await db.put("copy", (await db.get("k", type=make_dataclass("Holder", [("held", type)]))).value)
        assert repr((await db.get("copy")).value) == repr((await db.get("k")).value)


@pytest.mark.parametrize("key", ["1700000000.123456789", str(2**63 + 1)])
@virtual
async def test_a_dicts_key_is_not_rounded(key):
    with World() as world:
        db = (await world.start("a")).db
        await db.put("k", {key: 1})
        with pytest.raises(InvalidInput, match="would round"):
            await db.get("k", type=dict[float, int])


def test_the_standard_statistics_take_a_long_number():
    assert statistics.mean([ExactFloat("1.00000000000000004"), 3.0]) == 2
    assert statistics.variance([ExactFloat("1.00000000000000004"), 3.0]) == 2


@pytest.mark.parametrize("digits", ["0.9999999999999999", "1.00000000000000000"])
@virtual
async def test_the_lesser_of_two_numbers_that_round_alike_stays_the_lesser(world, digits):
    @dataclass
    class Quota:
        used: float
        limit: float

        def __post_init__(self):
            self.used = min(self.used, self.limit)

    db, stored = (await world.start("a")).db, {"used": ExactFloat(digits + "7"), "limit": ExactFloat(digits + "9")}
    await db.put("a", stored)
    assert vars((await db.get("a", type=Quota)).value) == stored


@virtual
async def test_a_number_is_not_rounded_because_a_type_replaced_its_stand_in(world):
    class Share(msgspec.Struct):
        x: float

        def __post_init__(self):
            if self.x > 1.0:
                self.x = 0.0

    db = (await world.start("a")).db
    await db.put("a", {"x": ExactFloat("1.00000000000000001")})
    with pytest.raises(InvalidInput, match="would round"):
        await db.get("a", type=Share)


@virtual
async def test_a_dataclass_is_written_with_the_defaults_that_only_its_class_holds(world):
    @dataclass
    class Ticket:
        title: str
        state: str = "open"
        kind: str = field(default="bug", init=False)
        note: str | msgspec.UnsetType = msgspec.UNSET

    class Board(msgspec.Struct, frozen=True, omit_defaults=True):
        columns: dict[str, list[Ticket]]
        owners: tuple[str, ...] = ("ann",)

    db, whole = (await world.start("a")).db, {"title": "t", "state": "open", "kind": "bug"}
    await db.put("old", {"title": "t"})
    read = (await db.get("old", type=Ticket)).value
    await db.commit(put={"read": read, "made": Ticket("t"), "nested": [Board({"todo": [read]})]})
    stored = [(await db.get(key)).value for key in ("read", "made", "nested")]
    assert stored == [whole, whole, [{"columns": {"todo": [whole]}}]]


@virtual
async def test_a_patch_leaves_out_the_defaults_that_its_struct_omits(world):
    @dataclass(frozen=True)
    class Limits:
        cpu: int = 1
        unit: str = field(default="core", init=False)

    class Disk(msgspec.Struct, frozen=True):
        gb: int = 2

    class Change(msgspec.Struct, omit_defaults=True):
        owner: str = ""
        limits: Limits = Limits()
        disks: tuple[Disk, ...] = (Disk(),)

    db, stored = (await world.start("a")).db, {"owner": "ann", "limits": {"cpu": 64}, "disks": []}
    await db.put("k", stored)
    await db.patch("k", Change(owner="bob"))
    assert (await db.get("k")).value == stored | {"owner": "bob"}


@virtual
async def test_writing_a_dataclass_leaves_out_its_helpers_and_changes_nothing_of_the_callers(world):
    @dataclass
    class Build:
        ok: bool = field(default=True, init=False)
        log: str = field(default=None, init=False)
        lock: object = field(default=object(), init=False)
        best_s: float = field(default=math.inf, init=False)

    class Shared(msgspec.Struct, frozen=True):
        build: Build

        def __copy__(self):
            return self

    db = (await world.start("a")).db
    await db.put("k", shared := Shared(build := Build()))
    assert (await db.get("k")).value == {"build": {"ok": True}} and shared.build is build
    assert (await db.get("k", type=Shared)).value == shared


@virtual
async def test_a_record_that_is_put_back_can_still_be_read_by_a_type_with_loose_defaults(world):
    @dataclass
    class Order:
        n: int
        note: str = None
        cap: float = math.inf

    db = (await world.start("a")).db
    await db.put("k", {"n": 1})
    await db.put("k", (await db.get("k", type=Order)).value)
    assert (await db.get("k", type=Order)).value == Order(1)


@virtual
async def test_a_default_that_its_own_field_refuses_is_never_written(world):
    @dataclass
    class Quota:
        limit: int = 1e6
        share: float = 0

    @dataclass(slots=True)
    class Slotted:
        limit: int = 1e6

    class Packed(msgspec.Struct):
        limit: int = 1e6

    db = (await world.start("a")).db
    await db.put("k", {})
    for type in Slotted, Packed:
        with pytest.raises(InvalidInput, match="limit cannot read back its own default"):
            await db.put("k", (await db.get("k", type=type)).value)
        await db.put("other", type(5))
    await db.put("k", (await db.get("k", type=Quota)).value)
    assert (await db.get("k")).value == {"share": 0} and (await db.get("k", type=Quota)).value == Quota()


@virtual
async def test_a_time_is_not_moved_by_the_seconds_of_its_zone(world):
    db, dublin = (await world.start("a")).db, timezone(-timedelta(minutes=25, seconds=21))
    at, Event = datetime(1900, 1, 1, tzinfo=dublin), make_dataclass("Event", [("at", datetime)])
    for held in at, at.timetz(), [at], {at: 1}:
        with pytest.raises(InvalidInput, match="give that time in UTC"):
            await db.put("k", Event(held))
    await db.put("k", Event(at.astimezone(UTC)))
    assert (await db.get("k", type=Event)).value.at == at


@pytest.mark.parametrize(
    "code",
    [
        lambda it: setattr(it, "x", 0.0 if it.x >= 1 else it.x),
        lambda it: setattr(it, "is_full", it.x >= 1),
        lambda it: setattr(it, "notes", ["full"] * (it.x >= 1)),
        lambda it: setattr(it, "notes", {it.x: 1}),
        lambda it: setattr(it, "x", 1 - it.x),
    ],
)
@virtual
async def test_a_read_is_refused_if_rounding_changes_what_the_type_does(world, code):
    db = (await world.start("a")).db
    await db.put("a", {"x": ExactFloat("0.99999999999999999")})
    with pytest.raises(InvalidInput, match=r"would round.*`Decimal`"):
        await db.get("a", type=make_dataclass("Share", [("x", float)], namespace={"__post_init__": code}))
    await db.get("a", type=make_dataclass("Share", [("x", Decimal)], namespace={"__post_init__": code}))


@virtual
async def test_what_owes_nothing_to_rounding_does_not_refuse_a_read(world):
    @dataclass
    class Account:
        rate: float
        id: int
        credit: Decimal
        raw: msgspec.Raw
        visit: UUID = field(default_factory=uuid4)

        def __post_init__(self):
            self.label, self.double, self.lock, self.itself = f"#{self.id}", 2 * self.credit, object(), self

    db = (await world.start("a")).db
    await db.put("a", {"rate": LONG, "id": 2**53 + 1, "credit": LONG, "raw": [LONG]})
    read = (await db.get("a", type=Account)).value
    assert (read.rate.decimal, read.label, read.double) == (LONG, f"#{2**53 + 1}", 2 * LONG)


@pytest.mark.parametrize("array_like", [False, True])
@virtual
async def test_a_long_number_is_kept_in_each_choice_of_a_union(world, array_like):
    Rough, Exact, Either = (
        msgspec.defstruct(name, [("x", type)], tag=True, array_like=array_like)
        for name, type in [
            ("Rough", Annotated[float, msgspec.Meta(title="x")]),
            ("Exact", Decimal),
            ("Either", int | float),
        ]
    )
    db, value = (await world.start("a")).db, [Exact(LONG), Rough(ExactFloat(LONG)), Either(2**53 + 1), None]
    await db.put("a", value := [*value, Either(ExactFloat(LONG))])
    assert repr((await db.get("a", type=list[Rough | Exact | Either | None])).value) == repr(value)


@virtual
async def test_a_crowd_of_nearly_equal_numbers_is_read_exactly_or_refused(world):
    db, dice, given = (await world.start("a")).db, random.Random(1), 0
    for _ in range(200):
        numbers = [1 + Decimal(dice.randint(-40, 40)).scaleb(-17) for _ in range(dice.randint(1, 6))]
        await db.put("a", numbers)
        assert [Decimal(repr(it)) for it in (await db.get("a", type=list[float])).value] == numbers
        with suppress(InvalidInput):
            assert {Decimal(repr(it)) for it in (await db.get("a", type=set[float])).value} == set(numbers)
            given += 1
    assert given > 50
