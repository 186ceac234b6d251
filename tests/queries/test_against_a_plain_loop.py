"""Random questions get a plain loop's answers, as records move through the tail, runs, layers, folds and rewinds."""

import asyncio
from random import Random

import plain_loop
import pytest
from msgspec.structs import replace
from plain_loop import answer, exact, random_key, random_question, random_value, rows_of, spelling
from support.upkeep import ON_REQUEST, bulk_import

import bucketlog
from bucketlog.environment import Environment
from bucketlog.queries import counts, parallel, passes
from bucketlog.queries.indexes.lookup import Lookup
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

TUNING = replace(ON_REQUEST, layered_least_bytes=0, layers_share=3, fold_min_tails=3)
INDEXES = """
indexes.both = {prefix = "a/", fields = ["t", "n"]}
indexes.numbers = {fields = ["n"]}
indexes.mixed = {fields = ["any", "in.c"]}
indexes.nested = {fields = ["in.c", "."]}
indexes.lists = {prefix = "a/3", fields = ["any", "é"]}
"""


def check(reader, rows, random):
    question = random_question(random)
    assert spelling(rows_of(reader.scan(**question))) == spelling(answer(rows, **question)), question
    assert reader.scan(**question).count() == len(answer(rows, **question)), question
    question["fields"], by = None, random.sample(plain_loop.FIELDS, random.randrange(3))
    groups = reader.scan(**question).group_by(*by, sum=(summed := random.choice(["n", "any", "."])))
    found = [(spelling(exact(list(it.group.values()))), (it.count, exact_sum(it.sum[summed]))) for it in groups]
    assert sorted(found) == plain_loop.totals(answer(rows, **question), by, summed), (question, by, summed)


def exact_sum(number):
    return plain_loop.Fraction(repr(number))


async def change(db, random, commits):
    values = {random_key(random): random_value(random) for _ in range(random.choice([1, 8, 50]))}
    kind = random.choice(["commit"] * 5 + ["patch", "import", "snapshot", "snapshot", "prefix", "rewind"])
    if kind == "commit":
        await db.commit(put=values, delete={random_key(random) for _ in range(6)} - values.keys())
    elif kind == "patch":
        await db.commit(patch={key: {"n": random.choice(plain_loop.NUMBERS), "t": None} for key in values})
    elif kind == "import":
        await bulk_import(db, values)
    elif kind == "snapshot":
        await db.snapshot()
    elif kind == "prefix":
        await db.delete_prefix(random_key(random)[:3])
    else:
        await db.rewind(random.choice(commits[-4:]))


async def ask_as_it_changes(seed, tuning, steps, questions):
    """Gives the shapes that the local copy had: how many parts, levels of runs, and layers of the tail."""
    random, states, shapes = Random(seed), {}, set()
    with World(tuning=tuning) as world:
        writer, reader = await world.start("writer"), await world.start("reader")
        (reader.machine.path / "bucketlog.toml").write_text(INDEXES)
        await bulk_import(writer.db, {random_key(random): random_value(random) for _ in range(300)})
        for _ in range(steps):
            await change(writer.db, random, list(states) or [1])
            await reader.db.sync()
            view = await reader.db.view()
            rows = states[view.commit] = rows_of(view.scan())
            shapes.add((len(view._view.tables.parts), len(view._view.tables.levels), len(view._view.layers)))
            for _ in range(questions):
                check(view, rows, random)
            question, at = random_question(random), random.choice(list(states))
            found = [record async for record in reader.db.scan(at=at, **question)]
            assert spelling(rows_of(found)) == spelling(answer(states[at], **question)), question
            prefix, limit = random_key(random)[: random.randrange(6)], question["limit"]
            rests = [key[len(prefix) :].partition("/") for key, _, _ in answer(states[at], prefix)]
            names = sorted({prefix + name + slash for name, slash, _ in rests})
            assert await reader.db.ls(prefix, limit=limit, at=at) == names[:limit]
    return shapes


@pytest.mark.parametrize("seed", range(5))
@virtual
async def test_with_and_without_indexes(seed, monkeypatch):
    by_index, read = [], Lookup._read
    monkeypatch.setattr(Lookup, "_read", lambda *args: by_index.append(1) or read(*args))
    shapes = await ask_as_it_changes(seed, TUNING, steps=25, questions=8)
    assert any(all(shape) for shape in shapes) and 50 < len(by_index) < 350


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_counts_of_ranges_by_their_parts(seed, monkeypatch):
    random, states, by_parts, count_in = Random(seed), {}, [], counts._count_in
    monkeypatch.setattr(counts, "_RECORDS_FOR_A_CHANGE", 1)
    monkeypatch.setattr(counts, "_count_in", lambda *args: by_parts.append(1) or count_in(*args))
    with World(tuning=TUNING) as world:
        db, laptop = (await world.start("writer")).db, world.machine("laptop").new_node()
        await bulk_import(db, {random_key(random): random_value(random) for _ in range(300)})
        await laptop.run(laptop.join(on_demand=True, keep=["a/3"]))
        await laptop.run(laptop.open(max_staleness=0))
        for _ in range(20):
            await change(db, random, list(states) or [1])
            async with db.lease("a system record", ttl=6):
                scan = await db.scan()
            rows = states[scan.commit] = rows_of(scan)
            for _ in range(4):
                start, end = sorted([random_key(random), random_key(random)])
                keys = random.choice([{}, {"prefix": start[:3]}, {"start": start}, {"start": start, "end": end}])
                at, expected = random.choice(list(states)), len(answer(rows, **keys))
                assert await db.scan(**keys).count() == (await laptop.db.scan(**keys)).count() == expected, keys
                assert await db.scan(at=at, **keys).count() == len(answer(states[at], **keys)), keys
    assert len(by_parts) > 200


