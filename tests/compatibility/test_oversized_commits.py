"""Commits that release 0.2.0 allowed, and that this one would refuse, can still be read."""

from bucketlog.protocol.pages import Pages
from bucketlog.protocol.records import Writes


def test_a_prefix_delete_past_the_writers_bound_can_be_read(monkeypatch):
    deletions = Writes([b"%04000d" % number for number in range(100)], [None] * 100)
    for module in "encoding", "pages":  # in place of 256 MiB of keys
        monkeypatch.setattr(f"bucketlog.protocol.{module}.MAX_EXPANDED_BYTES", 300_000)
    assert Pages.of(deletions, is_read_by_page=True).whole() == deletions
