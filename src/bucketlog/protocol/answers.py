"""What one round decided of one post, for a writer whose copy will not reach that round for a while."""

from msgspec import Struct

from bucketlog.protocol.encoding import Kind, pack, unpack, unwrap, wrap
from bucketlog.protocol.frames import Decision, Frame, Verdict, inline_writes
from bucketlog.protocol.proposals import Proposal


class Ruling(Struct, array_like=True):
    id: bytes
    verdict: Verdict
    commit: int
    key: bytes | None
    written: dict[bytes, bytes | None]  # by its commit, if the writer cannot tell that from its request
    deleted: int = 0


class Answer(Struct, array_like=True, omit_defaults=True):
    """It is made only from a round that is in the log, so it is as good as that round. Its absence proves nothing."""

    lineage: bytes
    round: int
    rulings: list[Ruling]
    chain: bytes = b""  # of that round
    marks: dict[int, bytes] = {}  # the starts of some chains of its log, by round, with its own

    @classmethod
    def of(cls, frame: Frame, proposals: list[Proposal], marks: dict[int, bytes] | None = None) -> "Answer":
        answer = cls(frame.lineage, frame.round, [], frame.chain, marks or {})
        for proposal in proposals:
            if decision := frame.decision_on(proposal.id):
                request = proposal.request  # a cancellation does not show what it came too late for
                is_derived = not request or request.adds or request.prefixes or request.forejudged
                is_committed = decision.verdict is Verdict.COMMITTED
                written = inline_writes(frame, decision.commit) if is_committed and is_derived else {}
                ruling = Ruling(decision.id, decision.verdict, decision.commit, decision.key, written, decision.deleted)
                answer.rulings.append(ruling)
        return answer

    def decision(self, ruling: Ruling) -> Decision:
        where = self.lineage, self.round
        return Decision(ruling.id, ruling.verdict, ruling.commit, *where, ruling.key, deleted=ruling.deleted)

    def encode(self, store_id: bytes) -> bytes:
        return wrap(Kind.ANSWER, store_id, self.lineage, pack(self))


def decode_answer(store_id: bytes, data: bytes) -> Answer:
    return unpack(unwrap(Kind.ANSWER, store_id, data), Answer)
