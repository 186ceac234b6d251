"""Proposals, and the records that they are judged against."""

from msgspec.structs import replace

from bucketlog.protocol.head import first_head
from bucketlog.protocol.position import genesis
from bucketlog.protocol.proposals import Proposal
from bucketlog.protocol.records import digest_bytes, record_hash

START = genesis(bytes(16), bytes(8), 0.0)
INDEX = first_head(START).index


class Records(dict):
    def scan(self, start, end):
        return ((key, *self[key]) for key in sorted(self) if start <= key < end)

    def position(self, commit):
        return replace(START, commit=commit, digest=digest_bytes(sum(record_hash(k, *e) for k, e in self.items())))

    def after(self, keys, values, versions):
        changed = Records(self | {key: (value, n) for key, value, n in zip(keys, values, versions, strict=True)})
        return Records({key: entry for key, entry in changed.items() if entry[0] is not None})


def proposed(request, number=0):
    id = bytes(7) + b"\x09" + number.to_bytes(8)
    return Proposal(id, 0, START.chain, "", replace(request, lineage=START.lineage))
