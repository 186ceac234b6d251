"""What a question says when it is mistaken, and how it behaves in transactions, on a loop and when workers fail."""

import asyncio
import json
import sys
import threading

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, bulk_import

import bucketlog
from bucketlog import Corrupt, Error, InvalidInput, aio
from bucketlog.local.table import Table
from bucketlog.protocol.conditions import Condition
from bucketlog.queries import parallel, passes
from bucketlog.queries.conditions import parse_condition
from bucketlog.queries.filters import Filter
from bucketlog.queries.sorting import Sorter
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

RECORDS = {f"k/{n // 100}/{n:03}": {"n": n, "text": str(n), "odd": n % 2 == 1} for n in range(400)}
ODD = [("odd", "==", True)]


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


async def filled(world):
    db = (await world.start("a")).db
    await bulk_import(db, RECORDS)
    return db


@pytest.mark.parametrize(
    ("text", "condition"),
    [
        ("owner=team07", ("owner", "==", "team07")),
        ("a.b >= 1.5", ("a.b", ">=", 1.5)),
        ('id=="7"', ("id", "==", "7")),
        ("id=007", ("id", "==", "007")),
        ("url!=a=b<c", ("url", "!=", "a=b<c")),
        ("tag=<none>", ("tag", "==", "<none>")),
        ("note=", ("note", "==", "")),
        ("logged in=true", ("logged in", "==", True)),
        ("note=x in [1]", ("note", "==", "x in [1]")),
        ('first name in ["a=b", 1]', ("first name", "in", ["a=b", 1])),
        ("labels has bug", ("labels", "has", "bug")),
        ("labels has env=prod", ("labels", "has", "env=prod")),
        ("ids has 7", ("ids", "has", 7)),
        ('"user has car"=true', ("user has car", "==", True)),
        ("it has = 1", ("it has", "==", 1)),
        ("assignee missing", ("assignee", "missing")),
        ("status=is missing", ("status", "==", "is missing")),
        ("parts missing=2", ("parts missing", "==", 2)),
        ("title ~ is missing", ("title", "~", "is missing")),
        ("title ~ a=b", ("title", "~", "a=b")),
        ("title~404", ("title", "~", "404")),
        ('title ~ " a"', ("title", "~", " a")),
        ("a~b=1", ("a~b", "==", 1)),
        ("home=~/x", ("home", "==", "~/x")),
    ],
)
def test_the_shells_conditions(text, condition):
    assert parse_condition(text) == condition


@pytest.mark.parametrize(
    "text",
    ["", "owner", "=a", "a=>1", "a=<1", "a<>1", "a===1", "a in b", "a in [b]", "a<null", "a has", "a =~ b", "a !~ b"],
)
def test_a_condition_that_may_be_a_slip_is_refused(text):
    with pytest.raises(InvalidInput):
        parse_condition(text)


@pytest.mark.parametrize("text", ["owner is missing", "owner not missing", "owner and team missing"])
def test_words_before_missing_are_not_taken_for_a_field_that_every_record_lacks(text):
    with pytest.raises(InvalidInput, match="double quotes"):
        parse_condition(text)
    assert parse_condition('"first name" missing') == ("first name", "missing")


@virtual
async def test_a_malformed_question_is_refused_at_the_call(world):
    view = await (await filled(world)).view()
    wheres = ["n=1", {"n": 1}, ("n", "==", 1), [("n", "=", 1)], [("n", [], 1)], [("", "==", 1)], [(1, "==", 1)], 5]
    wheres += [[("n", "in", "ab")], [("n", "<", float("nan"))], [("n", "==", b"x")], [("n", "==", "\ud800")]]
    for options in [*({"where": where} for where in wheres), {"fields": "n"}, {"fields": [None]}]:
        with pytest.raises(InvalidInput):
            view.scan(**options)


