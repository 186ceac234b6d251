"""The one door to the log for the layers above, with the names from below it that they need."""

from bucketlog.checkout.checkout import DEFAULT_TIMEOUT_S, BorrowedFence, Checkout, borrowing_writes
from bucketlog.local.copy import LocalView
from bucketlog.local.folder import kept_copies
from bucketlog.replica.budget import Polling, uncounted_pace_s
from bucketlog.replica.replica import NOT_RESTORED
from bucketlog.replica.residence import anchored_at, find_moved, has_remains, is_at, new_home, not_home
from bucketlog.replica.restore import read_manifest, read_part
from bucketlog.replica.rounds import list_rounds, read_attachments, read_rounds, read_segment
from bucketlog.replica.trail import Stretch, extend_trail
from bucketlog.writer.doubts import as_errand, naming_writes, write_ids
from bucketlog.writer.large import LargeWrite, Overtaken
from bucketlog.writer.pacing import turnaround_s
from bucketlog.writer.pending import CLOSED, Fence

__all__ = [
    "CLOSED",
    "DEFAULT_TIMEOUT_S",
    "NOT_RESTORED",
    "BorrowedFence",
    "Checkout",
    "Fence",
    "LargeWrite",
    "LocalView",
    "Overtaken",
    "Polling",
    "Stretch",
    "anchored_at",
    "as_errand",
    "borrowing_writes",
    "extend_trail",
    "find_moved",
    "has_remains",
    "is_at",
    "kept_copies",
    "list_rounds",
    "naming_writes",
    "new_home",
    "not_home",
    "read_attachments",
    "read_manifest",
    "read_part",
    "read_rounds",
    "read_segment",
    "turnaround_s",
    "uncounted_pace_s",
    "write_ids",
]
