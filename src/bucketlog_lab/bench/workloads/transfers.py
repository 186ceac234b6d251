"""Writers move money between accounts drawn Zipf, in transactions. None may be overdrawn, and none may be made."""

import argparse
from typing import Any

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Results, Write
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet.harness import count

OPENING_BALANCE = 1000  # of an account that has no record yet
MOST_MOVED = 400


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=25, writers=200)
    parser.add_argument("--accounts", type=count, default=1000, help="(%(default)s)")


async def transfer(actor: Actor) -> None:
    """It moves what the payer has, if that is less. The write records the function's last run."""
    accounts, ranks = max(2, actor.options["accounts"]), list[int]()
    while len(set(ranks)) < 2:
        ranks = [int((accounts + 1) ** actor.random.random()) for _ in range(2)]
    wanted, by = actor.random.randint(1, MOST_MOVED), actor.value()["by"]

    async def attempt(tx: Any) -> None:
        records = [await tx.get(actor.key(rank)) for rank in ranks]
        payer, payee = (record.value["balance"] if record.exists else OPENING_BALANCE for record in records)
        moved = min(wanted, payer)
        write.expect = {record.key: record.version for record in records}
        for record, balance in zip(records, (payer - moved, payee + moved), strict=True):
            write.put[record.key] = {"balance": balance, "by": by}
            tx.put(record.key, write.put[record.key])

    with actor.writing(Write(actor.index, 0.0, {})) as write:
        await actor.db.transact(attempt)


async def act(actor: Actor) -> None:
    await closed_loop.repeat(actor, lambda: transfer(actor))


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, harness.args.writers, act)


def report(results: Results) -> Report:
    title = "{writers} writers move money between {accounts:,} accounts for {seconds} s".format(**results.options)
    report = Report(results, title, ["saved_p99_s", "saved_max_s", "commits_per_s"])
    closed_loop.add_rate(report, range(results.options["writers"]))
    model = report.add_costs_and_checks()
    histories = [model.history(key) for key in {key for write in results.writes for key in write.put}]
    if any(value["balance"] < 0 for history in histories for value, _ in history):
        report.problems.append("an account was overdrawn")
    if made := sum(history[-1][0]["balance"] - OPENING_BALANCE for history in histories if history):
        report.problems.append(f"the accounts' total changed by {made}")
    return report
