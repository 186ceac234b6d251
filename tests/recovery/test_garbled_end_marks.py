"""A garbled reply in place of an end mark is no sign of a write."""

from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.places import recovery_mark
from bucketlog.stored_log.end_marks import has_round_after
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_page_of_html_is_not_taken_for_a_late_round():
    with World() as world:
        checkout = checkout_of((await world.start("a", follow=False)).db)
        world.bucket.write(key := names.spare_after(checkout.position), recovery_mark(1))
        garbling = world.bucket.inject("html_200", "GET", key, count=1)
        assert not await has_round_after(checkout.client, checkout.position) and garbling.fired
