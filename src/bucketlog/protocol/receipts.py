"""What outlasts a round that is collected: its ids and verdicts, and nothing of any record, key or message."""

from typing import Final

from msgspec import Struct

from bucketlog.protocol.frames import ID_BYTES, Decision, Frame, Verdict

MARK_BYTES: Final = 4  # of a chain
MOST_RECEIPT_BYTES: Final = 4 << 20
_FIXED_BYTES: Final = 40


class Receipt(Struct, frozen=True, array_like=True, gc=False):
    round: int
    mark: bytes
    lineage: bytes
    commit: int
    ids: bytes
    verdicts: bytes

    @classmethod
    def of(cls, frame: Frame) -> "Receipt":
        mark = frame.chain[:MARK_BYTES]
        return cls(frame.round, mark, frame.lineage, frame.commit, b"".join(frame.ids()), frame.verdicts())

    @property
    def size(self) -> int:
        return _FIXED_BYTES + len(self.ids) + len(self.verdicts)

    def decisions_on(self, ids: set[bytes]) -> list[Decision]:
        found: dict[bytes, Decision] = {}
        for number, verdict in enumerate(self.verdicts):
            if (id := self.ids[number * ID_BYTES : (number + 1) * ID_BYTES]) in ids:
                commit = self.commit - self.verdicts.count(Verdict.COMMITTED, number + 1)
                found.setdefault(id, Decision(id, Verdict(verdict), commit, self.lineage, self.round))
        return list(found.values())
