"""An operator who keeps changing the store's schemas, freezes and jobs' `writes`, and in the end removes them all."""

import asyncio
import itertools
import json
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from random import Random
from typing import Any

from bucketlog import aio
from bucketlog.api.database import checkout_of
from bucketlog.errors import Error
from bucketlog.protocol.write_rules import Freeze, Leave, SchemaRef, WriteRules
from bucketlog_lab.simulation import holding, records
from bucketlog_lab.simulation.client import Stage
from bucketlog_lab.simulation.fleet import ends

_SCHEMAS: dict[str, Any] = {
    "key/": {"pattern": "[^37]$"},
    "bulk/": {"items": {"maximum": 38}, "pattern": "[^5]$", "maxProperties": 2},
    "doc/": {"maxProperties": 2},
    "account/": {"maximum": 3},
}
_WRITES = ("result/", "count/"), ("result/", "key/")


async def change_rules(stage: Stage, others: Sequence["asyncio.Task[None]"]) -> None:
    """It outlasts the `others`, since a recovery may bring rules back."""
    rng, numbers = Random(f"rules {stage.world.seed}"), itertools.count(1)

    async def on_a_new_machine(work: Callable[[aio.Database], Awaitable[None]]) -> bool:
        async def live() -> None:
            await node.join(on_demand=True, timeout=5)
            async with await node.open(timeout=5, follow=False) as db:
                await work(db)

        node = stage.world.machine(f"steward{next(numbers)}").new_node()
        try:
            return await ends(node, node.spawn(live()))
        except Error:
            return False
        finally:
            node.crash()

    async def keep_changing(db: aio.Database) -> None:
        while stage.is_fault_phase:
            await _replace_rules(db, _some_rules(rng))
            await asyncio.sleep(rng.expovariate(1))

    while stage.is_fault_phase:
        await on_a_new_machine(keep_changing)
        await asyncio.sleep(0.5)
    while True:
        is_last = all(task.done() for task in others)
        if await on_a_new_machine(partial(_replace_rules, rules=WriteRules())) and is_last:
            return
        await asyncio.sleep(3)


def _some_rules(rng: Random) -> WriteRules:
    freezes = [Freeze(rng.choice(("result/", "bulk/1", *records.PREFIXES)), rng.choice(("", "a", "b"))) for _ in "12"]
    return WriteRules(
        {prefix: SchemaRef.of(prefix, _text(prefix)) for prefix in _SCHEMAS if rng.random() < 0.4},
        {name: Leave(rng.choice(_WRITES)) for name in holding.ATTEMPTS if rng.random() < 0.3},
        freezes[: rng.choice((0, 0, 1, 2))],
    )


def _text(prefix: str) -> bytes:
    return json.dumps(_SCHEMAS[prefix]).encode()


async def _replace_rules(db: aio.Database, rules: WriteRules) -> None:
    texts = {ref: _text(prefix) for prefix, ref in rules.schemas.items()}
    await checkout_of(db).update(lambda view: rules.replacing(view, texts))


def for_the_checker(record: bytes | None) -> dict[str, Any]:
    rules: dict[str, Any] = json.loads(record or b"{}")
    return rules | {"schemas": {prefix: _SCHEMAS[prefix] for prefix in rules.get("schemas", ())}}
