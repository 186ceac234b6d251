"""The command and both Python APIs on a checkout on demand, with real threads."""

import asyncio
import json
import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from support.on_demand_stores import rows

import bucketlog
from bucketlog import NotFetched, aio, threads
from bucketlog_lab.store import Fault

RECORDS = rows("k/", range(9000))


@pytest.fixture
def runner(url, tmp_path):
    bucketlog.init(url, tmp_path / "full")
    with bucketlog.open(tmp_path / "full", follow=False) as db:
        db.commit(put=RECORDS | {"flags/on": True})
        db.snapshot(full=True)
    bucketlog.join(url, tmp_path / "runner", on_demand=True, keep=["flags/"])
    return tmp_path / "runner"


def test_the_blocking_api_fetches_as_it_reads(runner):
    runs = []

    def copy(transaction):
        runs.append(transaction.put("copy", [transaction.get(key).value for key in ("k/2000", "k/3000")]))

    with bucketlog.open(runner) as db, ThreadPoolExecutor(8) as threads:
        view = db.view()
        db.transact(copy)
        db.delete("k/4000")
        assert len(runs) == 1 and db.get("copy").value == [RECORDS["k/2000"], RECORDS["k/3000"]]
        keys = list(RECORDS)[::200]
        assert [record.value for record in threads.map(view.get, keys)] == [RECORDS[key] for key in keys]
        assert {record.key: record.value for record in view.scan("k/")} == RECORDS


def test_a_view_that_outlives_its_database_fetches_no_more(runner):
    with bucketlog.open(runner) as db:
        view = db.view()
        assert view.get("k/2000").exists
    assert view.get("k/2000").exists and view.get("flags/on").exists
    with pytest.raises(NotFetched, match="closed"):
        view.get("k/5000")


@pytest.mark.parametrize("way", ["async for", "await", "count", "filter"])
async def test_an_async_scan_fetches_all_its_records(runner, way):
    async with aio.open(runner) as db:
        if way == "async for":
            assert {record.key: record.value async for record in db.scan("k/")} == RECORDS
        elif way == "await":
            assert list((await db.scan("k/", reverse=True)).keys()) == list(RECORDS)[::-1]
        elif way == "count":
            assert await db.scan("k/").count() == len(RECORDS)
        else:
            await db.put("k/7777", {"a": 1})
            assert [record.key for record in await db.scan("k/", where=[("a", "==", 1)], limit=1)] == ["k/7777"]


async def test_an_async_view_raises_until_it_is_told_to_fetch(runner):
    async with aio.open(runner) as db, db.view() as view:
        with pytest.raises(NotFetched) as raised:
            view.get("k/2000")
        assert type(pickle.loads(pickle.dumps(raised.value))) is NotFetched
        await view.fetch("k/2000", prefix="k/5")
        assert view.get("k/2000").value == RECORDS["k/2000"] and view.scan("k/5").count() == 1000
        records = iter(view.scan(start="k/5"))
        with pytest.raises(NotFetched):
            list(records)
        with pytest.raises(bucketlog.Error, match="interrupted"):
            list(records)
        assert (await asyncio.to_thread(view.get, "k/0500")).exists


async def test_a_thread_does_not_wait_for_ever_on_a_loop_that_waits_for_it(runner):
    async with aio.open(runner, max_staleness=None, follow=False, timeout=0.1) as db, db.view() as view:
        with ThreadPoolExecutor(1) as thread, pytest.raises(NotFetched, match="blocked"):
            thread.submit(view.get, "k/2000").result()


async def test_reads_that_wait_for_fetches_leave_the_shared_threads_to_the_work_that_they_wait_for(runner, monkeypatch):
    with bucketlog.open(runner.with_name("full"), follow=False) as full:
        full.put("k/0001", "new")
        full.snapshot(full=True)
        async with aio.open(runner, follow=False, max_staleness=0) as db:
            await anext(records := aiter(db.scan("k/")))
            full.gc(keep_history=0)
            monkeypatch.setattr(threads.OFFLOADED, "_free_places", [None])
            assert len([record async for record in records]) == len(RECORDS) - 1


