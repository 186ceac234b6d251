"""With any one operation on a checkout's files failing, or all from there on, each answer is right or is refused."""

import asyncio
import builtins
import errno
import io
import os
import shutil
from contextlib import ExitStack, contextmanager, suppress
from unittest import mock

import pytest
from support.upkeep import ON_REQUEST, fill

from bucketlog import Error, OutcomeUnknown
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import running_loop
from bucketlog_lab.simulation.world import World

NAMES = "open read pread write pwrite ftruncate fsync rename replace link unlink mkdir stat fstat listdir scandir"
OPERATIONS = [(io, "open"), (builtins, "open"), (os, "access"), *((os, name) for name in NAMES.split())]


class FailingDisk:
    def __init__(self, node, first, count):
        self._node, self._failing = node, range(first, first + count)
        self.operations = []

    @contextmanager
    def in_force(self):
        with ExitStack() as patches:
            for module, name in OPERATIONS:
                patches.enter_context(mock.patch.object(module, name, self._wrap(name, getattr(module, name))))
            yield

    def _wrap(self, name, real):
        def operation(*arguments, **options):
            if running_loop().current is self._node and self._is_in_the_checkout(arguments[0]):
                self.operations.append(f"{name} {arguments[0]}")
                if len(self.operations) - 1 in self._failing:
                    if name == "access":
                        return False
                    raise OSError(errno.EIO, os.strerror(errno.EIO))
            return real(*arguments, **options)

        return operation

    def _is_in_the_checkout(self, file):
        return isinstance(file, int) or os.fsdecode(file).startswith(str(self._node.machine.path))


async def contents(db):
    return {it.key: it.value async for it in db.scan()}


@virtual
async def make_store(folder, lag):
    """The checkout is at the end of the log, or must replay it, or must restore a snapshot."""
    with World(tuning=ON_REQUEST) as world:
        db = (await world.start("other", follow=False)).db
        await fill(db, 30)
        await db.snapshot()
        before = await contents(db)
        await (await world.start("mine", follow=False)).db.close()
        if lag != "none":
            await fill(db, 45, prefix="later")
        if lag == "restore":
            await db.snapshot()
            await db.gc(keep_history=0)
        shutil.copytree(world.machine("mine").path, folder, dirs_exist_ok=True)
        return folder, dict(world.bucket.objects), world.bucket.time(), before, await contents(db)


async def session(node, now):
    """Returns what it may since have written."""
    mine = [{}]
    with suppress(Error):
        async with await node.open(follow=False, max_staleness=0, timeout=5) as db:
            with suppress(Error):
                assert await contents(db) == now
            try:
                await db.put("k/0007", "mine")
                mine = [{"k/0007": "mine"}]
            except OutcomeUnknown:
                mine.append({"k/0007": "mine"})
            except Error:
                pass
            with suppress(Error):
                assert await contents(db) in [now | it for it in mine]
    return mine


@virtual
async def attempt(stored, first=0, count=0):
    folder, objects, time, before, now = stored
    with World(1, ON_REQUEST) as world:
        await asyncio.sleep(time + 60 - world.bucket.time())
        world.bucket.objects.update(objects)
        shutil.copytree(folder, world.machine("mine").path, dirs_exist_ok=True)
        disk = FailingDisk(node := world.machine("mine").new_node(), first, count)
        with disk.in_force():
            async with asyncio.timeout(600):
                mine = await node.run(session(node, now))
        node.crash()
        with suppress(Error):
            offline = await contents((await world.start("mine", follow=False, max_staleness=None)).db)
            assert offline in [now | it for it in mine] or ({} in mine and before.items() <= offline.items())
        db = (await world.start("mine", follow=False, max_staleness=0)).db
        assert await contents(db) in [now | it for it in mine]
        await db.put("k/0007", "next")
        assert await contents(db) == now | {"k/0007": "next"}
        return disk.operations


@pytest.mark.parametrize("count", [1, 10**6], ids=["once", "from then on"])
@pytest.mark.parametrize("lag", ["none", "replay", "restore"])
def test_answers_are_right_or_refused_and_the_checkout_works_afterwards(lag, count, tmp_path):
    operations, wrong = list(enumerate(attempt(stored := make_store(tmp_path, lag)))), []
    assert len(operations) >= 60
    for first, operation in operations:
        try:
            attempt(stored, first, count)
        except Exception as error:
            wrong.append(f"{first}, {operation}: {error!r:.300}")
    assert not wrong, "\n".join(wrong)


@virtual
async def read_offline_after_a_write_that_the_disk_could_not_take(first=0, count=0):
    with World() as world:
        writer = await world.start("mine", follow=False)
        await writer.db.put("k", "old")
        world.bucket.on_write = lambda *_: writer.machine.set_free_bytes(0)
        await writer.db.put("k", "new")
        writer.crash()
        world.bucket.inject("outage")
        disk = FailingDisk(node := writer.machine.new_node(), first, count)

        async def read():
            async with await node.open(follow=False, max_staleness=None, timeout=1) as db:
                assert (await db.get("k")).value == "new", disk.operations[first:]

        with disk.in_force(), suppress(Error):
            await node.run(read())
        return disk.operations


@pytest.mark.parametrize("count", [1, 10**6], ids=["once", "from then on"])
def test_no_failure_hides_that_the_copy_lacks_a_saved_write(count):
    for first in range(len(read_offline_after_a_write_that_the_disk_could_not_take())):
        read_offline_after_a_write_that_the_disk_could_not_take(first, count)
