"""Runs every check, and counts refusals: a store that refuses everything breaks no promise either."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from bucketlog_lab.checker.causes import check_causes
from bucketlog_lab.checker.events import Calm, Event, Failed, Read, Started, Watched
from bucketlog_lab.checker.expiry import check_expiry
from bucketlog_lab.checker.history import History, Violation
from bucketlog_lab.checker.jobs import Jobs, check_jobs
from bucketlog_lab.checker.leases import check_leases
from bucketlog_lab.checker.model import Model
from bucketlog_lab.checker.pipelines import check_pipelines
from bucketlog_lab.checker.reads import check_reads
from bucketlog_lab.checker.rules import check_rules
from bucketlog_lab.checker.writes import check_writes

__all__ = ["Report", "Violation", "check"]

# True answers about the store, which a healthy one gives too.
_ANSWERS = ("Conflict", "LeaseHeld", "HistoryGone", "Forbidden", "Frozen")
_SHOWN_VIOLATIONS = 10


@dataclass
class Report:
    violations: list[Violation]
    endings: Counter[str]  # operations by how they ended: "ok", "no reply" or an error's name

    @property
    def ok(self) -> bool:
        return not self.violations

    @property
    def refused_share(self) -> float:
        """Of the operations that returned, those that gave no answer about the store."""
        returned = self.endings.total() - self.endings["no reply"]
        return (returned - sum(self.endings[ending] for ending in ("ok", *_ANSWERS))) / (returned or 1)

    def __str__(self) -> str:
        endings = ", ".join(f"{count:,} {ending}" for ending, count in self.endings.most_common())
        lines = [f"{self.endings.total():,} operations ({endings}); {self.refused_share:.1%} refused"]
        lines += [f"BROKEN, {rule}: {detail:.1000}" for rule, detail in self.violations[:_SHOWN_VIOLATIONS]]
        if len(self.violations) > _SHOWN_VIOLATIONS:
            lines.append(f"and {len(self.violations) - _SHOWN_VIOLATIONS:,} more")
        return "\n".join(lines)


def check(events: Iterable[Event], *, clock_error_s: float = 0.0, knows_troubles: bool = False) -> Report:
    """`clock_error_s` bounds how far apart any two hosts' times may be.

    A second start needs a TTL without a renewal. With `knows_troubles`, whatever befell a runner has a `Troubled`
    event, and it needs one of those in that time too.
    """
    history = History(events, clock_error_s)
    model = Model(history)
    check_writes(history, model)
    check_reads(history, model)
    check_expiry(history, model)
    check_rules(history, model)
    check_leases(history)
    check_jobs(history, jobs := Jobs(history))
    check_causes(history, jobs, knows_troubles)
    check_pipelines(history)
    return Report(history.violations, _count_endings(history))


def _count_endings(history: History) -> Counter[str]:
    calm_at = min((calm.at + history.clock_error_s for calm in history.all(Calm)), default=float("inf"))
    endings = Counter(ok=sum(len(history.all(kind)) for kind in (Read, Watched, Started)))
    finished = [(failed.began, failed.error, failed.operation, failed.checkout) for failed in history.all(Failed)]
    for sent in history.sent.values():
        if not sent.job:
            replies = history.replies.get(sent.id)
            finished.append((sent.at, (replies[0].error or "ok") if replies else "no reply", sent.id, sent.checkout))
    for began, ending, operation, checkout in finished:
        endings[ending] += 1
        if began >= calm_at and ending not in ("ok", *_ANSWERS):
            history.fail("did not finish", f"{operation} on {checkout} began at {began:.3f}, in calm, and got {ending}")
    return endings
