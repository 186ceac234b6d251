"""A shared record store, leases and jobs on one S3 bucket. `bucketlog.aio` has the same names, awaitable."""

from typing import TYPE_CHECKING

from bucketlog import aio as aio
from bucketlog.api import names
from bucketlog.api.blocking import Database as Database
from bucketlog.api.blocking import Lease as Lease
from bucketlog.api.names import *  # noqa: F403
from bucketlog.api.opening import init as init
from bucketlog.api.opening import join as join
from bucketlog.api.opening import open as open
from bucketlog.api.opening import recover as recover

if not TYPE_CHECKING:
    __all__ = [*names.__all__, *names.LAZY, "Database", "Lease", "aio", "init", "join", "open", "recover"]
    __getattr__ = names.load
