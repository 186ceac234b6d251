"""Replays what the writers were told into a plain dictionary, and holds every other answer against it."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any

from bucketlog_lab.bench.dataset import Checksum, Seed
from bucketlog_lab.bench.records import Audit, Changes, Outcome, Read, Results, Trace, Write

Entry = tuple[Any, int]  # value, version
ABSENT: Entry = (None, 0)


class Model:
    """Every version of every key that the run wrote."""

    def __init__(self) -> None:
        self._history: dict[str, list[Entry]] = {}

    def at(self, key: str, commit: int) -> Entry:
        history = self.history(key)
        place = bisect_right(history, commit, key=lambda entry: entry[1])
        return history[place - 1] if place and history[place - 1][0] is not None else ABSENT

    def history(self, key: str) -> list[Entry]:
        return self._history.get(key, [])

    def values_under(self, prefix: str, commit: int) -> list[Any]:
        entries = (self.at(key, commit) for key in self._history if key.startswith(prefix))
        return [value for value, version in entries if version]

    def changes_of(self, write: Write, commit: int) -> Changes:
        sums = {key: (self.at(key, commit - 1)[0] or 0) + amount for key, amount in write.add.items()}
        doomed = [key for key in self._history if key.startswith(write.delete_prefix)] if write.delete_prefix else []
        return {key: None for key in doomed if self.at(key, commit - 1) != ABSENT} | write.put | sums

    def allows(self, write: Write, after: int) -> bool:
        """Whether its preconditions and bounds would hold, were it the commit after this one."""
        if any(self.at(key, after)[1] != version for key, version in write.expect.items()):
            return False
        return all(self.changes_of(write, after + 1)[key] >= least for key, least in write.at_least.items())

    def turning_points(self, write: Write, first: int, last: int) -> Iterator[int]:
        """`first`, and each later commit up to `last` that changed a key on which the write's verdict rests."""
        yield first
        for history in map(self.history, write.expect | write.at_least):
            low, high = (bisect_right(history, commit, key=lambda entry: entry[1]) for commit in (first, last))
            yield from (commit for _, commit in history[low:high])

    def apply(self, changes: Changes, commit: int) -> None:
        for key, value in changes.items():
            self._history.setdefault(key, []).append((value, commit))

    def checksum(self) -> Checksum:
        checksum = Checksum()
        for key, history in self._history.items():
            if history[-1][0] is not None:
                checksum.add(key, *history[-1])
        return checksum


def check(results: Results, indirect: Sequence[Write] = ()) -> tuple[Model, list[str]]:
    """The model, and every way in which the run broke a promise.

    `indirect` are writes that the product may have made on a member's behalf, such as jobs' results.
    """
    model, seed, audit = Model(), results.lead.seed, results.lead.audit
    if seed is None or audit is None:
        return model, ["the store was not audited"]
    clock_error_s = 2 * max(host.clock_error_s for host in results.hosts)
    problems = [
        *_check_numbers(results.writes, results.lead.first_commit, audit.ending[0]),
        *_replay(model, [*results.writes, *indirect], audit.unclaimed),
        *_check_order(results.writes, clock_error_s),
        *_check_refusals(model, results.writes),
        *(problem for trace in results.traces for problem in _check_member(model, trace, seed)),
        *_check_ending(model, results.traces, seed, audit),
    ]
    return model, problems


def _check_numbers(writes: list[Write], first_commit: int, last_commit: int) -> Iterator[str]:
    for commit, claims in Counter(write.commit for write in writes if write.commit).items():
        if claims > 1:
            yield f"{claims} writes were each told that they were commit {commit}"
        if not first_commit < commit <= last_commit:
            yield f"commit {commit} was acknowledged, but the run's log is {first_commit + 1} to {last_commit}"


