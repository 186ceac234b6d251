"""Only its own runner's trouble may cost a job an attempt, and only its own code may fail it."""

import math
from collections import defaultdict
from itertools import pairwise

from bucketlog_lab.checker.events import (
    Failed,
    Leapt,
    Logged,
    Offered,
    Raised,
    Renewed,
    Reply,
    Sent,
    Started,
    Stopped,
    Troubled,
)
from bucketlog_lab.checker.history import History
from bucketlog_lab.checker.jobs import Jobs

_FASTEST_CLOCK = 1.005


def check_causes(history: History, jobs: Jobs, knows_troubles: bool) -> None:
    causes = _Causes(history, jobs, knows_troubles)
    for job, starts in jobs.starts.items():
        for first, second in pairwise(starts):
            was_retried = jobs.had_ended(job, first.generation, second.generation)
            if not was_retried and not causes.explain_loss(job, first.process, first.generation, second):
                history.fail("needless start", f"{second}, though nothing had befallen the runner of {first}")
    if knows_troubles:
        _check_endings(history, jobs, causes)


def _check_endings(history: History, jobs: Jobs, causes: "_Causes") -> None:
    for job, loss in jobs.entering("lost"):
        grant = max((each for each in jobs.grants[job] if each.commit < loss.commit), key=_commit, default=None)
        if grant is None or not causes.explain_loss(job, grant.author, grant.commit, loss):
            history.fail("job spent", f"job {job} was lost in commit {loss.commit}, though its runner was sound")
    for job, failure in jobs.entering("failed"):
        started = next((each for each in reversed(jobs.starts[job]) if each.generation < failure.commit), None)
        errors = [each.error for each in history.all(Raised) if started and each.generation == started.generation]
        if started is None or not errors:
            history.fail("job spent", f"job {job} failed in commit {failure.commit}, though its code did not")
        elif {"Unavailable", "OutcomeUnknown"} & set(errors) and not causes.only_lost_races(started):
            history.fail("failed by an outage", f"job {job} failed in commit {failure.commit}, with {errors}")
        elif errors == ["LeaseLost"] and not causes.may_have_borrowed_a_lost_lease(started, failure.at):
            history.fail("job spent", f"job {job} failed for want of a lease, though its runner was sound")


