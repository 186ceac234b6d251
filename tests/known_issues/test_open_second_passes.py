"""Open bugs of an erasure's second pass that comes after a recovery."""

import asyncio

from open_bugs import expect_no, open_bug
from support.erasures import UNTIL_DUE_S, erased_before_a_late_upload
from support.lost_heads import idle
from support.places import HOME, recover_to

from bucketlog import Unavailable
from bucketlog_lab.simulation import virtual


@open_bug("tarn-03")
@virtual
async def test_a_recovered_store_is_collected_though_the_erasures_manifest_has_rotted(world):
    a, manifest = await erased_before_a_late_upload(world)
    world.bucket.inject("slow_down", "GET", manifest)  # as MinIO answers for a rotted object
    world.bucket.delete("head")
    await recover_to(a, None, without=[f"{HOME}/{manifest}"])
    [c] = await idle(world, "c")
    await asyncio.sleep(UNTIL_DUE_S)
    with expect_no(Unavailable, manifest):
        await c.db.gc()
