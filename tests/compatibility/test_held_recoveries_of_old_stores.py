"""A recovery of a store of format 2 is held up, while release 0.2.3 saves a round on a `head` that is lost again."""

import asyncio

import pytest
from support.released_stores import released
from support.upkeep import head_of, recover

from bucketlog import Conflict, OutcomeUnknown
from bucketlog.protocol import names
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.segments import encode_segment
from bucketlog_lab.simulation import virtual


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("server", ["Amazon S3", "MinIO"])
@virtual
async def test_the_round_is_kept_whether_or_not_its_writer_waited_for_its_spare(server, is_killed):
    async with released(format="d2eef10") as (world, _):
        bucket, operator = world.bucket, await world.start("checkout", follow=False)
        bucket.is_like_minio = server == "MinIO"
        await operator.db.sync()
        last = head_of(world).position
        bucket.delete("head")
        swap = bucket.inject("hold", "PUT", "head")
        recovering = asyncio.ensure_future(recover(operator))
        await swap.reached()

        saved = Draft(last.lineage, last.commit, last.digest).frame(last, last.time)
        key = names.spare(last.lineage, saved.round, saved.previous if server == "MinIO" else saved.chain)
        bucket.write(key, encode_segment(key, last.store_id, [saved])[1])
        if is_killed:
            bucket.on_write = lambda key, _: key == "head" and operator.machine.reboot()
        bucket.heal(swap)
        await asyncio.wait([recovering], timeout=60)
        bucket.on_write = None
        if (
            recovering.cancel()
            or recovering.cancelled()
            or isinstance(recovering.exception(), Conflict | OutcomeUnknown)
        ):
            await recover(await world.start("checkout", follow=False))
        assert head_of(world).index.lineages[-1].fork.chain == saved.chain