class _Causes:
    def __init__(self, history: History, jobs: Jobs, knows_troubles: bool) -> None:
        self._history = history
        self._jobs = jobs
        self._knows_troubles = knows_troubles
        self._renewals: dict[tuple[str, str], list[Renewed]] = defaultdict(list)
        for renewed in history.all(Renewed):
            self._renewals[renewed.process, renewed.lease].append(renewed)
        self._stopped_at = {(each.process, each.generation): each.at for each in history.all(Stopped)}

    def explain_loss(self, job: str, runner: str, generation: int, sign: Started | Logged) -> bool:
        """Whether the runner gave the attempt up as it ended, or was troubled and went a TTL without a renewal."""
        history, lease = self._history, f"job/{job}"
        shown_by = sign.generation if isinstance(sign, Started) else sign.commit
        if any(generation < commit <= shown_by for commit in history.recoveries):
            return True  # no grant outlasts one
        renewals = [each for each in self._renewals[runner, lease] if generation <= each.generation < shown_by]
        last = max(renewals, key=lambda each: (each.generation, each.at), default=None)
        generation = last.generation if last else generation
        closings = [it for it in history.log.values() if lease in it.closed and generation < it.commit <= shown_by]
        closing = min(closings, key=_commit, default=None)
        until = min(sign.at, closing.at if closing else math.inf) + history.clock_error_s
        if last is None:  # it never heard of its grant
            return self._was_troubled(runner, history.log[generation].at if generation in history.log else 0, until)
        if any(last.at <= leap.at <= until for leap in history.all(Leapt)):
            return True
        # A clock that has stood still makes an earlier renewal look recent.
        freezes = history.freezes[_checkout_of(runner)]
        misled_since = (it.began - last.lasts_s for it in freezes if it.began <= min(last.at, until) <= it.at + 1)
        since = min([last.at, until, *misled_since])
        has_lapsed = (until - since) * _FASTEST_CLOCK >= last.lasts_s
        is_handed_back = bool(closing and closing.author == runner) or self._gave_up_work(runner, since)
        return (has_lapsed or is_handed_back) and self._was_troubled(runner, since, until)

    def only_lost_races(self, started: Started) -> bool:
        """Whether no outage touched the attempt, and others' commits beat its write again and again for its timeout."""
        history = self._history
        raised = next(each for each in history.all(Raised) if each.generation == started.generation)
        refused = {each.id for each in history.all(Reply) if (each.error, each.at) == ("Unavailable", raised.at)}
        sent = next((it for it in history.all(Sent) if it.id in refused and it.generation == started.generation), None)
        offers = [each.at for each in history.all(Offered) if sent and each.id == sent.id]
        if not (sent and offers and raised.timeout_s) or self._was_troubled(started.process, started.at, raised.at):
            return False
        renewals = [
            each
            for each in self._renewals[started.process, started.lease]
            if each.generation == started.generation and each.at <= raised.at
        ]
        ends = [*(each.at for each in renewals[1:]), raised.at]
        if not renewals or any(end - each.at >= each.lasts_s for each, end in zip(renewals, ends, strict=True)):
            return False
        since = math.inf
        for earlier, later in pairwise(each for each in renewals if each.at >= sent.at):
            unseen_s = earlier.lasts_s / 2  # a longer gap may hide an outage
            since = min(since, earlier.at) if later.at - earlier.at <= unseen_s else later.at
            if later.at - since >= raised.timeout_s + unseen_s:
                commits = [entry.at for entry in history.log.values()]
                was_beaten = any(offers[0] < at < offers[-1] for at in commits)
                return was_beaten and offers[-1] > raised.at - raised.timeout_s
        return False

    def may_have_borrowed_a_lost_lease(self, started: Started, until: float) -> bool:
        """A write from a pool is fenced by all the leases that its process has open."""
        history, process = self._history, started.process
        cancelled = {job for job, cancel in self._jobs.entering("cancelled") if cancel.at <= until}
        cancelled |= _cancelled_by_rewinds(history, self._jobs, until)
        return any(
            not each.job or each.job in cancelled or self._was_troubled(process, each.at, until)
            for each in history.all(Started)
            if each.process == process and each is not started and each.at <= until
            if self._open_until(each) >= started.at
        )

    def _open_until(self, started: Started) -> float:
        """A lease fences its process until its code has ended and its grant has closed."""
        log = self._history.log.values()
        closings = (it.at for it in log if started.lease in it.closed and it.commit > started.generation)
        return max(self._stopped_at.get((started.process, started.generation), math.inf), min(closings, default=0))

    def _gave_up_work(self, runner: str, since: float) -> bool:
        failures = self._history.all(Failed)
        return any(it.process == runner and it.operation == "work" and it.began <= since <= it.at for it in failures)

    def _was_troubled(self, process: str, since: float, until: float) -> bool:
        return not self._knows_troubles or any(
            each.process == process if each.process else each.checkout in ("", _checkout_of(process))
            for each in self._history.all(Troubled)
            if each.began <= until and each.at >= since
        )


def _cancelled_by_rewinds(history: History, jobs: Jobs, until: float) -> set[str]:
    """A job that had already saved its result had no lease for the rewind to end."""
    rewinds = [
        (it.rewound_to, it.commit) for it in history.log.values() if it.rewound_to is not None and it.at <= until
    ]
    return {
        job["id"]
        for to, at in rewinds
        for commit, sent in history.write_at.items()
        if sent.put and to < commit < at
        for job in sent.submit
        if not any(result < at for result in jobs.results.get(job["id"], ()))
    }


def _checkout_of(process: str) -> str:
    return process.partition(".")[0]


def _commit(entry: Logged) -> int:
    return entry.commit
