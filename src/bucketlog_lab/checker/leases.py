"""One start under each grant, one holder at a time, and no write after its grant closed."""

from bisect import bisect_right
from collections import defaultdict

from bucketlog_lab.checker.events import Held, Leapt, Sent, Started
from bucketlog_lab.checker.history import History

BREAK = "break a lease"  # the message of a commit that refuses a holder's writes, and grants nothing


def check_leases(history: History) -> None:
    starts: dict[tuple[str, int], Started] = {}
    turns: dict[str, set[int]] = defaultdict(set)  # the commits that granted or closed each lease
    for started in history.all(Started):
        if (first := starts.setdefault((started.lease, started.generation), started)) is not started:
            history.fail("started twice", f"{first} and {started}")
        turns[started.lease].add(started.generation)
    for commit, entry in history.log.items():
        for lease in entry.granted:
            turns[lease].add(commit)
    breaks = {commit for commit, entry in history.log.items() if entry.message == BREAK}
    grants = {lease: sorted(generations - breaks) for lease, generations in turns.items()}
    for commit, entry in history.log.items():
        for lease in entry.closed:
            turns[lease].add(commit)
    _check_fences(history, starts, {lease: sorted(commits) for lease, commits in turns.items()})
    _check_holders(history, starts, grants)


def _next(commits: list[int], after: int) -> int | None:
    place = bisect_right(commits, after)
    return commits[place] if place < len(commits) else None


def _check_fences(history: History, starts: dict[tuple[str, int], Started], turns: dict[str, list[int]]) -> None:
    for commit, sent in history.write_at.items():
        if sent.lease:
            generation, lease_turns = sent.generation, turns.get(sent.lease, [])
            for turn in lease_turns:
                if sent.generation < turn < commit and not history.is_lost(turn):
                    if _resumes(history, starts, sent, turn):
                        generation = turn
                    elif (sent.lease, turn) in starts or _was_kept(history, sent.lease, turn, lease_turns):
                        break
            ends = _next(lease_turns, generation), _next(history.recoveries, generation)
            closed = min((end for end in ends if end is not None), default=commit)
            if not sent.generation < commit <= closed:
                history.fail(
                    "write after its grant closed", f"{sent} is commit {commit}, but {closed} closed the grant"
                )


def _was_kept(history: History, lease: str, turn: int, turns: list[int]) -> bool:
    """Whether that commit made a grant which its own holder did not hand back."""
    grant, end = history.log[turn], history.log.get(_next(turns, turn) or -1)
    return lease in grant.granted and not (end and lease in end.closed and end.author == grant.author)


def _resumes(history: History, starts: dict[tuple[str, int], Started], sent: Sent, turn: int) -> bool:
    """Whether that commit gave a job's runner a new grant for the attempt that it had started, with no new start."""
    started, first, later = starts.get((sent.lease, sent.generation)), *map(history.log.get, (sent.generation, turn))
    if not (started and started.job and first and later) or history.is_lost(sent.generation):
        return False
    return sent.lease in later.granted and later.author == first.author and (sent.lease, turn) not in starts


def _check_holders(history: History, starts: dict[tuple[str, int], Started], grants: dict[str, list[int]]) -> None:
    for held in history.all(Held):
        successor = _next(grants.get(held.lease, []), held.generation)
        started = starts.get((held.lease, held.generation))
        if successor is None or started is None or history.reported_before(held.at) < successor:
            continue
        # A leap of the holder's own clock only ends its time sooner.
        if any(started.began <= leap.at <= held.at and leap.checkout != held.checkout for leap in history.all(Leapt)):
            continue
        if not any(frozen.began <= held.at and frozen.at >= started.began for frozen in history.freezes[held.checkout]):
            history.fail("two holders", f"{held}, after the lease was granted again in commit {successor}")
