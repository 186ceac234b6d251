"""One connection of `serve`, on a virtual bucket and clock."""

import asyncio
import json

import pytest
from support.rpc_client import Client
from support.upkeep import ON_REQUEST

from bucketlog import LeaseHeld
from bucketlog.api.database import checkout_of
from bucketlog.cli.rpc.messages import MOST_BYTES
from bucketlog.cli.rpc.methods import METHODS
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World


def with_a_client(test):
    @virtual
    async def run():
        with World(tuning=ON_REQUEST) as world:
            node = await world.start("server")
            await test(Client(node), node, (await world.start("other")).db)

    return lambda: run()


@with_a_client
async def test_reads_writes_and_questions(client, node, other):
    saved = await client.call("commit", put={"t/a": {"ms": 1, "by": "x"}, "t/b": {"ms": 2, "by": "x"}})
    assert await client.call("get_many", keys=["no", "t/a"]) == [
        {"key": "no", "value": None, "version": 0, **saved},
        {"key": "t/a", "value": {"ms": 1, "by": "x"}, "version": 1, **saved},
    ]
    assert [it["value"] for it in await client.call("scan", where=[["ms", ">", 1]], fields=["ms"])] == [{"ms": 2}]
    assert await client.call("scan", count=True) == {"count": 2, **saved}
    [group] = await client.call("scan", group_by="by", sum=["ms"])
    assert group == {"group": {"by": "x"}, "count": 2, "sum": {"ms": 3}, **saved}
    assert await client.call("ls") == [{"name": "t/", **saved}]
    client.send("scan", where=[["sm", ">", 1]])
    assert "'sm'" in (await client.lines.get())["note"]["warnings"][0]
    await asyncio.sleep(100)
    assert (await client.call("add", key="n", amount=2))["totals"] == {"n": 2}
    assert (await client.call("delete_prefix", prefix="t/"))["deleted"] == 2
    assert len(await client.call("scan", at="1m")) == len(await client.call("log", limit=2)) == 2
    client.send("put", key="n", value=0, if_absent=True)
    error = (await client.lines.get())["error"]
    assert error["code"] == 4 and error["data"].items() >= {"error": "Conflict", "exit_code": 4, "key": "n"}.items()


@with_a_client
async def test_a_call_may_choose_its_freshness(client, node, other):
    await client.call("get", key="a")
    node.machine.world.bucket.inject("outage")
    assert (await client.call("get", key="a"))["version"] == 0
    assert await client.call("get", key="a", max_staleness=0) == await client.call("get", key="a") == "Unavailable"
    assert (await client.call("get", key="a", max_staleness=None))["version"] == 0


@with_a_client
async def test_a_connections_writes_keep_their_order_share_rounds_and_hold_up_no_other(client, node, other):
    await client.call("put", key="first", value=1)
    bucket, began_at = node.machine.world.bucket, true_time()
    slow = bucket.inject("hold", "PUT", "lineages/", when=lambda key: "/attachments/" in key)
    ids = [client.send("put", key="data", value="x" * 100_000), client.send("get", key="data")]
    ids += [client.send("put", key="data", value=0), *(client.send("add", key=f"n/{n % 2}") for n in range(200))]
    await slow.reached()
    free = await Client(node).call("put", key="free", value=1)
    bucket.heal(slow)
    replies = {reply["id"]: reply["result"] for reply in [await client.lines.get() for _ in ids]}
    assert replies.pop(ids[1])["version"] == free["commit"] + 1
    assert [result["commit"] - free["commit"] for _, result in sorted(replies.items())] == list(range(1, 203))
    assert true_time() - began_at < 3


@with_a_client
async def test_calls_on_one_key_keep_their_order_and_others_overtake(client, node, other):
    await client.call("sync")
    ids = [client.send("put", key="a", value=n) for n in range(5)]
    ids.insert(0, client.send("get", key="b"))
    ids += client.send("get", key="a"), client.send("scan"), client.send("get", key="b"), client.send("delete", key="a")
    client.input.feed_eof()
    replies = [await client.lines.get() for _ in ids]
    assert [reply["id"] for reply in replies] == ids
    assert replies[-4]["result"]["value"] == replies[-3]["result"][0]["value"] == 4