@pytest.mark.parametrize("index", ["", 'indexes.a = {fields = ["text"]}\nindexes.b = {fields = ["typo"]}'])
@virtual
async def test_it_says_when_a_field_never_exists_or_always_has_another_type(world, index):
    db = await filled(world)
    (db._checkout.folder.parent / "bucketlog.toml").write_text(index)
    view = await db.view()

    def warned(*where, prefix="", read=list):
        read(scan := view.scan(prefix, where=where))
        return " ".join(scan.warnings)

    assert "has the field 'typo'" in warned(("n", "<", 0), ("typo", "==", 1))
    assert "'text' is always text, and never a number. A CSV import" in warned(("text", ">", 5))
    assert "'n' is always a number, and never text" in warned(("text", "==", "5"), ("n", "==", "5"))
    assert "Nothing was added up" in warned(read=lambda scan: scan.sum("text"))
    assert "Nothing was grouped" in warned(read=lambda scan: scan.group_by("typo"))
    assert warned(("text", "==", "x"), ("n", "<", 0)) == warned(("typo", "==", 1), prefix="none") == ""


@pytest.mark.parametrize(
    ("options", "changed", "runs"),
    [
        ({}, "k/3/398", 2),
        ({"limit": 2}, "k/0/002", 2),
        ({"limit": 2}, "k/0/004", 1),
        ({"limit": 2, "reverse": True}, "k/3/398", 2),
        ({"limit": 2, "reverse": True}, "k/3/396", 1),
    ],
)
@pytest.mark.parametrize("is_deleted", [False, True])
@virtual
async def test_a_transaction_depends_on_the_records_that_its_filter_passed_over(
    world, options, changed, runs, is_deleted
):
    db, other, counts = await filled(world), (await world.start("b")).db, []

    async def count(transaction):
        counts.append(transaction.scan("k/", where=ODD, **options).count())
        if len(counts) == 1:
            await (other.delete(changed) if is_deleted else other.patch(changed, {"odd": True}))
        transaction.put("count", counts[-1])

    await db.transact(count)
    assert len(counts) == runs


@pytest.mark.parametrize("spelling", ['"ab"', r'"\u0061b"', r'"a\/b"', r'"\u00e9"', r'"a\nb"', r'"\""', '""', '","'])
@pytest.mark.parametrize("every", [1, 4, 5, 50])
def test_text_matches_however_an_import_spelled_it(spelling, every):
    wanted, filter = list(range(0, 100, every)), Filter([Condition("t", "==", json.loads(spelling))])
    others = ['{"t":"x"}', '{"t":"x","u":"y"}'] * 48 + [f'{{"u":{spelling}}}'] * 4
    values = [
        rf'{{"\u0074":{spelling}}}' if n == 0 else f'{{"t":{spelling}}}' if n in wanted else others[n]
        for n in range(100)
    ]
    batch = list(range(100)), [value.encode() for value in values], [1] * 100
    for first in 0, 0, 1:  # only once it has met the field does it pass over values by their bytes
        assert filter.matches([column[first:] for column in batch])[0] == wanted[first:]


@virtual
async def test_ls_skips_what_is_inside_each_folder(world, monkeypatch):
    db, blocks, decode = await filled(world), [], Table._decode
    monkeypatch.setattr(Table, "_decode", lambda *args: blocks.append(1) or decode(*args))
    names = await db.ls("k/")
    assert (names, names.commit) == (["k/0/", "k/1/", "k/2/", "k/3/"], 1)
    assert len(blocks) < len(RECORDS) / ON_REQUEST.block_records / 5


@pytest.fixture
def workers(monkeypatch):
    started, start = [], parallel.start_worker
    monkeypatch.setattr(parallel, "worker_count", lambda: 2)
    monkeypatch.setattr(parallel, "start_worker", lambda *args: started.append(start(*args)) or started[-1])
    with World(tuning=replace(ON_REQUEST, shared_pass_records=1, block_records=2)) as world:
        yield world, started


@pytest.mark.parametrize("trouble", ["killed", "cannot start", "prints", "none"])
@virtual
async def test_no_trouble_with_workers_shortens_an_answer_or_leaves_one_running(
    workers, monkeypatch, tmp_path, capfd, trouble
):
    world, started = workers
    view = await (await filled(world)).view()
    if trouble == "cannot start":
        monkeypatch.setattr(sys, "executable", str(tmp_path / "missing"))
    elif trouble == "prints":
        (tmp_path / "python").write_text(
            f'#!/bin/sh\nprintf "hello\\nthere"; echo MemoryError >&2; exec "{sys.executable}" "$@"'
        )
        (tmp_path / "python").chmod(0o755)
        monkeypatch.setattr(sys, "executable", str(tmp_path / "python"))
    keys = view.scan(where=ODD).keys()
    first = next(keys)
    for worker in started if trouble == "killed" else ():
        worker.process.kill()
    assert [first, *keys] == list(RECORDS)[1::2] and "MemoryError" not in capfd.readouterr().err
    assert [worker.process.returncode is not None for worker in started] == [True] * (
        0 if trouble == "cannot start" else 2
    )


