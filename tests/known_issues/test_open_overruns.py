"""Open bugs in which a call outlasts its limit, or loses to others every time."""

import asyncio
import time

import pytest
from cli.test_rpc import Client
from leases.test_outages import TTL, is_replaced_by_a_lone_watcher
from on_demand.on_demand_stores import on_demand, rows
from open_bugs import expect, expect_no, open_bug
from writer.test_starved_transactions import repeat, summing_up

from bucketlog import Conflict, Error
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.store import Fault


@open_bug("other-01")
@virtual
async def test_a_transaction_of_twelve_seconds_gets_through_beside_plain_writes(world):
    a = await world.start("a", timeout=80)
    repeat(await world.start("b"), lambda db, n: db.put("n", n), 0.5)
    with expect_no(Conflict):
        await a.run(a.db.transact(summing_up(["n"], 12)))


@open_bug("lead-16")
@virtual
async def test_a_transaction_waits_for_the_bucket_for_one_timeout_in_all(world):
    a = await world.start("a", follow=False, timeout=20)
    world.bucket.inject("unsent", "PUT")
    asyncio.get_running_loop().call_later(14, world.bucket.heal, world.bucket.inject("unsent", "GET"))
    began_at = true_time()
    with pytest.raises(Error):
        await a.run(a.db.transact(summing_up(["n"], 0)))
    expect((took_s := true_time() - began_at) < 23, f"it took {took_s:.0f} s")


@open_bug("dusk-03")
@virtual
async def test_a_write_in_an_exit_handler_keeps_to_its_timeout(world, monkeypatch):
    world.waits_for_spares = False
    monkeypatch.setattr("bucketlog.replica.spares.is_too_late_to_hold_exit", lambda: True)
    a = await world.start("a", follow=False, timeout=2)
    world.bucket.inject("slow_down", "PUT", "lineages/")
    began_at = true_time()
    await a.run(a.db.put("k", 1))
    expect((took_s := true_time() - began_at) < 3, f"it took {took_s:.0f} s")


@open_bug("loose-04")
def test_no_takeover_is_late_while_half_of_all_requests_fail():
    for seed in range(163, 1163):  # the first is late, unless a change shifts the draws
        expect(is_replaced_by_a_lone_watcher(seed, 0.5, TTL + 15), f"seed {seed} was late")


@open_bug("tide-07")
@virtual
async def test_combiners_that_cannot_fetch_a_file_keep_no_full_checkout_from_writing(world):
    world.bucket.profile = "s3"
    full = await world.start("full", follow=False)
    await full.db.commit(put=rows("p/", range(9000)))
    await full.db.snapshot()
    await full.db.gc(keep_history=0)
    for name in "defg":
        node = await on_demand(world, name, keep=["w/"])
        await node.run(node.db.put("w/1", 0))
        world.bucket.inject("slow_down", "GET", client=name, when=lambda key: "/parts/" in key)
        repeat(node, lambda db, n: db.put("w/1", n))
    world.bucket.distances_s["full"] = 0.1
    for key in rows("p/", range(1000, 7000, 1000)):
        await asyncio.sleep(3)
        saved, _ = await asyncio.wait([full.spawn(full.db.put(key, 1))], timeout=8)
        expect(saved, "a put was still waiting after 8 s")


@open_bug("pier-02")
@virtual
async def test_served_reads_of_leases_wait_out_an_outage_together(world):
    client = Client(await world.start("server", timeout=3))
    await client.call("sync")
    world.bucket.inject("outage")
    await asyncio.sleep(30)
    began_at = true_time()
    for _ in [client.send("leases") for _ in range(5)]:
        await client.lines.get()
    expect((took_s := true_time() - began_at) < 6, f"the last was answered after {took_s:.0f} s")


@open_bug("stalls-01")
@pytest.mark.parametrize("words", ["job wait one -w 1", "lock x -w 1 -- true"])
def test_a_wait_keeps_to_its_limit_in_an_outage(cli, store, words):
    store.set_faults([Fault("outage")])
    began_at = time.monotonic()
    assert cli.start("--timeout", "10", *words.split()).wait() in (5, 7)
    expect((took_s := time.monotonic() - began_at) < 6, f"it took {took_s:.0f} s")