@with_a_client
async def test_bad_messages_get_errors_and_the_connection_goes_on(client, node, other):
    put = b'{"jsonrpc": "2.0", "id": 7, "method": "put", '
    for line, id, code in [
        (b"{", None, -32700),
        (b"\xff", None, -32700),
        (b"[" * 100_000, None, -32700),
        (b" " * 3 * MOST_BYTES + put + b'"params": {"key": "a", "value": 1}}', None, -32600),
        (b"[]", None, -32600),
        (b"5", None, -32600),
        (b'{"id": 7, "method": "get"}', 7, -32600),
        (b'{"jsonrpc": "2.0", "id": [], "method": "sync"}', None, -32600),
        (b'{"jsonrpc": "2.0", "id": 7, "method": "close"}', 7, -32601),
        (put + b'"params": {"key": "a", "value": "\\ud800"}}', 7, -32700),
        (put + b'"params": {"key": "a", "value": 1, "value": 2}}', 7, -32700),
        (put + b'"params": {"key": "a", "value": 1}, "if_version": 3}', 7, -32600),
        (put + b'"params": ["a", 1]}', 7, -32602),
        (put + b'"params": {"key": "a"}}', 7, -32602),
        (put + b'"params": {"key": "a", "value": 1, "if_verison": 3}}', 7, -32602),
        (put + b'"params": {"key": "a", "value": 1, "lease": "x"}}', 7, -32602),
    ]:
        reply = await client.exchange(line)
        assert (reply["id"], reply["error"]["code"], reply["error"]["data"]["exit_code"]) == (id, code, 2), line[:99]
    assert await client.call("scan") == []


@with_a_client
async def test_no_wrong_type_of_parameter_is_taken_for_a_bug(client, node, other):
    fitting = {"key": "a", "keys": [], "value": 1, "fields": {}, "prefix": "p", "id": "a", "name": "n"}
    fitting["id_prefix"] = "none"
    await client.call("jobs.submit", name="job")
    for name, method in METHODS.items():
        for parameter in method._names:
            for wrong in None, True, -1, 1.5, "x", [[]], {"a": {}}:
                params = {needed: fitting.get(needed, 0) for needed in method._required}
                params |= ({"timeout": 0} if name == "jobs.wait_many" else {}) | {parameter: wrong}
                (client := Client(node)).send(name, **params)
                assert (await client.lines.get()).get("error", {}).get("code") != -32603, (name, params)
                client.input.feed_eof()
                await client.serving
                fitting["name"] += "n"


@with_a_client
async def test_batches_and_notifications(client, node, other):
    put = {"jsonrpc": "2.0", "method": "put", "params": {"key": "a", "value": 1}}
    get = {"jsonrpc": "2.0", "id": "x", "method": "get", "params": {"key": "a"}}
    found, refused = await client.exchange(json.dumps(put).encode() + b"\n\n" + json.dumps([put, get, 1]).encode())
    assert (found["id"], found["result"]["version"], refused["error"]["code"]) == ("x", 2, -32600)