@pytest.mark.parametrize("seed", range(2))
@virtual
async def test_with_indexes_on_the_prefixes_that_a_checkout_keeps(seed, monkeypatch):
    random, commits, by_index, read = Random(seed), [1], [], Lookup._read
    monkeypatch.setattr(Lookup, "_read", lambda *args: by_index.append(1) or read(*args))
    with World(tuning=TUNING) as world:
        writer, laptop = await world.start("writer"), world.machine("laptop").new_node()
        await bulk_import(writer.db, {random_key(random): random_value(random) for _ in range(300)})
        await laptop.run(laptop.join(on_demand=True, keep=["a/3", "b"]))
        await laptop.run(laptop.open(max_staleness=0))
        (laptop.machine.path / "bucketlog.toml").write_text(INDEXES)
        for _ in range(25):
            await change(writer.db, random, commits)
            rows = rows_of(scan := await writer.db.scan())
            commits.append(scan.commit)
            for prefix in "a/3", "a/3/0", "b", "b/1", "a/":
                question = random_question(random) | {"prefix": prefix, "start": None, "end": None}
                assert spelling(rows_of(await laptop.db.scan(**question))) == spelling(answer(rows, **question))
    assert len(by_index) > 20


@virtual
async def test_in_worker_processes(monkeypatch):
    replies, receive = [], parallel._receive
    monkeypatch.setattr(parallel, "_receive", lambda pipe: replies.append(receive(pipe)) or replies[-1])
    monkeypatch.setattr(parallel, "worker_count", lambda: 2)
    monkeypatch.setattr(passes, "_SLICES_IN_A_START", 1)
    await ask_as_it_changes(11, replace(TUNING, shared_pass_records=1, block_records=2), steps=5, questions=2)
    assert len(replies) > 10 and all(replies)


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_in_a_transaction_with_its_own_writes(seed):
    random = Random(seed)

    def ask(transaction):
        for _ in range(40):
            transaction.put(random_key(random), random_value(random))
            transaction.delete(random_key(random))
            check(transaction, rows_of(transaction.scan()), random)

    with World(tuning=TUNING) as world:
        node = await world.start("a")
        (node.machine.path / "bucketlog.toml").write_text(INDEXES)
        await bulk_import(node.db, {random_key(random): random_value(random) for _ in range(150)})
        assert (await node.db.transact(ask)).commit == 2


@pytest.mark.parametrize("seed", range(2))
@virtual
async def test_as_records_expire(seed):
    random, expired = Random(seed), 0
    with World(tuning=TUNING) as world:
        db = (node := await world.start("a")).db
        (node.machine.path / "bucketlog.toml").write_text(INDEXES + 'prefixes."a/".keep = "100s"')
        await db.apply(allow_expiry=True)
        for _ in range(8):
            await db.commit(put={random_key(random): random_value(random) for _ in range(60)})
            await asyncio.sleep(45)
            expired += (await db.gc()).expired
            rows = rows_of((view := await db.view()).scan())
            for _ in range(8):
                check(view, rows, random)
    assert expired > 20


@pytest.mark.parametrize("keep", [[], ["a/"]])
def test_in_a_checkout_on_demand(url, tmp_path, monkeypatch, keep):
    """Offline, it lacks most records, and must then refuse rather than give a short answer."""
    random, refusals, options = Random(len(keep)), 0, {"environment": Environment(replace(TUNING, block_records=16))}
    monkeypatch.setenv("BUCKETLOG_CACHE", "off")
    bucketlog.init(url, tmp_path / "full")
    with bucketlog.open(tmp_path / "full", follow=False, timeout=300, **options) as full:
        for _ in range(3):
            full.snapshot()
            values = {random_key(random): random_value(random) for _ in range(100)}
            full.commit(put=values, delete={random_key(random) for _ in range(20)} - values.keys())
        rows, names = rows_of(full.scan()), full.ls("b/")
    bucketlog.join(url, thin := tmp_path / "thin", on_demand=True, keep=keep, timeout=300)
    (thin / "bucketlog.toml").write_text(INDEXES)
    with bucketlog.open(thin, max_staleness=None, follow=False, timeout=300) as db:
        for is_offline in [True] * 10 + [False, True] * 10:
            db._inner._checkout.fetching.is_offline = is_offline
            try:
                check(db, rows, random)
            except bucketlog.Unavailable:
                assert is_offline
                refusals += 1
        db._inner._checkout.fetching.is_offline = False
        db.transact(lambda transaction: [check(transaction, rows, random), transaction.put("z", 1)])
        assert refusals and db.ls("b/") == names
