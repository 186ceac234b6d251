"""No digest covers a part of the records, so those that a copy on demand has sorted are compared with the bucket's."""

from functools import partial

from bucketlog.bucket.client import Missing
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, Unavailable
from bucketlog.local.disk import damaged
from bucketlog.local.holding import Need, kept_ranges
from bucketlog.local.kept_runs import kept_streams
from bucketlog.local.merge import merge, without_deletions
from bucketlog.local.remote_table import RemoteTable
from bucketlog.local.split_tables import SplitTables
from bucketlog.snapshots.read_back import require_merge_of
from bucketlog.stored_log.ranges import RangeReader
from bucketlog.stored_log.snapshots import read_manifest


async def require_kept_records(checkout: Checkout) -> None:
    """Raises `Corrupt` if they differ."""
    try:
        await _compare(checkout)
    except Missing:  # its snapshot has been collected
        await checkout.fetching.move_on()
        try:
            await _compare(checkout)
        except Missing as error:
            raise Unavailable(error.problem, advice="Run `bucketlog verify --bucket`.") from error


async def _compare(checkout: Checkout) -> None:
    tables = checkout.local.view().tables
    if not (isinstance(tables, SplitTables) and tables.holding):
        return
    keep, scratch = tables.holding.keep, checkout.local.scratch()
    manifest = await checkout.while_progressing(read_manifest(checkout.client, tables.manifest.snapshot))
    published = [RemoteTable(scratch, ref) for ref in manifest.tables]
    await checkout.while_progressing(RangeReader(checkout.client).fetch(published, Need(ranges=kept_ranges(keep))))
    own = without_deletions(merge(kept_streams([*tables.parts, *tables.runs], keep)))
    try:
        await checkout.env.offload(partial(require_merge_of, kept_streams(published, keep), own, deletions=False))
    except Corrupt:
        raise damaged("the records that it keeps are not those of the bucket's snapshot") from None
