"""Seeded chains of writes, rewinds, backups, moves, rollbacks and losses, each ended by a recovery that may be killed.

No key is written twice, so the records show which commits a recovery has kept.
"""

import asyncio
from contextlib import suppress
from functools import partial

import pytest
from copies.disaster_story import Story
from support.places import BACKUP, THIRD, open_places
from support.upkeep import ON_REQUEST, fill, kept_records, records, recover

from bucketlog import Conflict, Diverged, Error
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

FOURTH = "s3://virtual/fourth"


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("way", ["in a checkout of the backup", "with the backup named"])
@virtual
async def test_a_recovery_keeps_what_survived_unless_it_is_told_to_discard_it(seed, way):
    with World(seed=seed, tuning=ON_REQUEST) as world:
        story = Story(world, seed)
        await story.live()
        rng, survived = story.rng, story.strike()
        node, target = rng.choice(story.nodes), rng.choice([story.url, FOURTH, THIRD])
        backup = BACKUP if target == FOURTH and story.backed_up else None
        if backup and way == "in a checkout of the backup":
            node, backup = await story.join(BACKUP), None
        own, recover = set(await kept_records(node)), partial(story.recover, node, target, output_from=backup)
        survived |= own | (story.backed_up if backup else set())
        with suppress(Error):
            await recover(killed_after_s=rng.uniform(0, 3))
        assert len(open_places(world)) <= 1
        try:
            await recover()
        except Conflict:  # the store is healthy, or the first run has recovered it
            if open_places(world) != [target] or (await story.join(target)).db.position.commit < 10**9:
                return
        except Diverged:
            assert story.was_rolled_back, "there was nothing to discard"
            survived = own
            await recover(discard=True)
        assert open_places(world) == [target]
        kept = set(await records((await story.join(target)).db))
        assert survived - story.undone <= kept


@pytest.mark.parametrize("was_recovered", [False, True])
@virtual
async def test_a_head_that_is_put_back_from_a_lost_history_hides_no_write_of_the_one_that_replaced_it(was_recovered):
    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = True
        ahead, behind = [await world.start(name, follow=False) for name in ("ahead", "behind")]
        earlier = dict(world.bucket.objects)
        if was_recovered:
            world.bucket.delete(names.HEAD)
            await recover(ahead)
        await fill(ahead.db, 20)
        head = world.bucket.read(names.HEAD)
        await fill(ahead.db, 5)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        await behind.db.put("saved since", 1)
        await asyncio.sleep(5)
        world.bucket.write(names.HEAD, head)
        await asyncio.sleep(5)
        with suppress(Error):  # it stores the spare of that head's last round
            await world.start("joiner", timeout=3)
        with pytest.raises(Diverged, match="--discard"):
            await recover(ahead)