@pytest.mark.parametrize("on_demand", [True, False])
def test_a_join_that_the_servers_test_refuses_leaves_nothing(runner, url, store, on_demand):
    store.add_fault(Fault("ignore_if_match"))
    with pytest.raises(bucketlog.JoinRefused):
        bucketlog.join(url, folder := runner.with_name("refused"), on_demand=on_demand)
    assert not list(folder.glob("*"))


def test_a_refused_join_removes_what_its_restore_makes_during_the_removal(runner, url, store, monkeypatch):
    folder, late_folders, rmdir = runner.with_name("refused"), ["downloads", "shelves"], os.rmdir

    def rmdir_after_a_threads_step(path, **options):
        if late_folders and str(path) == str(folder / ".bucketlog"):
            (folder / ".bucketlog" / late_folders.pop()).mkdir(exist_ok=True)
        rmdir(path, **options)

    monkeypatch.setattr(os, "rmdir", rmdir_after_a_threads_step)
    store.add_fault(Fault("ignore_if_match"))
    with pytest.raises(bucketlog.JoinRefused):
        bucketlog.join(url, folder)
    assert not list(folder.glob("*")) and not late_folders


async def test_a_transaction_cannot_take_a_miss_for_an_absence(runner):
    def create_if_absent(transaction):
        with suppress(Exception):
            if transaction.get("k/2000").exists:
                return "found"
        return transaction.put("k/2000", "created")

    async with aio.open(runner) as db:
        assert (await db.transact(create_if_absent)).value == "found"
        assert (await db.get("k/2000")).value == RECORDS["k/2000"]


def test_the_command(runner, url, tmp_path):
    def run(*arguments):
        command = [sys.executable, "-m", "bucketlog", "-C", str(tmp_path / "shell"), *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    run("join", url, "--on-demand", "--keep", "flags/", "--keep", "k/1")
    assert json.loads(run("get", "k/2000", "--json"))["value"] == RECORDS["k/2000"]
    assert json.loads(run("del", "--prefix", "k/3", "--dry-run", "--json"))["deleted"] == 1000
    assert len(run("export", "k/4").splitlines()) == 1000
    assert run("scan", "k/", "--keys").split() == list(RECORDS)


def test_a_blocking_commit_takes_its_keys_from_a_scan_that_must_fetch(runner):
    with bucketlog.open(runner) as db:
        db.commit(delete=db.scan("k/1").keys())
        assert db.scan("k/").count() == 8000


def test_an_open_database_outlasts_a_change_of_its_caches_variable(url, runner, tmp_path, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_CACHE", str(tmp_path / "first"))
    bucketlog.join(url, tmp_path / "bare", on_demand=True)
    with bucketlog.open(tmp_path / "bare") as db:
        assert db.get("k/0000").value == RECORDS["k/0000"]
        monkeypatch.setenv("BUCKETLOG_CACHE", str(tmp_path / "other"))
        assert db.get("k/5000").value == RECORDS["k/5000"]
    assert not (tmp_path / "other").exists()


def test_a_blocking_commit_takes_its_keys_from_an_iterable_that_must_fetch(runner):
    class Keys:
        def __iter__(self):
            return view.scan("k/1").keys()

    with bucketlog.open(runner) as db:
        view = db.view()
        db.commit(delete=Keys())
        assert db.scan("k/").count() == 8000


async def test_an_async_view_gets_any_key_under_a_prefix_that_it_has_fetched(runner):
    large = rows("k/", range(2000, 9000, 2), 1)
    with bucketlog.open(runner.with_name("full"), follow=False) as full:
        full.commit(put=large)
    async with aio.open(runner, max_staleness=0) as db, db.view() as view:
        await view.fetch(prefix="k/2")
        wanted = {key: value for key, value in (RECORDS | large).items() if key.startswith("k/2")}
        assert {key: view.get(key).value for key in wanted} == wanted
        assert not any(view.get(key).exists for key in ("k/2", "k/2500 and more", "k/2~"))
