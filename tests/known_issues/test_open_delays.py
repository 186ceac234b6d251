"""Open bugs in which something waits for longer than it should."""

from open_bugs import expect, open_bug
from support.far_writers import ten_far_writes
from support.lagging_writers import longest_wait_of_ten_writers

from bucketlog_lab.simulation import run


@open_bug("spares-11")
def test_writers_on_the_slowest_links_keep_their_bound_in_a_store_that_waits():
    for seed in range(8):
        wait_s = longest_wait_of_ten_writers(seed, 3.0, readers_wait=True)
        expect(wait_s < 3 + 12 * 3.06, f"a write took {wait_s:.0f} s")


@open_bug("plumb-03", always_shows=False)
def test_near_commands_keep_no_far_write_waiting_for_three_seconds():
    wait_s = max(write.wait_s for write in run(ten_far_writes(seed=0)))
    expect(wait_s < 3, f"a write took {wait_s:.1f} s")
