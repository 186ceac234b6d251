"""A reader that outlives its checkout's copy goes on only in the same history."""

import asyncio
import shutil

import pytest
from support.upkeep import ON_REQUEST

import bucketlog
from bucketlog import Corrupt, Diverged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def with_commits_to_lose(world):
    """Gives a node with commits 2 to 4, and the objects from before them."""
    a = await world.start("a", follow=False, max_staleness=None)
    await a.db.put("k", "base")
    await asyncio.sleep(1)
    earlier = dict(world.bucket.objects)
    for n in range(3):
        await a.db.put("k", f"lost{n}")
    return a, earlier


async def replace_copy(world, node, earlier):
    if earlier:
        world.bucket.objects = earlier
    else:
        shutil.rmtree(node.machine.path / ".bucketlog")
    other = await world.start("other", follow=False)
    for n in range(6):
        await other.db.put("k", f"new{n}")
    await node.machine.new_node().join(set_aside=True)
    await node.db.sync()


@virtual
async def test_a_new_read_of_the_past_is_of_the_new_history():
    with World(tuning=ON_REQUEST) as world:
        a, earlier = await with_commits_to_lose(world)
        assert (await a.db.get_at("k", 2)).value == "lost0"
        await replace_copy(world, a, earlier)
        assert (await a.db.get_at("k", 2)).value == "new0"


@pytest.mark.parametrize("is_rolled_back", [True, False])
@virtual
async def test_an_unread_feed_goes_on_only_in_its_own_history(is_rolled_back):
    with World(tuning=ON_REQUEST) as world:
        a, earlier = await with_commits_to_lose(world)
        feed = a.db.watch(after=4)
        await replace_copy(world, a, is_rolled_back and earlier)
        for n in range(2):
            if is_rolled_back:
                with pytest.raises(Diverged):
                    await anext(feed)
            else:
                assert (await anext(feed)).value == f"new{n}"


def test_a_blocking_view_of_the_past_never_changes_its_answer(store, url, tmp_path):
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", follow=False) as db:
        db.put("k", "base")
        earlier, head = store.list(f"{url}/"), store.read(f"{url}/head")
        view = db.view(at=db.put("k", "lost").commit)
        assert view.get("k").value == "lost"
        for key in set(store.list(f"{url}/")) - set(earlier):
            store.delete(key)
        store.write(f"{url}/head", head)
        bucketlog.join(url, tmp_path / "other")
        with bucketlog.open(tmp_path / "other", follow=False) as other:
            for n in range(3):
                other.put("k", f"new{n}")
        bucketlog.join(url, tmp_path / "a", set_aside=True)
        with pytest.raises(Corrupt, match="another history"):
            view.get("k")
