"""Activities that read and write records. Keys are few, so that they collide, and every value is unique."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from random import Random
from typing import Any

from bucketlog.errors import Conflict, OutcomeUnknown, Unavailable
from bucketlog_lab.checker.recorder import Reader
from bucketlog_lab.simulation.client import Caller

PREFIXES = ("", "key/", "count/", "set/", "bulk/", "doc/", "account/")


def some_key(client: Caller) -> str:
    return f"{client.prefix}key/{min(int(client.rng.expovariate(0.3)), 30)}"


def some_counter(client: Caller) -> str:
    return f"{client.prefix}count/{client.rng.choice((0, 0, 0, 1, 2))}"


def some_prefix(client: Caller) -> str:
    return client.prefix + client.rng.choice(PREFIXES)


async def put(client: Caller) -> None:
    keys = sorted({some_key(client) for _ in range(client.rng.randint(1, 4))})
    doomed = [keys.pop()] if client.rng.random() < 0.3 else []
    await client.commit(put={key: client.new_id() for key in keys}, delete=doomed)


async def put_many(client: Caller) -> None:
    numbers, value = client.rng.sample(range(40), client.rng.randint(5, 30)), client.new_id()
    await client.commit(
        put={f"{client.prefix}bulk/{number}": [value, number] for number in numbers[2:]},
        delete=[f"{client.prefix}bulk/{number}" for number in numbers[:2]],
        add={some_counter(client): 1},
    )


async def add(client: Caller) -> None:
    await client.commit(add={some_counter(client): client.rng.randint(1, 1000)})


async def patch(client: Caller) -> None:
    rng = client.rng
    values = None, client.new_id(), {rng.choice("xy"): rng.choice((None, client.new_id()))}
    keys = [f"{client.prefix}{rng.choice(('doc', 'doc', 'bulk'))}/{n}" for n in range(rng.choice((1, 1, 2, 12)))]
    patches = {key: {rng.choice("abc"): rng.choice(values)} for key in keys}
    await client.commit(patch=patches, **_edits_and_conditions(keys, Random(str(values[1]))))


def _edits_and_conditions(keys: list[str], rng: Random) -> dict[str, Any]:
    """A patch may have left something else than a list in `c`."""

    def members() -> dict[str, Any]:
        return {
            key: {rng.choice("llllllc"): rng.sample("xyz", rng.randint(1, 2))} for key in keys if rng.random() < 0.4
        }

    tests = ["a", "missing"], ["b", "missing"], ["l", "has", "x"], ["a", "~", "1"], ["b", "==", "never"]
    terms = {"append": members(), "remove": members(), "exists": keys[-1:], "where": {keys[0]: [rng.choice(tests)]}}
    return {name: term for name, term in terms.items() if rng.random() < 0.4}


async def transfer(client: Caller) -> None:
    """The bounds are tight, so that many are refused. Some are large enough to be judged ahead."""
    rng, amount = client.rng, client.rng.randint(1, 6)
    payer, payee = (f"{client.prefix}account/{number}" for number in rng.sample(range(3), 2))
    await client.commit(
        add={payer: -amount, payee: amount},
        at_least={payer: -6},
        at_most={payee: 6} if rng.random() < 0.5 else {},
        put={f"{client.prefix}bulk/{number}": client.new_id() for number in range(rng.choice((0, 0, 25)))},
    )


async def delete_prefix(client: Caller) -> None:
    rng, folders = client.rng, ("bulk/", "bulk/", "bulk/1", "bulk/2", "doc/", "account/")
    await client.commit(
        delete_prefix=[client.prefix + folder for folder in rng.sample(folders, rng.randint(1, 2))],
        put={f"{client.prefix}bulk/{rng.randrange(40)}": client.new_id()} if rng.random() < 0.3 else {},
        add={f"{client.prefix}account/0": 1} if rng.random() < 0.3 else {},
    )


async def swap(client: Caller) -> None:
    record = await client.get(some_key(client))
    await client.commit(put={record.key: client.new_id()}, expect={record.key: record.version})


async def increment(client: Caller) -> None:
    async def function(transaction: Reader) -> None:
        record = transaction.get(some_counter(client))
        await asyncio.sleep(client.rng.choice((0, 0, 0.3)))
        transaction.put(record.key, (record.value or 0) + 1)

    await client.transact(function)


async def keep_set_small(client: Caller) -> None:
    """Only a check of the scanned range keeps two of these apart."""

    async def function(transaction: Reader) -> None:
        members = transaction.scan(f"{client.prefix}set/")
        await asyncio.sleep(client.rng.choice((0, 0.1, 1)))
        if len(members) >= 3:
            transaction.delete(client.rng.choice(members).key)
        else:
            transaction.put(f"{client.prefix}set/{client.rng.randrange(9)}", client.new_id())

    await client.transact(function)


async def impatiently(work: Awaitable[object], patience_s: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(patience_s):
            await work


async def impatient_put(client: Caller) -> None:
    await impatiently(client.rng.choice((put, add, put_many))(client), client.rng.expovariate(10))


async def impatient_transaction(client: Caller) -> None:
    await impatiently(client.rng.choice((increment, keep_set_small))(client), client.rng.expovariate(1))


async def change_of_mind(client: Caller) -> None:
    """In the midst of a burst, so that the write which it gives up on has been posted."""
    key = some_key(client)
    await asyncio.sleep(3 - client.now() % 3 + client.rng.uniform(0, 0.5))
    await impatiently(client.commit(put={key: client.new_id()}), client.rng.expovariate(20))
    await client.commit(put={key: client.new_id()})


async def burst(client: Caller) -> None:
    """Every process joins in at the same moment, which is what starts combining."""

    async def writes() -> None:
        for _ in range(client.rng.randint(2, 5)):
            with suppress(Conflict, Unavailable, OutcomeUnknown):
                await client.rng.choice((put, add, add, swap, put_many, patch, transfer, delete_prefix))(client)

    await asyncio.sleep(3 - client.now() % 3)
    for error in await asyncio.gather(*(writes() for _ in range(client.rng.randint(1, 2))), return_exceptions=True):
        if error:
            raise error


async def settle(client: Caller) -> None:
    if client.in_doubt:
        id = client.rng.choice(list(client.in_doubt)[-3:])
        await client.settle(id, client.in_doubt[id])


async def get(client: Caller) -> None:
    await client.get(client.rng.choice((some_key, some_counter))(client))


async def scan(client: Caller) -> None:
    await client.scan(some_prefix(client))


def recent_commit(client: Caller) -> int:
    return max(0, int(client.db.position.commit) - int(client.rng.expovariate(0.1)))


async def get_at(client: Caller) -> None:
    await client.get_at(client.rng.choice((some_key, some_counter))(client), recent_commit(client))


async def watch(client: Caller) -> None:
    await client.watch(some_prefix(client), recent_commit(client), client.rng.uniform(0.5, 6))


async def slow_view(client: Caller) -> None:
    async def function(view: Reader) -> None:
        view.get(some_key(client))
        await asyncio.sleep(client.rng.uniform(0, 4))
        view.scan(some_prefix(client))

    await client.view(function)


ACTIVITIES: dict[str, Callable[[Caller], Awaitable[object]]] = {
    "put": put,
    "put many": put_many,
    "add": add,
    "patch": patch,
    "transfer": transfer,
    "delete prefix": delete_prefix,
    "swap": swap,
    "increment": increment,
    "keep set small": keep_set_small,
    "impatient put": impatient_put,
    "impatient transaction": impatient_transaction,
    "change of mind": change_of_mind,
    "burst": burst,
    "settle": settle,
    "get": get,
    "scan": scan,
    "slow view": slow_view,
    "get at": get_at,
    "watch": watch,
    "sync": Caller.sync,
}
