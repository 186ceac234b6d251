"""`python tools/cold_herd.py [RUNNERS [SEED]]` models cold starts within one second, beside the everyday load.

It runs the product on the simulation's clock, at the `s3` profile's latency and rate limits, so CPU takes no time.
"""

import asyncio
import json
import sys
from random import Random

from bucketlog_lab.bench.dataset import seeded_record
from bucketlog_lab.bench.report import quantile
from bucketlog_lab.machine import allow_many_files
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.loop import run, true_time
from bucketlog_lab.simulation.world import Node, World

RECORDS, LAYERS, LAYER_RECORDS = 100_000, 5, 4000
WATCHERS = 30
OTHER_POLLS_PER_S = 1875  # of the rest of the fleet, which here does not slow down when it is throttled
COMMITS_PER_S, PHASE_S = 10, 8


async def filled(world: World) -> Node:
    writer, file = await world.start("writer"), world.folder / "records.jsonl"
    records = (seeded_record(number, large=True) for number in range(RECORDS))
    file.write_text("".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in records))
    await writer.run(writer.db.import_file(file))
    for layer in range(LAYERS):
        numbers = range(layer * LAYER_RECORDS, (layer + 1) * LAYER_RECORDS)
        await writer.run(writer.db.commit(put=dict(seeded_record(RECORDS + number, large=True) for number in numbers)))
        await writer.run(writer.db.snapshot())
    return writer


async def main(runners: int, seed: int) -> None:
    random, lags = Random(seed), list[float]()

    async def watch(node: Node) -> None:
        async for change in node.db.watch("everyday"):
            lags.append(true_time() - change.value)

    async def poll(node: Node) -> None:
        while True:
            node.spawn(node.bucket.get("head", length=1, timeout_s=5))
            await asyncio.sleep(1 / OTHER_POLLS_PER_S)

    async def visible_p99_s() -> float:
        lags.clear()
        for _ in range(COMMITS_PER_S * PHASE_S):
            writer.spawn(writer.db.put("everyday", true_time()))
            await asyncio.sleep(1 / COMMITS_PER_S)
        while len(lags) < WATCHERS * COMMITS_PER_S * PHASE_S:
            await asyncio.sleep(0.1)
        return quantile(lags, 0.99)

    async def start_cold(node: Node) -> float:
        await asyncio.sleep(random.random())
        began_at, (key, value) = true_time(), seeded_record(random.randrange(RECORDS), large=True)
        await node.join(on_demand=True)
        async with await node.open() as db:
            if (await db.get(key)).value != value:
                raise AssertionError(f"{node.name} misread {key}")
            await db.put(f"{key}.result", 1)
            return true_time() - began_at

    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        writer = await filled(world)
        for number in range(WATCHERS):
            (node := await world.start(f"watcher{number}")).spawn(watch(node))
        (node := world.machine("others").new_node()).spawn(poll(node))
        usual_s = await visible_p99_s()
        nodes = [world.machine(f"runner{number}").new_node() for number in range(runners)]
        starts = asyncio.gather(*(node.spawn(start_cold(node)) for node in nodes))
        beside_s, seconds = await visible_p99_s(), await starts
        reads = sum(sent.client.startswith("runner") and sent.method != "PUT" for sent in world.bucket.requests)
        print(f"saved: p50 {quantile(seconds, 0.5):.2f} s, p99 {quantile(seconds, 0.99):.2f} s")
        print(f"reads for each: {reads / runners:.0f}")
        print(f"others' visible p99: {beside_s:.2f} s, where it is usually {usual_s:.2f} s")


if __name__ == "__main__":
    allow_many_files()
    given = list(map(int, sys.argv[1:]))
    run(main(*given, *(600, 0)[len(given) :]))
