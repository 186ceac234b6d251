"""Writers move money between accounts drawn Zipf. No account may be overdrawn, and no money may be made."""

import argparse
import inspect
from typing import Any

from bucketlog_lab.bench import closed_loop
from bucketlog_lab.bench.actor import Actor
from bucketlog_lab.bench.harness import BenchHarness
from bucketlog_lab.bench.records import Outcome, Results, Write
from bucketlog_lab.bench.report import Report
from bucketlog_lab.fleet import FleetError
from bucketlog_lab.fleet.harness import count

OPENING_BALANCE = 1000
MOST_MOVED = 400


def add_arguments(parser: argparse.ArgumentParser) -> None:
    closed_loop.add_arguments(parser, seconds=25, writers=200)
    parser.add_argument("--accounts", type=count, default=1000, help="at least two (%(default)s)")
    parser.add_argument("--by", choices=["transact", "guard"], default="transact", help="guard is `at_least`")


async def prepare(actor: Actor) -> None:
    await actor.open(follow=True)
    actor.plan = accounts = max(2, actor.options["accounts"])
    if actor.index == 0:
        if actor.options["by"] == "guard" and "at_least" not in inspect.signature(actor.db.commit).parameters:
            raise FleetError("This version of bucketlog has no `at_least`. Use --by transact.")
        await actor.save({actor.key(rank): OPENING_BALANCE for rank in range(1, accounts + 1)})


async def by_guard(actor: Actor, payer: str, payee: str, amount: int) -> None:
    """It is refused if the payer has too little."""
    write = Write(actor.index, 0.0, {}, add={payer: -amount, payee: amount}, at_least={payer: 0}, label="transfer")
    arguments: dict[str, Any] = {"add": write.add, "at_least": write.at_least}
    with actor.writing(write):
        write.commit = (await actor.db.commit(**arguments)).commit


async def by_transact(actor: Actor, payer: str, payee: str, amount: int) -> None:
    """It moves what the payer has, if that is less. The write records the function's last run."""

    async def attempt(tx: Any) -> None:
        paying, paid = await tx.get(payer), await tx.get(payee)
        moved = min(amount, paying.value)
        write.expect = {payer: paying.version, payee: paid.version}
        write.put = {payer: paying.value - moved, payee: paid.value + moved}
        for key, balance in write.put.items():
            tx.put(key, balance)

    with actor.writing(Write(actor.index, 0.0, {}, label="transfer")) as write:
        write.commit = (await actor.db.transact(attempt)).commit or 0


async def act(actor: Actor) -> None:
    async def transfer() -> None:
        payer, payee = (actor.key(int((actor.plan + 1) ** actor.random.random())) for _ in range(2))
        if payer != payee:
            move = by_guard if actor.options["by"] == "guard" else by_transact
            await move(actor, payer, payee, actor.random.randint(1, MOST_MOVED))

    await closed_loop.repeat(actor, transfer)


def measure(harness: BenchHarness) -> None:
    closed_loop.run(harness, harness.args.writers, act, prepare=prepare)


def report(results: Results) -> Report:
    title = "{writers} writers move money between {accounts:,} accounts by {by} for {seconds} s"
    report = Report(results, title.format(**results.options), ["saved_p99_s", "longest_call_s", "commits_per_s"])
    transfers = [write for write in results.writes if write.label == "transfer"]
    closed_loop.add_rate(report, range(results.options["writers"]), transfers)
    ended = [write.returned - write.called for write in transfers if write.outcome is not Outcome.UNFINISHED]
    longest_s = max(ended, default=0.0) if len(ended) == len(transfers) else float("inf")
    report.add("the longest call", f"took {longest_s:.2f} s, however it ended", longest_call_s=longest_s)
    model = report.add_costs_and_checks()
    histories = [model.history(key) for key in {key for write in results.saved for key in write.put}]
    if any(balance < 0 for history in histories for balance, _ in history):
        report.problems.append("an account was overdrawn")
    if made := sum(history[-1][0] - OPENING_BALANCE for history in histories):
        report.problems.append(f"the accounts' total changed by {made}")
    return report
