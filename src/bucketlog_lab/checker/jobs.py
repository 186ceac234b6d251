"""Each job has one result, and saves nothing once cancelled. Each slot runs once."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from bucketlog_lab.checker.events import Due, JobEnded, Logged, Scheduled, Started
from bucketlog_lab.checker.history import History


class Jobs:
    """What the history says of each job, leaving out the commits that the bucket lost."""

    def __init__(self, history: History) -> None:
        self.starts: dict[str, list[Started]] = defaultdict(list)
        for started in sorted(history.all(Started), key=lambda each: each.generation):  # a frozen one may be overtaken
            if started.job and not history.is_lost(started.generation):
                self.starts[started.job].append(started)
        self.results: dict[str, list[int]] = defaultdict(list)
        self.writes: dict[str, list[tuple[int, int]]] = defaultdict(list)  # the attempt's generation, and the commit
        job_under = {started.lease: job for job, starts in self.starts.items() for started in starts}
        for commit, sent in history.write_at.items():
            if sent.job and not history.is_lost(commit):
                self.results[sent.job].append(commit)
            if sent.lease in job_under and not history.is_lost(commit):
                self.writes[job_under[sent.lease]].append((sent.generation, commit))
        self.grants: dict[str, list[Logged]] = defaultdict(list)
        self._changes: dict[str, list[tuple[Logged, str]]] = defaultdict(list)
        for commit, entry in history.log.items():
            if not history.is_lost(commit):
                for lease in entry.granted:
                    self.grants[lease.removeprefix("job/")].append(entry)
                for job, state in entry.jobs.items():
                    self._changes[job].append((entry, state))

    def entering(self, state: str) -> Iterator[tuple[str, Logged]]:
        """Each job that came into that state, with the commit that put it there."""
        for job, changes in self._changes.items():
            before = None
            for entry, now in changes:
                if now == state != before:
                    yield job, entry
                before = now

    def had_ended(self, job: str, after: int, before: int) -> bool:
        return any(after < entry.commit < before and state != "pending" for entry, state in self._changes[job])


def check_jobs(history: History, jobs: Jobs) -> None:
    _check_results(history, jobs)
    _check_cancels(history, jobs)
    _check_rewinds(history, jobs)
    _check_times(history, jobs)


def _check_results(history: History, jobs: Jobs) -> None:
    for job, commits in jobs.results.items():
        if len(commits) > 1:
            history.fail("two results", f"job {job} saved results in commits {commits}")
    for started in history.all(Started):
        if any(commit < started.generation for commit in jobs.results.get(started.job, ())):
            history.fail("finished job started", f"{started}, after its result in commit {jobs.results[started.job]}")
    for ended in history.all(JobEnded):
        if ended.state in ("pending", "running"):
            history.fail("did not finish", f"job {ended.job} is still {ended.state}")
        elif (ended.state == "done") != bool(results := jobs.results.get(ended.job, [])):
            history.fail("wrong job state", f"{ended}, with results in commits {results}")
        if 0 < ended.attempts_allowed < (starts := len(jobs.starts[ended.job])):
            history.fail("too many attempts", f"{ended}, but it started {starts} times")


def _check_cancels(history: History, jobs: Jobs) -> None:
    for job, cancel in jobs.entering("cancelled"):
        for generation, commit in jobs.writes[job]:
            if generation < cancel.commit < commit:
                history.fail("write after cancel", f"commit {cancel.commit} cancelled job {job}, which saved {commit}")


def _check_rewinds(history: History, jobs: Jobs) -> None:
    """A job that came in one commit with records is undone with them, unless a later rewind brings them back."""
    rewinds = [(n, entry.rewound_to) for n, entry in history.log.items() if entry.rewound_to is not None]
    rewinds = [(commit, back_to) for commit, back_to in rewinds if not history.is_lost(commit)]

    def is_undone(submitted: int, at: int) -> bool:
        for commit, back_to in reversed(rewinds):
            if submitted < commit <= at:
                at = back_to
        return at < submitted

    for submitted, sent in history.write_at.items():
        for job in (each["id"] for each in sent.submit if sent.put and not history.is_lost(submitted)):
            acts = [started.generation for started in jobs.starts[job]] + [commit for _, commit in jobs.writes[job]]
            if late := [commit for commit in acts if commit > submitted and is_undone(submitted, commit)]:
                history.fail("job outlived its rewind", f"commit {submitted} submitted {job}, which acted in {late}")


def _check_times(history: History, jobs: Jobs) -> None:
    for due in history.all(Due):
        if early := [started for started in jobs.starts[due.job] if started.at < due.at]:
            history.fail("started too soon", f"{early[0]}, though it was due at {due.at}")
    for schedule in history.all(Scheduled):
        firsts = [starts[0].at for starts in jobs.starts.values() if starts and starts[0].name == schedule.name]
        for end in schedule.at, *(at for at in firsts if at > schedule.at):  # runners go on for a while afterwards
            if sum(at <= end for at in firsts) > (slots := math.ceil((end - schedule.began) / schedule.period_s)):
                history.fail("slot run twice", f"{schedule} had {slots} slots by {end}, but jobs started at {firsts}")
        marks = [schedule.served_from, *sorted(at for at in firsts if at > schedule.served_from), schedule.at]
        if any(later - earlier > 1.5 * schedule.period_s for earlier, later in pairwise(marks)):
            history.fail("schedule silenced", f"{schedule}, but jobs started only at {firsts}")
