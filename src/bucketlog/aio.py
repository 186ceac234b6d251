"""bucketlog for asyncio: the same names, awaitable."""

from typing import TYPE_CHECKING

from bucketlog.api import database, joining, leases, names, opening, writes
from bucketlog.api.names import *  # noqa: F403

Database = database.AsyncDatabase
Lease = leases.AsyncLease
WriteHandle = writes.AsyncWriteHandle
init = opening.init_async
join = joining.join_async
open = opening.open_async
recover = opening.recover_async

if not TYPE_CHECKING:
    __all__ = [*names.__all__, *names.LAZY, "Database", "Lease", "WriteHandle", "init", "join", "open", "recover"]
    __getattr__ = names.load
