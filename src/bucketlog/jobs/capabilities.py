"""What a runner can do. Runners that are alike share one record of it, and refer to it by a hash."""

from functools import cached_property

from msgspec import Struct
from xxhash import xxh3_64_hexdigest

from bucketlog.jobs import ledger
from bucketlog.jobs.keys import Lane


class Capabilities(Struct, frozen=True, dict=True):
    jobs: dict[str, str]  # each defined name, with its usual queue
    queues: list[str]

    def can_do(self, lane: Lane) -> bool:
        name, queue, _ = lane
        return name in self.jobs and (queue or self.jobs[name]) in self.queues

    @cached_property
    def hash(self) -> str:
        return xxh3_64_hexdigest(ledger.encode(self))
