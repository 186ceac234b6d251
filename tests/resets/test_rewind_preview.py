"""What a rewind says that it would change is what it changes, also if it undoes another rewind."""

from random import Random

import pytest
from support.upkeep import ON_REQUEST, bulk_import

from bucketlog.api.database import checkout_of
from bucketlog.resets.preview import undone_by_rewind
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def versions(db):
    return {record.key: record.version for record in await db.scan()}


@pytest.mark.parametrize("is_imported", [False, True])
@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_a_rewind_over_another_counts_the_records_that_it_changes(seed, is_imported):
    with World(tuning=ON_REQUEST) as world:
        db, random, keys = (await world.start("a")).db, Random(seed), [f"k/{n:03}" for n in range(400)]
        first = await db.commit(put=dict.fromkeys(random.sample(keys, 200), 1))
        await db.commit(delete=random.sample(keys, 100))
        changed = dict.fromkeys(random.sample(keys, 200), 2)
        await (bulk_import(db, changed) if is_imported else db.commit(put=changed))
        to, then = (await db.sync()).commit, await versions(db)
        await db.rewind(first.commit)
        await db.put("z", 3)
        now = await versions(db)
        differing = {key for key, _ in now.items() ^ then.items()}
        assert (await undone_by_rewind(checkout_of(db), to)).changes == len(differing) > 200
