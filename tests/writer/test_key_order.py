"""A write does not overtake an earlier one of the same database that changes one of its keys."""

import asyncio
import time
from contextlib import ExitStack
from random import Random

import msgspec
import pytest
from msgspec.structs import replace
from writer.test_starved_transactions import repeat
from writer.test_windows import beside_two_writers

from bucketlog import Conflict, Error, Unavailable
from bucketlog.protocol.proposals import Post, Proposal, Request
from bucketlog.protocol.records import Writes
from bucketlog.writer.key_order import KeyOrder
from bucketlog.writer.right_of_way import Claimed
from bucketlog.writer.waiting_room import WaitingRoom
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

LARGE = Random(0).randbytes(50_000).hex()
WRITES = {
    "small": lambda db: db.put("a/k", 1),
    "hefty": lambda db: db.put("a/k", LARGE[:20_000]),
    "large": lambda db: db.put("a/k", LARGE),
    "many keys": lambda db: db.commit(put={"a/k": 1} | {f"b/{n}": n for n in range(2500)}),
    "prefix in a commit": lambda db: db.commit(delete_prefix=["a/"], put={"other": 1}),
    "prefix": lambda db: db.delete_prefix("a"),
}


def attachments_of(node):
    return f"lineages/{node.db._checkout.local.view().position.lineage.hex()}/attachments/"


@pytest.fixture
def world():
    with World() as world:
        yield world


@pytest.mark.parametrize("later", ["small", "large", "many keys", "prefix in a commit"])
@pytest.mark.parametrize("earlier", WRITES)
@virtual
async def test_no_kind_of_write_overtakes_a_slow_one(world, earlier, later):
    laptop = await beside_two_writers(world)
    await laptop.run(WRITES["hefty"](laptop.db))
    slow = world.bucket.inject("latency", "PUT", client="laptop", seconds=0.8)
    first = laptop.spawn(WRITES[earlier](laptop.db))
    await asyncio.sleep(0.2)
    world.bucket.heal(slow)
    second = await laptop.run(WRITES[later](laptop.db))
    assert (await first).commit < second.commit


@pytest.mark.parametrize("earlier", WRITES)
@virtual
async def test_gathered_writes_of_a_key_land_in_order(world, earlier):
    db = (await world.start("laptop")).db
    await WRITES["hefty"](db)
    first, second = await asyncio.gather(WRITES[earlier](db), db.put("a/k", "last"))
    assert first.commit < second.commit
    assert (await db.get("a/k")).value == "last"


@virtual
async def test_a_write_that_waits_holds_back_its_other_keys_and_no_more(world):
    db = (await world.start("laptop")).db
    writes = db.put("k", LARGE), db.commit(put={"k": 1, "j": 1}), db.put("j", 2), db.put("free", 1)
    large, both, last, free = await asyncio.gather(*writes)
    assert free.commit < large.commit < both.commit < last.commit


@virtual
async def test_the_order_outlasts_a_write_that_is_cancelled_as_it_waits(world):
    db = (await world.start("laptop")).db
    world.bucket.inject("latency", "PUT", "lineages/", seconds=2)
    first, second, third = (asyncio.create_task(db.put("k", value)) for value in (LARGE, 1, 2))
    await asyncio.sleep(0.01)
    assert second.cancel()
    assert (await first).commit < (await third).commit


@virtual
async def test_small_writes_of_a_key_share_rounds_though_most_are_refused(world):
    db = (await world.start("laptop")).db
    began_at, stock = true_time(), db.commit(put={"n": 10, "large": LARGE})
    ends = await asyncio.gather(stock, *(db.add("n", -1, at_least=0) for _ in range(300)), return_exceptions=True)
    assert ends[1:11] == list(reversed(range(10)))
    assert all(isinstance(end, Conflict) for end in ends[11:])
    assert true_time() - began_at < 3


@virtual
async def test_in_an_outage_the_timeouts_of_a_line_do_not_add_up(world):
    db = (await world.start("laptop", timeout=10)).db
    world.bucket.inject("unsent", "PUT")
    began_at = true_time()
    ends = await asyncio.gather(*(db.put("k", LARGE) for _ in range(10)), return_exceptions=True)
    assert all(isinstance(end, Unavailable) for end in ends)
    assert true_time() - began_at < 21


@virtual
async def test_a_put_does_not_overtake_a_commit_that_is_put_off_for_another_key(world):
    node = await world.start("laptop")
    db, checkout = node.db, node.db._checkout
    claim = Claimed(b"x", b"y", checkout.client.clock.fine_time() + 3)
    await db.put("k", 0)
    await checkout.commit(Request(Writes([claim.key], [msgspec.json.encode(claim)])))
    first, second, free = await asyncio.gather(db.commit(put={"x": 1, "k": 1}), db.put("k", 2), db.put("free", 1))
    assert free.commit < first.commit < second.commit


