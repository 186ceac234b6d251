"""What the log's decision on a request means to its caller: the effects of a commit, or the error for a refusal."""

from msgspec.structs import replace

from bucketlog.errors import Conflict, Error, HistoryGone, InvalidInput, LeaseLost, NotLive, Unavailable
from bucketlog.protocol.features import cannot_write
from bucketlog.protocol.files import OUT_OF_REACH, OVERTAKEN_UPLOAD
from bucketlog.protocol.frames import Decision, Verdict
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import MAX_VALUE_BYTES, SYSTEM, show_key


def with_effects(decision: Decision, request: Request, written: dict[bytes, bytes | None]) -> Decision:
    """Only the round says what an add came to, and what lay under a prefix."""
    named = set(request.writes.keys)
    deleted = decision.deleted + sum(value is None and key not in named for key, value in written.items())
    return replace(decision, totals={key: written[key] for key, _ in request.adds}, deleted=deleted)


def refusal(decision: Decision, request: Request) -> Error:
    if isinstance(error := _error_for(decision, request), Conflict) and decision.key:
        error.is_at_users_key = not decision.key.startswith(SYSTEM)
    return error


def _error_for(decision: Decision, request: Request) -> Error:
    key = None if decision.key is None else show_key(decision.key)
    match decision.verdict:
        case Verdict.CONFLICT if decision.key == OUT_OF_REACH and request.files_held_at is not None:
            return files_gone(request.files_held_at)
        case Verdict.CONFLICT if decision.key == OUT_OF_REACH:
            return Conflict(OVERTAKEN_UPLOAD, key)
        case Verdict.CONFLICT if decision.key and (faults := _faults(decision.key, request)):
            return Conflict(f"{key!r} {faults}, so nothing was written.", key)
        case Verdict.CONFLICT if key is not None:
            return Conflict(f"{key!r} is not as expected, so nothing was written. Read it again and retry.", key)
        case Verdict.CONFLICT:
            return Conflict("The log has moved on, so nothing was changed. Try again.")
        case Verdict.LEASE_LOST:
            lost = LeaseLost(f"The grant of {key!r} has closed, so nothing was written. Stop the work done under it.")
            lost.closed_grant = decision.key
            return lost
        case Verdict.OLD_LINEAGE:
            return lineage_ended()
        case Verdict.NOT_A_NUMBER:
            return Conflict(f"{key!r} does not hold a number, or the sum is too large, so nothing was written.", key)
        case Verdict.UNMET:
            asked = [it.decode() or "it exists" for of, it in request.conditions if of == decision.key]
            which = "one of its conditions" if asked[1:] else "its condition"
            return Conflict(f"{key!r} does not meet {which}, so nothing was written: {', '.join(asked)[:1000]}.", key)
        case Verdict.NOT_A_LIST:
            return Conflict(f"{key!r} holds something other than a list in that field, so nothing was written.", key)
        case Verdict.MALFORMED if any(patched == decision.key for patched, _ in request.patches):
            return InvalidInput(
                f"The patch of {key!r} is not valid JSON or would change `$file`, so nothing was written."
            )
        case Verdict.MALFORMED:
            return InvalidInput(f"{repr(key) if key else 'A record'} is not valid JSON, so nothing was written.")
        case Verdict.FORBIDDEN | Verdict.FROZEN:
            from bucketlog.protocol.admission import Breach

            return Breach.decode(decision.key or b"").error()
        case Verdict.UNLISTED:
            return NotLive(
                "This checkout's endpoint is no longer among the store's, so nothing was written",
                advice="Point the AWS settings at one that `bucketlog endpoints` lists.",
            )
        case Verdict.LACKS_FEATURE:
            return cannot_write(key or "a feature")
        case Verdict.UNKNOWN_TERM:
            return Unavailable(
                "A writer of an earlier release could not check this write, so nothing was written",
                advice="Upgrade bucketlog in every checkout that writes.",
            )
        case _:
            return Unavailable("The write was withdrawn before it landed, so nothing was written. Try again.")


def files_gone(commit: int) -> HistoryGone:
    return HistoryGone(f"Commit {commit} has left the history, so its files cannot be put back. Nothing was written.")


def lineage_ended() -> Conflict:
    conflict = Conflict("The store was rewound or recovered, so nothing was written. Read again and retry.")
    conflict.ends_call = True
    return conflict


def _faults(key: bytes, request: Request) -> str:
    """The log names only the key, so this gives each rule on it that may have failed. Empty if it is only expected."""
    faults = [f"would be below {bound.decode()}" for bounded, bound in request.at_least if bounded == key]
    faults += [f"would be above {bound.decode()}" for bounded, bound in request.at_most if bounded == key]
    faults += [f"would have over {MAX_VALUE_BYTES:,} bytes" for patched, _ in request.patches if patched == key]
    expected = ["is not as expected" for expected, _ in request.expect if faults and expected == key]
    return " or ".join(expected + faults)
