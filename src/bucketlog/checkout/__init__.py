"""The one door to a checkout's replica and writer, with the names that callers need to describe a write."""

from bucketlog.checkout.checkout import BorrowedFence as BorrowedFence
from bucketlog.checkout.checkout import Checkout as Checkout
from bucketlog.checkout.checkout import borrowing_writes as borrowing_writes
from bucketlog.replica.bulletin import Interest as Interest
from bucketlog.replica.fetcher import Collected as Collected
from bucketlog.replica.replica import NOT_RESTORED as NOT_RESTORED
from bucketlog.writer.calls import as_one_call as as_one_call
from bucketlog.writer.calls import note_only_commit as note_only_commit
from bucketlog.writer.fencing import Fence as Fence
from bucketlog.writer.fencing import Lapse as Lapse
from bucketlog.writer.fencing import lapse_of as lapse_of
from bucketlog.writer.fencing import may_write_again as may_write_again
from bucketlog.writer.fencing import require_fences as require_fences
from bucketlog.writer.large import LargeWrite as LargeWrite
from bucketlog.writer.large import Overtaken as Overtaken
from bucketlog.writer.large import Untouched as Untouched
from bucketlog.writer.naming import internal_writes as internal_writes
from bucketlog.writer.naming import left_in_doubt as left_in_doubt
from bucketlog.writer.naming import naming_writes as naming_writes
from bucketlog.writer.naming import witnessed_by as witnessed_by
from bucketlog.writer.naming import write_ids as write_ids
from bucketlog.writer.order import BlockingCall as BlockingCall
from bucketlog.writer.order import blocked_loop as blocked_loop
from bucketlog.writer.pending import CLOSED as CLOSED
from bucketlog.writer.timing import turnaround_s as turnaround_s
from bucketlog.writer.verdicts import lineage_ended as lineage_ended