@pytest.mark.parametrize("small_share", [0, 0.8])
@virtual
async def test_large_values_of_a_hot_key_share_rounds(world, small_share):
    laptop, random = await beside_two_writers(world), Random(1)
    began_at, values = true_time(), [n if random.random() < small_share else f"{n}{LARGE}" for n in range(50)]
    ends = await asyncio.gather(*(laptop.spawn(laptop.db.put("k", value)) for value in values))
    assert [end.commit for end in ends] == sorted(end.commit for end in ends)
    assert true_time() - began_at < 3


@virtual
async def test_a_line_that_moves_may_take_longer_than_the_timeout(world):
    db = (await world.start("laptop", timeout=5)).db
    world.bucket.inject("latency", "PUT", seconds=0.2)
    began_at = true_time()
    ends = await asyncio.gather(*(db.commit(delete_prefix=["a/"], put={f"a/{n}": n}) for n in range(60)))
    assert [end.deleted for end in ends] == [0] + [1] * 59
    assert true_time() - began_at > 10


@virtual
async def test_more_writes_than_may_be_under_way_wait_behind_large_ones(world):
    db = (await world.start("laptop")).db
    large = [WRITES["many keys"](db) for _ in range(6)]
    ends = await asyncio.gather(*large, *(db.put("a/k", n) for n in range(2100)))
    assert [end.commit for end in ends] == sorted(end.commit for end in ends)


@virtual
async def test_closing_ends_the_writes_that_wait(world):
    db = (await world.start("laptop")).db
    world.bucket.inject("hang", "PUT")
    writes = [asyncio.create_task(WRITES[kind](db)) for kind in ("prefix", "small", "prefix in a commit", "small")]
    await asyncio.sleep(1)
    await db.close()
    ended, _ = await asyncio.wait(writes, timeout=1)
    assert [isinstance(write.exception(), Error) for write in ended] == [True] * 4


@pytest.mark.parametrize("prefixes", [0, 1])
async def test_a_crowd_of_unrelated_wide_writes_is_not_compared_key_by_key(prefixes):
    """That took a minute of the loop's time."""
    order, began_at = KeyOrder(), time.thread_time()
    with ExitStack() as held:
        for n in range(1000):
            keys = [b"%d/%d" % (key, n) for key in range(2100)]
            request = Request(Writes(keys, [b"1"] * len(keys)), prefixes=[b"p/%d/" % n] * prefixes)
            assert order.take_turn(held.enter_context(order.place(request, is_wide=True)))
            assert time.thread_time() - began_at < 30


@virtual
async def test_commits_of_different_prefixes_that_add_to_one_counter_share_rounds(world):
    db, began_at = (await world.start("laptop")).db, true_time()
    commits = [db.commit(delete_prefix=[f"p/{n}/"], put={f"p/{n}/x": 1}, add={"n": 1}) for n in range(200)]
    await asyncio.gather(*commits, db.add("n"))
    assert true_time() - began_at < 3
    assert (await db.get("n")).value == 201


@pytest.mark.parametrize("is_wide_first", [True, False])
@pytest.mark.parametrize(
    "other",
    [
        Request(Writes([b"n"], [b"1"])),
        Request(patches=[(b"n", b"1")]),
        Request(prefixes=[b"n"]),
        Request(adds=[(b"n", b"1")], at_least=[(b"n", b"0")]),
        Request(adds=[(b"n", b"1")], at_most=[(b"n", b"9")]),
        Request(adds=[(b"n", b"1")], expect=[(b"n", 1)]),
    ],
)
async def test_only_plain_additions_pass_each_other(other, is_wide_first):
    order, addition = KeyOrder(), Request(adds=[(b"n", b"1")])
    both = [(addition, True), (other, bool(other.prefixes))]
    earlier, later = both if is_wide_first else reversed(both)
    with order.place(*earlier), order.place(*later) as place:
        assert not order.take_turn(place)


@virtual
async def test_unrelated_writes_do_not_keep_a_failing_line_waiting(world):
    laptop = await world.start("laptop", timeout=5)
    world.bucket.inject("unsent", "PUT", attachments_of(laptop))
    repeat(laptop, lambda db, n: db.put("tick", n), 1)
    began_at, commits = true_time(), [laptop.db.commit(delete_prefix=["k"], put={"k": LARGE}) for _ in range(10)]
    ends = await asyncio.gather(*map(laptop.spawn, commits), return_exceptions=True)
    assert all(isinstance(end, Unavailable) for end in ends)
    assert true_time() - began_at < 16


def test_a_cancellation_that_comes_first_gives_its_write_no_earlier_place():
    first, second = (Proposal(id * 16, 1, bytes(16), b"writer", Request(Writes([b"k"], [id]))) for id in (b"1", b"2"))
    cancellation, room = replace(second, request=None), WaitingRoom()
    for entries in [cancellation], [first, second]:
        room.admit(Post(b"writer", 60, entries), now=0)
    assert room.proposals() == [cancellation, first]
