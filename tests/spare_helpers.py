"""For tests in which it matters that a store waits for its spares."""

import pytest

from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import FIRST_ANCHOR

with_and_without_the_wait = pytest.mark.parametrize("waits", [True, False], ids=["waits", "does not wait"])


def roll_back_unnoticed(bucket, head):
    """Put that `head` back, and remove what would show it up, so that a writer which knows no better goes on."""
    bucket.write(names.HEAD, head)
    bucket.write(names.ANCHOR, FIRST_ANCHOR)
    bucket.delete(names.spare_after(HeadBytes(head).header.position))