@virtual
async def test_workers_end_with_a_scan_that_is_dropped_or_reaches_its_limit(workers, monkeypatch):
    world, started = workers
    monkeypatch.setattr(passes, "_SLICES_IN_A_START", 0)
    view = await (await filled(world)).view()
    assert next(view.scan(where=ODD)) == next(kept := view.scan(where=ODD, limit=1))
    assert kept and [worker.process.returncode is not None for worker in started] == [True] * 4


@virtual
async def test_damage_that_a_worker_meets_is_raised_and_repaired(workers):
    db = await filled(workers[0])
    view = await db.view()
    with view._view.tables.parts[-1].path.open("r+b") as file:
        file.write(bytes(40))
    keys = view.scan(where=ODD).keys()
    with pytest.raises(Corrupt, match="will be repaired"):
        list(keys)
    with pytest.raises(Error, match="interrupted"):
        list(keys)
    await db.sync()
    assert await db.scan(where=ODD).count() == 200


async def test_a_slow_filter_leaves_the_loop_free_and_loses_nothing_when_cancelled(url, tmp_path, monkeypatch):
    has_begun, may_go_on, matches = threading.Event(), threading.Event(), Filter.matches

    def slowly(*args):
        has_begun.set()
        may_go_on.wait()
        return matches(*args)

    monkeypatch.setattr(Filter, "matches", slowly)
    await aio.init(url, tmp_path)
    async with aio.open(tmp_path, follow=False) as db:
        await db.commit(put=RECORDS)
        scan = await db.scan(where=ODD)
        waiting, counting = asyncio.ensure_future(anext(scan)), asyncio.ensure_future(db.scan(where=ODD).sum("n"))
        await asyncio.to_thread(has_begun.wait)
        assert waiting.cancel()
        await asyncio.wait([waiting])
        may_go_on.set()
        assert ([record.key async for record in scan], await counting) == (list(RECORDS)[1::2], 40_000)


def test_the_blocking_api_now_and_in_the_past(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, follow=False) as db:
        db.commit(put={"a/1": {"n": 0.1}, "a/2": {"n": 0.2}, "b": 5})
        db.delete_prefix("a/")
        past = db.view(at=1)
        assert (past.ls(), db.ls(), db.view().ls(limit=0)) == (["a/", "b"], ["b"], [])
        assert (past.scan(where=[("n", ">", 0)]).sum("n"), db.scan().sum(".")) == (0.3, 5)
        assert past.scan(where=[("n", ">", 0)]) and not db.scan(where=[("n", ">", 0)])


@virtual
async def test_a_sort_with_a_limit_holds_few_records_and_warns_of_a_field_that_none_has(world, monkeypatch):
    db, held, add = (await world.start("a")).db, [], Sorter.add
    monkeypatch.setattr(Sorter, "add", lambda self, *args: add(self, *args) or held.append(len(self._rows[0])))
    await bulk_import(db, {f"k/{n:04}": {"n": n % 2000} for n in range(6000)})
    scan = await db.scan(sort=["typo", "-n"], limit=4)
    assert list(scan.keys()) == ["k/1999", "k/3999", "k/5999", "k/1998"] and len(held) > 3 and max(held) <= 8
    assert scan.warnings == ["Nothing was sorted by 'typo': none of the records found has that field."]


@virtual
async def test_a_transactions_sorted_scan_depends_on_its_whole_range(world):
    db, seen = (await world.start("a")).db, []
    await db.commit(put={"k/1": {"n": 5}, "k/2": {"n": 6}})

    async def note_least(transaction):
        seen.extend(transaction.scan("k/", sort=["n"], limit=1).keys())
        if len(seen) == 1:
            await (await world.start("b")).db.put("k/3", {"n": 0})
        transaction.put("least", seen[-1])

    await db.transact(note_least)
    assert seen == ["k/1", "k/3"]
