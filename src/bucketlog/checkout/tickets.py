"""A queue that the whole fleet sees. Its tickets are records, served in the order of their versions.

It is only advice: preconditions decide.
"""

from collections.abc import Sequence
from random import Random

from xxhash import xxh3_64_hexdigest

from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import State, Writes, prefix_end


class TicketQueue:
    def __init__(self, folder: bytes, name: bytes) -> None:
        self.prefix = folder + xxh3_64_hexdigest(name).encode() + b"/"

    def new_ticket(self, random: Random) -> bytes:
        return self.prefix + random.randbytes(8).hex().encode()

    def tickets(self, state: State) -> list[bytes]:
        """The keys of the queue's tickets, oldest first."""
        return [row[0] for row in sorted(state.scan(self.prefix, prefix_end(self.prefix)), key=lambda row: row[2])]


def adding(ticket: bytes) -> Request:
    return Request(Writes([ticket], [b"null"]))


def removing(tickets: Sequence[bytes]) -> Request:
    return Request(Writes(list(tickets), [None] * len(tickets)))
