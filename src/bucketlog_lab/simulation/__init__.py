"""The production code on a virtual clock and bucket: parts for fast tests, and the seeded simulation built on them."""

from bucketlog_lab.simulation.bucket import BucketClient, VirtualBucket
from bucketlog_lab.simulation.environment import Clock, VirtualEnvironment
from bucketlog_lab.simulation.loop import Process, Stuck, run, true_time, virtual
from bucketlog_lab.simulation.request_faults import Fault

__all__ = [
    "BucketClient",
    "Clock",
    "Fault",
    "Process",
    "Stuck",
    "VirtualBucket",
    "VirtualEnvironment",
    "run",
    "true_time",
    "virtual",
]
