"""One cloud checkout makes a huge write in a quiet store, and then another amid a steady stream of small commits.

The small commits go on until the second write has ended. They touch other keys, or new ones under a deleted prefix.
For `gc`, the first write leaves that many old posts, and the second collects them.
"""

import argparse
import asyncio
import io
import math
from typing import Any

import msgspec

from bucketlog import Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.proposals import new_id
from bucketlog.tasks import run_each
from bucketlog_lab.bench import closed_loop, commands, dataset
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.layout import Layout
from bucketlog_lab.bench.records import Outcome, Results, Write
from bucketlog_lab.bench.report import Report
from bucketlog_lab.bench.trial import Scenario, run_trial
from bucketlog_lab.fleet.harness import count

LOOK_S = 0.1
GIVE_UP_S = 300.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=10, writers=32)
    parser.add_argument("--rate", type=count, default=50, help="small commits a second (%(default)s)")
    parser.add_argument("--big-records", type=count, default=200_000, help="(%(default)s)")
    parser.add_argument("--noise-bytes", type=count, help="more in each of their values (none)")
    parser.add_argument(
        "--by", choices=["commit", "transact", "import", "del-prefix", "gc"], default="commit", help="(%(default)s)"
    )


def prefix(actor: Actor, label: str) -> str:
    return f"{dataset.BUSY_AREA}/{actor.run}/{label}/"


async def prepare(actor: Actor) -> None:
    await actor.open(follow=True)
    if actor.index == 0 and actor.options["by"] == "del-prefix":
        for label in "alone", "big":
            await actor.save({f"{prefix(actor, label)}{n}": n for n in range(actor.options["big_records"])})


async def leave_posts(actor: Actor) -> None:
    client = checkout_of(actor.db).client
    ids = (new_id(0, 1, actor.random) for _ in range(actor.options["big_records"]))
    await run_each(ids, lambda id: client.create(names.new_post(0, id, 1, actor.random), b"expired"), at_once=150)
    await asyncio.sleep(client.env.tuning.proposal_lifetime_s)


async def write_big(actor: Actor, label: str) -> None:
    if actor.options["by"] == "gc":
        with actor.writing(Write(actor.index, 0.0, {actor.key(1): actor.value()}, label=label)) as write:
            if label == "alone":
                await leave_posts(actor)
            else:
                actor.trace.notes["deleted"] = (await actor.db.gc()).objects
            write.commit = (await actor.db.commit(put=write.put)).commit  # which marks its end in the log
    elif actor.options["by"] == "del-prefix":
        await commands.delete_prefix(actor, prefix(actor, label), label)
    else:
        await put_many(actor, label)


async def write_small(actor: Actor) -> None:
    if actor.options["by"] == "del-prefix":
        value = actor.value()
        await actor.commit({prefix(actor, "big") + value["by"]: value}, label="small")
    else:
        await actor.commit_typical("small")


async def put_many(actor: Actor, label: str) -> None:
    ranks = range(dataset.ZIPF_KEYS, dataset.ZIPF_KEYS + actor.options["big_records"])
    records = {actor.key(rank): actor.value() for rank in ranks}
    for value in records.values() if actor.options["noise_bytes"] else ():
        value["noise"] = actor.random.randbytes(actor.options["noise_bytes"] // 2).hex()
    lines = msgspec.json.Encoder().encode_lines([{"key": key, "value": value} for key, value in records.items()])

    async def rewrite(tx: Any) -> None:
        for key, value in records.items():
            write.expect[key] = (await tx.get(key)).version
            tx.put(key, value)

    with actor.writing(Write(actor.index, 0.0, records, label=label)) as write:
        if actor.options["by"] == "commit":
            write.commit = (await actor.db.commit(put=records)).commit
        elif actor.options["by"] == "import":
            write.commit = (await actor.db.import_file(io.BytesIO(lines), format="jsonl")).commit
        else:
            write.commit = (await actor.db.transact(rewrite)).commit or 0


async def act(actor: Actor) -> None:
    if actor.index == 0:
        await write_big(actor, "alone")
        await asyncio.sleep(actor.options["seconds"])  # or the others' usual wait would include their applying it
        await actor.save({actor.key(0): "begin"})
        await asyncio.sleep(actor.options["seconds"])
        await write_big(actor, "big")
        await actor.save({actor.key(0): "stop"})
        return

    async def signal() -> object:
        try:
            return (await actor.db.get(actor.key(0))).value
        except Unavailable:
            return None

    while not await signal():
        await asyncio.sleep(LOOK_S)
    async with asyncio.TaskGroup() as tasks:
        rate = actor.options["rate"] / actor.options["writers"]
        due = actor.now() + actor.random.expovariate(rate)
        while await signal() != "stop":
            if actor.now() >= due:
                tasks.create_task(write_small(actor))
                due += actor.random.expovariate(rate)
            await asyncio.sleep(min(LOOK_S, due - actor.now()))


def measure(harness: BenchHarness) -> None:
    layout = Layout.reference(harness.args.writers + 1)
    run_trial(harness, Scenario(layout=layout, prepare=prepare, act=act, give_up_s=GIVE_UP_S))


def report(results: Results) -> Report:
    title = "{big_records:,} records by {by}, alone and beside {rate} commits a second".format(**results.options)
    report = Report(results, title, ["alone_s", "big_s", "before_p99_s", "beside_p99_s"])
    report.add_outcomes()
    bigs = {write.label: write for write in results.writes if write.label in ("alone", "big")}
    for label, row in ("alone", "the big write, alone"), ("big", "the same, amid others"):
        if (big := bigs.get(label)) and big.outcome is Outcome.SAVED:
            report.add(row, f"saved in {big.wait_s:.2f} s", **{f"{label}_s": big.wait_s})
        else:
            report.add(row, f"NOT saved: {big.outcome if big else 'not reached'}", **{f"{label}_s": math.inf})
    if deleted := results.traces[0].notes.get("deleted"):
        report.add("deleted", f"{deleted:,} objects", deleted=deleted)
    began = bigs["big"].called if "big" in bigs else math.inf
    small = [write for write in results.writes if write.label == "small"]
    report.add_waits([write for write in small if 0 < write.returned < began], "small, before it", "before")
    report.add_waits([write for write in small if not 0 < write.returned < began], "small, beside it", "beside")
    report.add_costs_and_checks()
    return report
