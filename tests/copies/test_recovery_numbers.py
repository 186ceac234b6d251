"""A recovery's commit numbers are above those of an earlier one that it knows nothing of."""

import asyncio

import pytest
from support.upkeep import ON_REQUEST, joined_records, recover

from bucketlog import Conflict, Diverged, HistoryGone, InvalidInput
from bucketlog.recovery import plan
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

YEAR_S = 365 * 86400


async def recover_and_write(world, node):
    await asyncio.sleep(1)  # for the last write's spare
    world.bucket.objects.clear()
    await recover(node)
    return (await node.db.put("k", node.name)).commit


@pytest.mark.parametrize("shared_recoveries", [0, 1, 3])
@virtual
async def test_a_recovery_starts_above_the_numbers_of_one_that_was_lost_whole(shared_recoveries):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await a.db.put("shared", 1)
        for _ in range(shared_recoveries):
            await recover_and_write(world, a)
        await asyncio.sleep(3600)
        b = await world.start("b", follow=False)
        await b.db.put("later", 1)
        lost = await recover_and_write(world, a)
        assert await recover_and_write(world, b) > lost
        with pytest.raises(HistoryGone):
            await b.db.sync(to=lost)
        with pytest.raises(Diverged):
            await a.db.sync()
        with pytest.raises(Conflict, match="already been recovered"):
            await recover(a)


@pytest.mark.parametrize("missed", [2, 5])
@virtual
async def test_a_recovery_starts_above_several_that_were_lost_a_moment_ago(missed):
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await a.db.put("shared", 1)
        await b.db.sync()
        lost = [await recover_and_write(world, a) for _ in range(missed)][-1]
        assert await recover_and_write(world, b) > lost


@virtual
async def test_a_recovery_starts_above_the_lost_ones_of_release_0_4_0(monkeypatch):
    def as_released(date, highest_known, jump):
        return max(highest_known + jump, int(100_000 * (date - 1_767_225_600)) + 10**9)

    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await b.db.put("shared", 1)
        with monkeypatch.context() as older_release:
            older_release.setattr(plan, "commit_before", as_released)
            lost = [await recover_and_write(world, a) for _ in range(5)][-1]
        assert await recover_and_write(world, b) > lost


@virtual
async def test_a_recovery_jumps_over_lost_commits_after_one_whose_date_was_ahead():
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await a.db.put("shared", 1)
        world.bucket.clock_error_s = 86400
        await recover_and_write(world, a)
        await b.db.sync()
        lost = await a.db.put("lost", 1)
        world.bucket.clock_error_s = 0
        assert await recover_and_write(world, b) > lost.commit + 10**9


@pytest.mark.parametrize("error_s", [-50 * YEAR_S, 1000 * YEAR_S])
@virtual
async def test_a_recovery_under_a_wrong_date_jumps_by_a_billion_and_keeps_to_fifteen_digits(error_s):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        before = (await a.db.put("shared", 1)).commit
        world.bucket.clock_error_s = error_s
        assert before + 10**9 < await recover_and_write(world, a) < 10**15
        assert set(await joined_records(world)) == {"shared", "k"}


@pytest.mark.parametrize("is_number_given_again", [False, True])
@virtual
async def test_its_lineage_shows_that_a_commit_was_lost_with_two_recoveries(is_number_given_again, monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await a.db.put("shared", 1)
        await b.db.put("later", 1)
        for _ in range(2):
            await recover_and_write(world, a)
        lost = await a.db.put("lost", 1)
        if is_number_given_again:  # as when the dates fall just so
            monkeypatch.setattr(plan, "commit_before", lambda *_: lost.commit - 2)
        assert (await recover_and_write(world, b) == lost.commit) == is_number_given_again
        began_at = true_time()
        with pytest.raises(HistoryGone, match=lost.lineage):
            await b.db.sync(lost.commit, lineage=lost.lineage)
        with pytest.raises(InvalidInput if is_number_given_again else HistoryGone):
            await b.db.sync(lost.commit)
        assert true_time() - began_at < 1


@virtual
async def test_a_wait_in_a_recovered_store_needs_the_lineage_and_says_so_at_once():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        first = (await a.db.put("k", 1)).commit
        await a.db.sync(first)
        last, began_at = await recover_and_write(world, a), true_time()
        for commit in first, last, last + 1:
            with pytest.raises(InvalidInput, match="--lineage"):
                await a.db.sync(commit)
        assert true_time() - began_at < 1


@virtual
async def test_a_commit_is_found_by_its_lineage_through_rewinds_and_recoveries():
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        saved = [await a.db.put("k", 1), await a.db.put("k", 2), await a.db.rewind(1), await a.db.put("k", 3)]
        await b.db.sync()
        lost = await a.db.put("lost", 1)
        await recover_and_write(world, b)
        for each in *saved, await b.db.put("k", 4):
            assert (await b.db.sync(each.commit, lineage=each.lineage)).commit >= each.commit
        for commit, lineage in (lost.commit, lost.lineage), (1, lost.lineage), (4, saved[0].lineage):
            with pytest.raises(HistoryGone):
                await b.db.sync(commit, lineage=lineage)
        for commit, lineage in (None, lost.lineage), (1, ""), (1, "xyz"), (1, 7):
            with pytest.raises(InvalidInput):
                await b.db.sync(commit, lineage=lineage)
