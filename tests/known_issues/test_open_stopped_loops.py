"""Open bugs of an async write whose id a blocking write cancels, not knowing whether it was interrupted."""

import pytest
from open_bugs import expect, expect_no, open_bug
from writer.held_swap import PLACES, about_to_write, at_first_swap, value_after_ctrl_c

from bucketlog import Unavailable


@open_bug("twice-05")
@pytest.mark.parametrize("place", PLACES)
def test_a_put_that_ctrl_c_left_on_a_loop_does_not_land_after_a_later_write(url, tmp_path, monkeypatch, place):
    value = value_after_ctrl_c(url, tmp_path, monkeypatch, "put", place)
    expect(value == "later", "the interrupted put landed on top")


@open_bug("owed-04")
@pytest.mark.parametrize("kind", ["import", "rewind"])
def test_a_blocking_write_on_its_loop_does_not_fail_a_reset(url, tmp_path, monkeypatch, kind):
    with about_to_write(url, tmp_path, kind) as (loop, resetting, blocking):
        at_first_swap(monkeypatch, loop, lambda: blocking.put("other", 1))
        with expect_no(Unavailable):
            loop.run_until_complete(resetting)
