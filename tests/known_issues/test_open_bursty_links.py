"""Open bugs on a narrow link whose connections take long turns, behind a proxy that takes in each upload at once."""

from bucket import test_bursty_links
from open_bugs import expect_no, open_bug


@open_bug("wick-02")
def test_reading_back_a_large_write_costs_no_lease_where_etags_are_not_md5s(world, monkeypatch):
    world.bucket.has_md5_etags = False
    with expect_no(AssertionError, "downloads of its own write"):
        test_bursty_links.test_reading_back_a_large_write_does_not_cost_its_writer_a_lease(world, monkeypatch)
