"""A database belongs to one store and one user, takes only its own options, and ends when nothing refers to it."""

import asyncio
import gc
import os
import stat
import threading
from pathlib import Path

import pytest
from support.waiting import until

import bucketlog
from bucketlog import Diverged, Error, InvalidInput, NotRestored, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def mode_of(path):
    return stat.S_IMODE(path.stat().st_mode)


def test_an_option_of_another_function_is_refused(url, tmp_path):
    with pytest.raises(TypeError, match="poll_interval"):
        bucketlog.init(url, tmp_path, poll_interval=-1)
    bucketlog.init(url, tmp_path)
    for name, call in {
        "set_aside": lambda: bucketlog.open(tmp_path, set_aside=True),
        "follow": lambda: bucketlog.join(url, tmp_path, follow=False),
        "progress": lambda: bucketlog.recover(tmp_path, progress=print),
    }.items():
        with pytest.raises(TypeError, match=name):
            call()
    with pytest.raises(InvalidInput, match="poll_interval"):
        bucketlog.open(tmp_path, poll_interval=-1)


@pytest.mark.parametrize("max_staleness", [None, 0, 5])
def test_an_open_database_never_answers_from_the_store_that_took_its_folder(url, tmp_path, max_staleness):
    bucketlog.init(url + "-other", tmp_path / "other")
    with bucketlog.open(tmp_path / "other") as other:
        other.put("owner", "other")
    bucketlog.init(url, tmp_path / "mine")
    with bucketlog.open(tmp_path / "mine", max_staleness) as db:
        db.put("owner", "mine")
        bucketlog.join(url + "-other", tmp_path / "mine", set_aside=True)
        for call in lambda: db.get("owner"), db.scan, db.sync, lambda: db.position, lambda: db.put("k", 1):
            with pytest.raises(Diverged):
                call()
    with bucketlog.open(tmp_path / "mine") as db:
        assert [record.value for record in db.scan()] == ["other"]


@pytest.mark.parametrize("failure", ["no store", "bad url", "bad option", "init"])
def test_a_folder_whose_join_failed_does_not_fall_through_to_the_checkout_around_it(url, tmp_path, failure):
    bucketlog.init(url, tmp_path)
    (inner := tmp_path / "inner").mkdir()
    with pytest.raises(Error):
        {
            "no store": lambda: bucketlog.join(url + "-absent", inner, timeout=1),
            "bad url": lambda: bucketlog.join("nonsense", inner),
            "bad option": lambda: bucketlog.join(url, inner, limit_download=0),
            "init": lambda: bucketlog.init(url, inner),
        }[failure]()
    with pytest.raises(NotRestored, match="never finished"):
        bucketlog.open(inner)
    assert bucketlog.join(url, inner).commit == 0


@virtual
async def test_an_init_that_made_the_store_but_no_checkout_says_so():
    with World() as world:
        node = world.machine("a").new_node()
        world.bucket.inject("slow_down", "GET", "head", when=lambda key: key in world.bucket.objects)
        with pytest.raises(bucketlog.Unfinished, match="The store was created"):
            await node.init()
        world.bucket.heal()
        await node.join()


@pytest.fixture
def open_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def test_a_checkout_its_set_aside_copy_and_the_cache_are_private(url, tmp_path, open_umask):
    bucketlog.init(url + "-first", tmp_path)
    assert mode_of(tmp_path / ".bucketlog") == 0o700
    (tmp_path / ".bucketlog").chmod(0o755)  # as 0.1.0 made it
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a") as db:
        db.put("k", 1)
        db.snapshot()
    bucketlog.join(url, tmp_path, set_aside=True)
    cache = Path(os.environ["XDG_CACHE_HOME"]) / "bucketlog" / "bucketlog-parts"
    assert [mode_of(path) for path in (tmp_path / ".bucketlog", tmp_path / ".bucketlog.aside-1", cache)] == [0o700] * 3


@pytest.mark.parametrize(("before", "after"), [(0o755, 0o700), (0o750, 0o750), (0o2775, 0o2770)])
def test_opening_shuts_out_other_users_but_not_a_group_that_was_let_in(url, tmp_path, before, after):
    bucketlog.init(url, tmp_path)
    (tmp_path / ".bucketlog").chmod(before)
    bucketlog.open(tmp_path).close()
    assert mode_of(tmp_path / ".bucketlog") == after


def test_a_checkout_in_a_groups_folder_is_open_to_that_group(url, tmp_path):
    bucketlog.init(url, tmp_path / "first")
    (shared := tmp_path / "shared").mkdir()
    shared.chmod(0o2775)
    umask = os.umask(0o002)
    try:
        bucketlog.join(url, shared)
        with bucketlog.open(shared) as db:
            db.put("k", 1)
    finally:
        os.umask(umask)
    assert mode_of(folder := shared / ".bucketlog") & 0o777 == 0o770
    assert [path for path in folder.rglob("*") if not mode_of(path) & stat.S_IRGRP] == []
    assert [path for path in (folder / "state").iterdir() if not mode_of(path) & stat.S_IWGRP] == []


def test_a_dropped_database_ends_its_thread_once_its_feed_has_gone_too(url, tmp_path):
    bucketlog.init(url, tmp_path)
    others = set(threading.enumerate())
    db = bucketlog.open(tmp_path)
    [thread] = set(threading.enumerate()) - others
    feed = db.watch()
    del db
    gc.collect()
    with bucketlog.open(tmp_path) as writer:
        writer.put("k", 1)
    assert next(feed).key == "k"
    del feed
    until(lambda: not thread.is_alive())


@virtual
async def test_a_dropped_async_database_stops_polling():
    with World() as world:
        node = world.machine("a").new_node()
        await node.init()
        db = await aio.open(node.machine.path, environment=node.env, bucket=node.bucket)
        await db.put("k", 1)
        await asyncio.sleep(10)
        del db
        await asyncio.sleep(10)
        sent = world.bucket.count()
        await asyncio.sleep(600)
        assert world.bucket.count() == sent