def _replay(model: Model, writes: list[Write], unclaimed: dict[int, Changes]) -> Iterator[str]:
    """A commit that nobody was told of must be one write whose outcome was left open, and each fits only once."""
    acknowledged = {write.commit: write for write in writes if write.commit}
    in_doubt: dict[frozenset[str], list[Write]] = {}
    for write in writes:
        if not write.commit and write.outcome not in (Outcome.REFUSED, Outcome.UNAVAILABLE):
            in_doubt.setdefault(frozenset(write.put | write.add), []).append(write)
    for commit in sorted(acknowledged.keys() | unclaimed.keys()):
        if commit in acknowledged:
            write = acknowledged[commit]
        else:
            put_keys = frozenset(key for key, value in unclaimed[commit].items() if value is not None)
            candidates = in_doubt.get(put_keys, [])
            fitting = (write for write in candidates if model.changes_of(write, commit) == unclaimed[commit])
            if (found := next(fitting, None)) is None:
                yield f"commit {commit} is no write's, or was refused, or is a repeat: {unclaimed[commit]}"
                model.apply(unclaimed[commit], commit)
                continue
            candidates.remove(write := found)
        if not model.allows(write, commit - 1):
            yield f"commit {commit} was saved though {_conditions(write)} did not hold"
        model.apply(model.changes_of(write, commit), commit)
    for write in (write for candidates in in_doubt.values() for write in candidates):
        if write.outcome is Outcome.SAVED:
            yield f"member {write.member} was told that {write.put} was saved, but no commit holds it"


def _check_order(writes: list[Write], clock_error_s: float) -> Iterator[str]:
    latest_call = float("-inf")
    for write in sorted((write for write in writes if write.commit), key=lambda write: write.commit):
        if write.returned + clock_error_s < latest_call:
            yield f"commit {write.commit} was acknowledged before an earlier commit was called"
        if write.commit <= write.shown_before:
            yield f"commit {write.commit} was made by a checkout that already showed {write.shown_before}"
        latest_call = max(latest_call, write.called)


def _check_refusals(model: Model, writes: list[Write]) -> Iterator[str]:
    for write in (write for write in writes if write.outcome is Outcome.REFUSED):
        first, last = write.shown_before, write.shown_after
        if all(model.allows(write, commit) for commit in model.turning_points(write, first, last)):
            yield f"member {write.member} was refused though {_conditions(write)} held from {first} to {last}"


def _conditions(write: Write) -> str:
    return f"its bound {write.at_least}" if write.at_least else f"its precondition {write.expect}"


def _check_member(model: Model, trace: Trace, seed: Seed) -> Iterator[str]:
    for read in trace.reads:
        if not _is_right(model, read, seed):
            yield f"member {trace.member} read {read.key} = {read.value} v{read.version} at commit {read.commit}"
        if read.commit < read.floor:
            yield f"member {trace.member} read at commit {read.commit} after showing or saving {read.floor}"
    if any(later < earlier for earlier, later in pairwise(trace.shown_commits)):
        yield f"member {trace.member} went back to an earlier commit"
    if trace.ending is None and trace.struck != "kill" and not trace.has_left:
        yield f"member {trace.member} died, and the run did not kill it"


def _is_right(model: Model, read: Read, seed: Seed) -> bool:
    if read.seeded_number is None:
        return (read.value, read.version) == model.at(read.key, read.commit)
    return bool(read.value == seed.record(read.seeded_number)[1]) and 0 < read.version <= seed.commit


def _check_ending(model: Model, traces: list[Trace], seed: Seed, audit: Audit) -> Iterator[str]:
    endings = Counter(trace.ending for trace in traces if trace.ending)
    if len(endings) > 1:
        yield f"the checkouts ended at different commits or digests: {dict(endings)}"
    for commit, digest in endings:
        if commit > audit.ending[0] or (commit == audit.ending[0] and digest != audit.ending[1]):
            yield f"the fleet ended at {commit} {digest}, but a fresh checkout at {audit.ending}"
    if audit.written != (expected := model.checksum()):
        yield f"a fresh checkout holds {audit.written} of the run's records, but the model {expected}"
    if audit.seeded != (expected := seed.everything if audit.whole_store else seed.busy_area):
        yield f"a fresh checkout holds {audit.seeded} of the seeded records, not {expected}"
