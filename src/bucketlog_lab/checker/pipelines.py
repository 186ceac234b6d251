"""No job is granted a lease before its dependencies have ended, over its limit, or in a paused queue."""

from bucketlog_lab.checker.events import Logged, Terms
from bucketlog_lab.checker.history import History


def check_pipelines(history: History) -> None:
    """It replays the log's grants and job states, and knows nothing of how the product holds a job back."""
    if terms := {each.job: each for each in history.all(Terms)}:
        replay = _Replay(history, terms)
        for commit, entry in sorted(history.log.items()):
            if not history.is_lost(commit):
                replay.apply(entry)


class _Replay:
    def __init__(self, history: History, terms: dict[str, Terms]) -> None:
        self._history, self._terms = history, terms
        self._states: dict[str, str] = {}
        self._leased: set[str] = set()
        self._done: set[str] = set()
        self._ended: set[str] = set()  # at some time, with no lease open; a retry may have followed
        self._paused: set[str] = set()

    def apply(self, entry: Logged) -> None:
        if entry.recovered_from is not None:
            self._leased.clear()
        action, _, queue = entry.message.partition(" queue ")
        if action in ("pause", "resume"):
            self._paused = self._paused | {queue} if action == "pause" else self._paused - {queue}
        before = {job: self._states.get(job) for job in entry.jobs}
        self._states |= entry.jobs
        self._leased -= {lease.removeprefix("job/") for lease in entry.closed}
        self._done |= {job for job, state in entry.jobs.items() if state == "done"}
        self._ended |= {job for job, state in self._states.items() if state != "pending"} - self._leased
        for job in (lease.removeprefix("job/") for lease in entry.granted):
            if job in self._terms and job not in self._leased:
                self._check_grant(entry, self._terms[job])
        for job, state in entry.jobs.items():
            if job in self._terms and state == "cancelled" != before[job] and not entry.message.startswith("cancel"):
                self._check_cancel(entry, self._terms[job])

    def _check_grant(self, entry: Logged, terms: Terms) -> None:
        fail, what = self._history.fail, f"commit {entry.commit} granted job {terms.job}"
        if unmet := set(terms.after) - (self._done if terms.when == "done" else self._ended):
            fail("started before its dependencies", f"{what}, which waits for {sorted(unmet)} to be {terms.when}")
        if terms.queue in self._paused and not entry.message.startswith("resume job"):
            fail("started while paused", what)
        self._leased.add(terms.job)
        group = sorted(job for job in self._leased if self._terms[job].group == terms.group)
        if 0 < terms.limit < len(group):
            fail("over its limit", f"{what}, so that {group} ran under a limit of {terms.limit}")

    def _check_cancel(self, entry: Logged, terms: Terms) -> None:
        if terms.when == "ended" or all(self._states.get(job) in ("pending", "done") for job in terms.after):
            self._history.fail("groundless cancel", f"commit {entry.commit} cancelled {terms}")
