"""Open bugs in which a call outlasts its limit, or loses to others every time."""

import pytest
from open_bugs import expect, expect_no, open_bug
from support.busy_transactions import repeat, summing_up
from support.lease_outages import is_replaced_by_a_lone_watcher
from support.lease_stage import TTL
from support.rpc_client import Client

from bucketlog import Conflict, Unavailable
from bucketlog_lab.simulation import true_time, virtual


@open_bug("other-01")
@virtual
async def test_a_transaction_of_twelve_seconds_gets_through_beside_plain_writes(world):
    a = await world.start("a", timeout=80)
    repeat(await world.start("b"), lambda db, n: db.put("n", n), 0.5)
    with expect_no(Conflict):
        await a.run(a.db.transact(summing_up(["n"], 12)))


@open_bug("loose-04")
def test_no_takeover_is_late_while_half_of_all_requests_fail():
    for seed in range(163, 1163):  # the first is late, unless a change shifts the draws
        expect(is_replaced_by_a_lone_watcher(seed, 0.5, TTL + 15), f"seed {seed} was late")


@open_bug("stalls-01")
@virtual
async def test_a_wait_keeps_to_its_limit_at_a_silent_bucket(world):
    a = await world.start("a", follow=False)
    world.bucket.inject("hold")
    began_at = true_time()
    with pytest.raises(Unavailable):
        await a.run(a.db.jobs.wait("one", 1))
    expect((took_s := true_time() - began_at) < 6, f"it took {took_s:.0f} s")


@open_bug("aspen-05")
@virtual
async def test_a_connection_shares_rounds_though_it_reads_each_key_between_two_writes(world):
    client, began_at = Client(await world.start("server")), true_time()
    world.bucket.inject("latency", "PUT", seconds=0.1)
    for key in map(str, range(100)):
        client.send("put", key=key, value=1)
        client.send("get", key=key)
        client.send("put", key=key, value=2)
    results = [(await client.lines.get())["result"] for _ in range(300)]
    assert [result["value"] for result in results if "value" in result] == [1] * 100
    expect((took_s := true_time() - began_at) < 3, f"it took {took_s:.0f} s")


@open_bug("aspen-05")
@virtual
async def test_an_outage_costs_such_a_connection_only_the_timeouts_of_one_key(world):
    client, began_at = Client(await world.start("server", timeout=30)), true_time()
    world.bucket.inject("outage")
    for key in map(str, range(20)):
        client.send("put", key=key, value=1)
        client.send("get", key=key)
        client.send("put", key=key, value=2)
    assert all(["error" in await client.lines.get() for _ in range(60)])
    expect((took_s := true_time() - began_at) < 100, f"it took {took_s:.0f} s")
