"""No job is granted a lease before its dependencies have ended, over its limit, or in a paused queue.

Each failure or loss of a job with a hook submits that once, in the same commit.
"""

from bucketlog_lab.checker.events import Logged, Terms
from bucketlog_lab.checker.history import History

SET_HOOK = "set the hook of "  # and a name, which is also its jobs' group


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
        self._relied_on: set[str] = set()  # lost, and another job has started or been cancelled for that
        self._paused: set[str] = set()
        self._hooked: set[str] = set()  # groups

    def apply(self, entry: Logged) -> None:
        if entry.recovered_from is not None:
            self._leased.clear()
        action, _, queue = entry.message.partition(" queue ")
        if action in ("pause", "resume"):
            self._paused = self._paused | {queue} if action == "pause" else self._paused - {queue}
        if entry.message.startswith(SET_HOOK):
            self._hooked.add(entry.message.removeprefix(SET_HOOK))
        self._check_hooks(entry)
        before = {job: self._states.get(job) for job in entry.jobs}
        self._states |= entry.jobs
        self._leased -= {lease.removeprefix("job/") for lease in entry.closed}
        if entry.message.startswith("retry"):
            self._relied_on -= entry.jobs.keys()
        for job in (lease.removeprefix("job/") for lease in entry.granted):
            if job in self._terms and job not in self._leased:
                self._check_grant(entry, self._terms[job])
        for job, state in entry.jobs.items():
            if job in self._terms and state == "cancelled" != before[job] and not entry.message.startswith("cancel"):
                self._check_cancel(entry, self._terms[job])

    def _check_hooks(self, entry: Logged) -> None:
        new = sorted(job for hook, job in entry.hooks.items() if hook not in self._states)
        ended = (
            job for job, state in entry.jobs.items() if state in ("failed", "lost") and state != self._states.get(job)
        )
        due = sorted(job for job in ended if job in self._terms and self._terms[job].group in self._hooked)
        if entry.message.startswith("retry"):  # it may find a loss that no runner has stored yet
            due = [job for job in sorted(set(new)) if job in entry.jobs and self._states.get(job) == "pending"]
        if new != due:
            self._history.fail("hook not once", f"commit {entry.commit} submitted hooks for {new}, and not for {due}")
        self._relied_on |= {job for job in due if entry.jobs[job] == "lost"}

    def _check_grant(self, entry: Logged, terms: Terms) -> None:
        fail, what = self._history.fail, f"commit {entry.commit} granted job {terms.job}"
        if terms.job in self._relied_on:
            fail("came back from lost", f"{what}, though others have acted on its loss")
        if not entry.message.startswith("resume job"):
            if unmet := [job for job in terms.after if not self._is_met(job, terms.when)]:
                fail("started before its dependencies", f"{what}, which waits for {unmet} to be {terms.when}")
            if terms.queue in self._paused:
                fail("started while paused", what)
            self._relied_on |= {job for job in terms.after if self._states.get(job) == "lost"}
        self._leased.add(terms.job)
        group = sorted(job for job in self._leased if self._terms[job].group == terms.group)
        if 0 < terms.limit < len(group):
            fail("over its limit", f"{what}, so that {group} ran under a limit of {terms.limit}")

    def _is_met(self, job: str, when: str) -> bool:
        """As of now: a job that has been retried has not ended."""
        state = self._states.get(job, "pending")
        return state == "done" if when == "done" else state != "pending" and job not in self._leased

    def _check_cancel(self, entry: Logged, terms: Terms) -> None:
        if terms.when == "ended" or all(self._states.get(job) in ("pending", "done") for job in terms.after):
            self._history.fail("groundless cancel", f"commit {entry.commit} cancelled {terms}")
        if len(causes := [job for job in terms.after if self._states.get(job) not in ("pending", "done")]) == 1:
            self._relied_on |= {job for job in causes if self._states.get(job) == "lost"}
