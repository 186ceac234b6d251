"""An overwrite stores its object, whatever has become of the version that it expected."""

import asyncio

from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_an_object_that_has_gone_is_overwritten_on_a_server_that_answers_412():
    with World() as world:
        world.bucket.refuses_missing_swap_as_raced = True
        a = await world.start("a")
        client = checkout_of(a.db).client
        await asyncio.wait_for(a.run(client.overwrite("output/gone", b"new", '"its last ETag"')), 120)
        assert world.bucket.read("output/gone") == b"new"