@with_a_client
async def test_an_answer_that_is_too_large_is_an_error_and_never_a_part(client, node, other):
    await node.db.put("a", "x" * (MOST_BYTES // 8))
    assert await client.call("get_many", keys=["a"] * 10_000) == "InvalidInput"


@with_a_client
async def test_a_watch_marks_the_end_of_each_commit_and_its_own(client, node, other):
    await asyncio.gather(other.commit(put={"t/a": 1, "t/b": 1, "u": 1}), other.commit(put={"t/c": 1, "t/d": 1}))
    assert await client.call("watch", prefix="t/", after=0, through=2) == {"commit": 0}
    events = [(await client.lines.get())["params"] for _ in range(5)]
    assert [it.get("ends_commit", it["event"]) for it in events] == [False, True, False, True, "end"]
    await client.call("watch")
    assert await client.call("cancel", id=2) is True
    assert (await client.lines.get())["params"].items() >= {"id": 2, "event": "error"}.items()


@with_a_client
async def test_a_client_that_does_not_read_holds_up_only_itself_and_misses_nothing(client, node, other):
    await client.call("watch")
    client.is_reading.clear()
    for _ in range(2000):
        client.send("get", key="a")
    assert (await Client(node).call("commit", put={f"k{n}": n for n in range(500)}))["commit"] == 1
    await asyncio.sleep(10)
    assert client.lines.qsize() < 5
    client.is_reading.set()
    assert sum(["result" in await client.lines.get() for _ in range(2500)]) == 2000


@with_a_client
async def test_a_client_that_has_gone_costs_no_reads_and_its_queued_writes_are_dropped(client, node, other):
    client.send("put", key="a", value=1)
    for _ in range(100):
        client.send("sync")
    client.is_dead = True
    client.input.feed_eof()
    await client.serving
    assert node.machine.world.bucket.count("GET", "head") < 50 and not await node.db.get("a")


@with_a_client
async def test_a_checkout_on_demand_fetches_or_fails(client, node, other):
    await other.commit(put={f"t/{n:03}": {"n": n} for n in range(900)})
    await other.snapshot()
    await (thin := node.machine.world.machine("thin").new_node()).join(on_demand=True)
    await thin.open()
    client, keys = Client(thin), [f"t/{n:03}" for n in range(300)]
    assert [it["value"]["n"] for it in await client.call("get_many", keys=keys)] == list(range(300))
    node.machine.world.bucket.inject("internal", "GET", "lineages/")
    assert await client.call("get_many", keys=["t/500"]) == await client.call("scan") == "Unavailable"
    node.machine.world.bucket.heal()
    assert len(await client.call("scan", end="t/600")) == 600
    assert (await client.call("scan", where=[["n", ">", 9]], count=True))["count"] == 890


@with_a_client
async def test_a_lease_lasts_only_while_its_client_asks(client, node, other):
    generation = (await client.call("lease", name="x", ttl=6))["generation"]
    named, fenced = {"name": "x", "generation": generation}, {"lease": "x", "generation": generation}
    for _ in range(10):
        await asyncio.sleep(2)
        asked_at, renewed = true_time(), await client.call("lease.renew", **named)
    assert "commit" in await client.call("put", key="a", value=1, **fenced)
    async with other.lease("x", ttl=6, wait=None):
        assert asked_at + renewed["left_s"] < true_time() < asked_at + 12
    assert await client.call("put", key="a", value=2, **fenced) == "LeaseLost"
    assert await client.call("lease.renew", **named) == await client.call("lease.release", **named) == "LeaseLost"
    assert (await client.call("get", key="a"))["value"] == 1


@with_a_client
async def test_a_connection_that_drops_lets_the_ttl_run_out(client, node, other):
    asked_at, lease = true_time(), await client.call("lease", name="x", ttl=6)
    client.input.feed_eof()
    await client.serving
    assert "generation" in await Client(node).call("lease", name="x", ttl=6, wait=None)
    assert true_time() > asked_at + max(6, lease["left_s"])
    await node.db.close()
    with pytest.raises(LeaseHeld):
        await other.lease("x", ttl=6).__aenter__()


@with_a_client
async def test_a_lease_fences_only_its_own_clients_writes_that_name_it(client, node, other):
    generation, second = (await client.call("lease", name="x", ttl=6))["generation"], Client(node)
    assert await second.call("lease", name="x", ttl=6) == "LeaseHeld"
    assert await second.call("lease.release", name="x", generation=generation) == "LeaseLost"
    await other.break_lease("x")
    assert await client.call("add", key="a", lease="x", generation=generation) == "LeaseLost"
    assert [(await each.call("add", key="a"))["totals"] for each in (client, second)] == [{"a": 1}, {"a": 2}]
    assert await client.call("lease.release", name="x", generation=generation) == "LeaseLost"


@with_a_client
async def test_a_wait_for_a_job_holds_up_no_call(client, node, other):
    assert (await client.call("jobs.submit", name="job", id="one", queue="slow"))["state"] == "pending"
    client.send("jobs.wait", id="one")
    assert [job["id"] for job in await client.call("jobs.list", queue="slow")] == ["one"]
    await other.jobs.cancel("one")
    assert (await client.lines.get())["result"]["state"] == "cancelled"


@with_a_client
async def test_every_time_may_be_text(client, node, other):
    for value in "old", "new":
        await asyncio.sleep(120)
        await client.call("commit", put={"a": value}, submit=[{"name": "job", "id": value}], message=value)
    assert (await client.call("get_at", key="a", commit="1m"))["value"] == "old"
    assert [it["message"] for it in await client.call("log", since="2020-01-01", until="1m")] == ["old"]
    assert [it["id"] for it in await client.call("jobs.list", since="1m")] == ["new"]
    assert await client.call("log", since="lately") == await client.call("show", commit="1m") == "InvalidInput"


@pytest.mark.parametrize("stage", ["unsent", "posted"])
@pytest.mark.parametrize("successor", ["a client", "a process", "a process beside a paused server"])
@virtual
async def test_a_dead_clients_write_never_lands_on_the_checkouts_next(stage, successor):
    async def keep_writing(db):
        while True:
            await db.commit(add={"n": 1})

    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        for other in [await world.start(f"m{n}") for n in range(8)]:
            other.spawn(keep_writing(other.db))
        node, next = await world.start("a"), await world.start("a")
        await asyncio.sleep(2)
        client, value = Client(node), "old" * (100_000 if stage == "unsent" else 1)  # which is uploaded first
        held = world.bucket.inject("hold", "PUT", "lineages/" if stage == "unsent" else "", client="a")
        client.send("put", key="k", value=value)
        await held.reached(1)
        world.bucket.faults.remove(held)
        client.is_dead = True
        if "paused" in successor:
            node.pause()
        await (Client(node).call("put", key="k", value="new") if successor == "a client" else next.db.put("k", "new"))
        held.release()
        node.resume()
        await asyncio.sleep(3)
        assert (await next.db.get("k")).value == "new"


@with_a_client
async def test_a_living_clients_slow_write_is_saved_once_beside_another_process(client, node, other):
    neighbour = await (world := node.machine.world).start("server")
    held = world.bucket.inject("hold", "PUT", "head", client="server", count=1)
    client.send("add", key="n")
    await held.reached(1)
    node.pause()
    await neighbour.db.add("n")
    began_at = true_time()
    await neighbour.db.add("n")
    assert true_time() < began_at + 1
    held.release()
    node.resume()
    assert (await client.lines.get())["result"]["totals"] == {"n": 3}


@with_a_client
async def test_a_watch_gives_a_write_that_was_sent_after_it(client, node, other):
    for value in range(3):
        client.send("put", key="a", value=value)
    watch, put = client.send("watch", prefix="t"), client.send("put", key="t", value=1)
    replies = {it.get("id"): it.get("result") for it in [await client.lines.get() for _ in range(5)]}
    assert replies[watch]["commit"] == 3 and replies.get(put, {"commit": 4})["commit"] == 4


@with_a_client
async def test_no_call_overtakes_an_earlier_one_that_it_could_tell_from(client, node, other):
    await client.call("jobs.submit", name="job", id="one")
    await client.call("jobs.cancel", id="one")
    node.machine.world.bucket.inject("latency", client="server", seconds=0.2)
    for method, params in [
        ("sync", {}),
        ("get", {"key": "a", "max_staleness": 0}),
        ("jobs.wait", {"id": "one"}),
        ("lease", {"name": "x", "ttl": 6}),
    ]:
        ids = [client.send(method, **params), client.send("get", key="a", max_staleness=None)]
        assert [(await client.lines.get())["id"] for _ in ids] == ids, method
    async with other.lease("y", ttl=6):
        client.send("lease", name="y", ttl=6, wait=None)
        assert "commit" in await client.call("put", key="a", value=1)


@with_a_client
async def test_an_ending_server_refuses_what_it_has_no_time_for(client, node, other):
    node.machine.world.bucket.inject("latency", "PUT", client="server", seconds=0.3)
    ids = [client.send("jobs.submit", name="job") for _ in range(300)]  # each waits for the end of the last
    await client.server.finish()
    replies = [client.lines.get_nowait() for _ in ids]
    await other.sync()
    saved = len(await other.jobs.list())
    assert all("result" in reply for reply in replies[:saved])
    assert {reply["error"]["data"]["error"] for reply in replies[saved:]} == {"Unavailable"}


@with_a_client
async def test_a_call_that_is_nested_too_deeply_is_refused_under_its_id(client, node, other):
    for depth in *range(900, 1000, 3), 1500, 100_000:
        deep = b"[" * depth + rb'"]\"\\"' + b"]" * depth
        line = b'{"jsonrpc": "2.0", "method": "commit", "params": {"delete": %b}, "id": 7}' % deep
        reply = await asyncio.wait_for(client.exchange(line), 60)
        assert (reply["id"], reply["error"]["data"]["error"]) == (7, "InvalidInput"), depth


@with_a_client
async def test_a_few_large_writes_hold_up_no_renewal(client, node, other):
    generation = (await client.call("lease", name="x", ttl=6))["generation"]
    node.machine.world.bucket.inject("hold", "PUT", "lineages/", client="server")
    for n in range(6):
        client.send("put", key=f"k{n}", value="x" * (MOST_BYTES // 5))
    assert "left_s" in await client.call("lease.renew", name="x", generation=generation)


@with_a_client
async def test_a_holders_unanswered_calls_are_bounded(client, node, other):
    generation = (await client.call("lease", name="x", ttl=6))["generation"]
    node.machine.world.bucket.inject("hold", "PUT", "lineages/", client="server")
    client.send("put", key="k", value="x" * (MOST_BYTES // 5))
    client.send("get", key="k")  # which the rest wait for
    ids = [client.send("put", key="k", value="x" * (MOST_BYTES - 1000)) for _ in range(8)]
    refusal = await client.lines.get()
    assert refusal["id"] == ids[-1] and "MiB of calls unanswered" in refusal["error"]["message"]
    assert "left_s" in await client.call("lease.renew", name="x", generation=generation)


QUEUED_READS = [("get", {"key": "a"}), ("scan", {}), ("sync", {}), ("jobs.wait", {"id": "no"}), ("watch", {})]


@with_a_client
async def test_ordered_reads_share_their_trips(client, node, other):
    await client.call("sync")
    node.machine.world.bucket.inject("latency", client="server", seconds=0.1)
    for method, params in QUEUED_READS:
        saved = await other.put("a", method)
        began_at, ids = true_time(), [client.send(method, **params, max_staleness=0) for _ in range(100)]
        replies = [await client.lines.get() for _ in ids]
        assert [it["id"] for it in replies if "result" in it] == ids and true_time() - began_at < 2, method
        assert all(it["result"]["commit"] == saved.commit for it in replies if isinstance(it["result"], dict))


@with_a_client
async def test_queued_calls_share_one_timeout_in_an_outage(client, node, other):
    await client.call("sync")
    node.machine.world.bucket.inject("outage")
    await asyncio.sleep(10)
    for calls in QUEUED_READS * 3, [("lease", {"name": name}) for name in "abc"]:
        began_at, ids = true_time(), [client.send(method, **params) for method, params in calls]
        assert all(["error" in await client.lines.get() for _ in ids]) and true_time() - began_at < 35


@with_a_client
async def test_a_watch_holds_up_only_the_reads_of_its_own_keys(client, node, other):
    await client.call("sync")
    node.machine.world.bucket.inject("outage")
    watch = client.send("watch", prefix="t/", max_staleness=0)
    inside, outside = (client.send("get", key=key, max_staleness=None) for key in ("t/a", "a"))
    assert [(await client.lines.get())["id"] for _ in range(3)] == [outside, watch, inside]


@with_a_client
async def test_writes_that_wait_their_turn_pass_no_rewind(client, node, other):
    await client.call("put", key="k", value="good")
    (bucket := node.machine.world.bucket).inject("unsent", "PUT", client="server")
    put = {"jsonrpc": "2.0", "id": 0, "method": "put", "params": {"key": "k", "value": "late"}}
    for message in [put, put], put:
        client.input.feed_data(json.dumps(message).encode() + b"\n")
    await asyncio.sleep(6)
    await other.rewind(1)
    bucket.heal()
    replies = [*await client.lines.get(), await client.lines.get()]
    assert ["error" in reply and reply["error"]["data"]["error"] for reply in replies] == ["Conflict"] * 3
    assert (await client.call("get", key="k"))["value"] == "good"
    assert (await client.call("put", key="k", value="new"))["commit"] == 3


@pytest.mark.parametrize("is_backed_up", [False, True])
@virtual
async def test_a_write_that_has_not_yet_been_read_passes_no_rewind(is_backed_up, monkeypatch):
    if is_backed_up:
        monkeypatch.setattr("bucketlog.cli.rpc.channels.MOST_BYTES", 1000)
        monkeypatch.setattr("bucketlog.cli.rpc.channels._CAUGHT_UP_BYTES", 500)
    with World() as world:
        client, other = Client(await world.start("server")), await world.start("other")
        await client.call("put", key="k", value="good")
        world.bucket.inject("unsent", "PUT", client="server")
        ids = [client.send("put", key="k", value="late") for _ in range(300)]
        await asyncio.sleep(6)
        await other.db.rewind(1)
        client.send("put", key="k", value="perhaps held up at the client")
        world.bucket.heal()
        assert not any(["result" in await client.lines.get() for _ in ids])
        assert ("result" in await client.lines.get()) is not is_backed_up
        assert await client.call("put", key="k", value="new") != "Conflict"


@with_a_client
async def test_a_neighbour_does_not_cancel_the_slow_write_of_a_living_client(client, node, other):
    neighbour = await (world := node.machine.world).start("server")
    slow = world.bucket.inject("hold", "PUT", client="server")
    client.send("add", key="n")
    await slow.reached(1)
    async with asyncio.timeout(0.5):
        await checkout_of(neighbour.db).settle_abandoned_writes()


@with_a_client
async def test_a_stopped_servers_write_holds_up_only_the_first_process_after_it(client, node, other):
    held = (world := node.machine.world).bucket.inject("hold", "PUT", "head", client="server", count=1)
    client.send("add", key="n")
    await held.reached(1)
    node.pause()
    await (await world.start("server")).db.add("n")
    later = await world.start("server")
    async with asyncio.timeout(1):
        await later.db.add("n")
    node.resume()


@virtual
async def test_reads_of_leases_wait_out_an_outage_together():
    with World() as world:
        client = Client(await world.start("server", timeout=3))
        await client.call("sync")
        world.bucket.inject("outage")
        await asyncio.sleep(30)
        async with asyncio.timeout(6):
            for _ in [client.send("leases") for _ in range(5)]:
                assert (await client.lines.get())["error"]["data"]["error"] == "Unavailable"


@with_a_client
async def test_a_status_that_waits_its_turn_reports_an_outage(client, node, other):
    node.machine.world.bucket.inject("outage")
    for _ in [client.send("status") for _ in range(3)]:
        assert (await client.lines.get())["result"]["state"] == "unreachable"


@with_a_client
async def test_runners_can_be_steered(client, node, other):
    assert await client.call("runners.pause", name="ci", message="its disk") is True
    assert [(it["machine"], it["by"]) for it in await client.call("runners.aside")] == [("ci", "server")]
    assert await client.call("runners.resume", name="ci") is await client.call("runners.reload") is True
    assert await client.call("runners.list") == await client.call("jobs.retry_many", runner="ci") == []


@with_a_client
async def test_jobs_can_be_watched(client, node, other):
    await client.call("jobs.watch", state=["cancelled"])
    await other.jobs.submit("job", "a")
    await other.jobs.cancel("a")
    event = (await client.lines.get())["params"]
    assert event.items() >= {"event": "job", "state": "cancelled", "ends_commit": True}.items()
    assert (event["id"], event["job"]) == (1, "a")


@with_a_client
async def test_a_pipeline_can_be_replaced_and_waited_for(client, node, other):
    await client.call("jobs.submit", name="job", id="old/a", group="pr")
    assert [it["state"] for it in await client.call("jobs.wait_many", id_prefix="old/", timeout="1s")] == ["pending"]
    waiting = client.send("jobs.wait_many", id_prefix="old/")
    client.send("commit", submit=[{"name": "job", "id": "new/a", "group": "pr", "supersede": True}])
    replies = {it["id"]: it["result"] for it in (await client.lines.get(), await client.lines.get())}
    assert [it["superseded_by"] for it in replies[waiting]] == ["new/a"]


@virtual
async def test_conditions_edits_of_lists_and_sorts():
    with World() as world:
        client = Client(await world.start("a"))
        await client.call("commit", put={"a": {"n": 1}, "b": {"n": 2}})
        claim = {"key": "a", "append": {"labels": ["bug"]}, "where": [["labels", "missing"]], "if_exists": True}
        assert "commit" in await client.call("patch", **claim) and await client.call("patch", **claim) == "Conflict"
        assert [record["key"] for record in await client.call("scan", sort=["-n"])] == ["b", "a"]
        assert [record["key"] for record in await client.call("scan", where=[["labels", "has", "bug"]])] == ["a"]


@with_a_client
async def test_a_scan_gives_each_record_as_a_get_does_or_refuses_them_all(client, node, other):
    odd = ['"', "\\", "\n", "%d", "\x7f\u2028é", "\ufeff"]
    await node.db.commit(put={f"{text}/{n}": {text: [n / 7, 2**70, None]} for text in odd for n in range(9)})
    found = await client.call("scan", reverse=True)
    assert len(found) == 54 and found == await client.call("get_many", keys=[it["key"] for it in found])
    await node.db.commit(put={f"large/{n}": "x" * (MOST_BYTES // 4 - 10) for n in range(4)})
    assert len(await client.call("scan", prefix="large/", limit=3)) == 3
    assert await client.call("scan", prefix="large/") == "InvalidInput"
