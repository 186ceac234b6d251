"""An S3 server for tests: durable, fast, and as unreliable as it is told to be.

The modules here drive it. `server/` runs its processes and injects faults, `s3/` speaks the protocol,
and `disk/` keeps the objects.
"""

from bucketlog_lab.store.control import StoreControl, StoreError
from bucketlog_lab.store.faults import Fault
from bucketlog_lab.store.local import LocalStore
from bucketlog_lab.store.settings import READ_ONLY_CLIENT, SECRET_KEY, SiteLink
from bucketlog_lab.store.stats import Stats

__all__ = ["READ_ONLY_CLIENT", "SECRET_KEY", "Fault", "LocalStore", "SiteLink", "Stats", "StoreControl", "StoreError"]
