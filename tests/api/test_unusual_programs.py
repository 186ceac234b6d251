"""What a program may do to its own interpreter, and a moment in which it can start no thread."""

import asyncio
import io
import sys
from pathlib import Path

import pytest
from support.upkeep import UNASKED, fill, head_of, until

import bucketlog
from bucketlog import aio
from bucketlog.api.database import checkout_of
from bucketlog.operating_system import with_python_path
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def test_a_child_is_given_only_the_entries_of_sys_path_that_python_uses(monkeypatch):
    monkeypatch.setattr(sys, "path", ["/first", Path("/ignored"), "", b"/ignored", "/last"])
    assert with_python_path({})["PYTHONPATH"] == "/first:/last"


@pytest.mark.skipif(sys.version_info < (3, 12), reason="eager tasks came with Python 3.12")
@pytest.mark.parametrize("follow", [False, True])
async def test_everything_works_on_a_loop_that_starts_tasks_eagerly(url, tmp_path, follow):
    asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    await aio.init(url, tmp_path / "first")
    await aio.join(url, tmp_path / "second")

    async def count(job):
        return {"add": {"n": 1}}

    async with aio.open(tmp_path / "second", max_staleness=0, follow=follow) as db:
        await asyncio.gather(*(db.add("n") for _ in range(5)))
        async with db.lease("x"):
            await db.commit(submit=[{"name": "count", "id": str(n)} for n in range(5)])
        assert (await db.work({"count": count}, concurrency=2, until_idle=True)).done == 5
        assert (await db.get("n")).value == 10


@pytest.mark.parametrize("failure", [RuntimeError("can't start new thread"), MemoryError()], ids=repr)
@virtual
async def test_compaction_and_upkeep_go_on_after_a_spell_in_which_no_slow_work_could_start(failure, monkeypatch):
    async def refuse(work):
        refusals.append(work)
        raise failure

    with World(tuning=UNASKED) as world:
        writer, follower, refusals = await world.start("writer", follow=False), await world.start("follower"), []
        await follower.db.put("first", 1)
        with monkeypatch.context() as short:
            short.setattr(follower.env, "offload", refuse)
            for _ in range(5):
                await fill(writer.db, 60)
                await asyncio.sleep(15)
        assert refusals
        last = (await fill(writer.db, 60))[0]
        await asyncio.sleep(15)
        await writer.db.put("last", 1)
        await until(lambda: not checkout_of(follower.db)._local.needs_compacting())
        await until(lambda: head_of(world).index.snapshots[-1].commit > last - 60)
        assert not follower.db._unasked_upkeep.done()


class MultiDict(dict):
    def items(self):
        return [*super().items(), ("k00007", "new")]


@virtual
async def test_a_very_large_commit_keeps_the_last_value_of_a_key_that_its_mapping_repeats():
    with World() as world:
        db = (await world.start("a", follow=False)).db
        await db.commit(put=MultiDict((f"k{n:05}", "old") for n in range(50_000)))
        assert [(await db.get("k00007")).value, *[it.value async for it in db.scan("k00007")]] == ["new", "new"]
        await db.put("k00007", "later")
        assert not (await db.verify(bucket=True)).repaired


class Text(str):
    pass


async def put_in_a_transaction(db, message):
    return await db.transact(lambda tx: tx.put("k", 1), message=message)


@pytest.mark.parametrize(
    "write",
    [
        lambda db, message: db.put("k", 1, message=message),
        put_in_a_transaction,
        lambda db, message: db.rewind(0, message=message),
        lambda db, message: db.revert(1, message=message),
        lambda db, message: db.import_file(io.BytesIO(b'{"key": "k", "value": 1}'), "jsonl", message=message),
    ],
    ids=["put", "transact", "rewind", "revert", "import"],
)
@virtual
async def test_a_message_may_be_of_a_subclass_of_str(write):
    with World() as world:
        db = (await world.start("a")).db
        await db.put("first", 1)
        await write(db, Text("note"))
        assert (await anext(db.log())).message == "note"


def test_a_blocking_transaction_refuses_an_async_function_inside_a_loop(url, tmp_path):
    async def change(tx):
        tx.put("k", 1)

    async def main():
        db.transact(change)

    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path, follow=False) as db:
        with pytest.raises(bucketlog.InvalidInput, match="running event loop"):
            asyncio.run(main())
        assert not db.get("k").exists
