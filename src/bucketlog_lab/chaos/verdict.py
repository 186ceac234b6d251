"""Merges the files of a run, and judges it."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from bucketlog_lab.chaos.client import REPAIR
from bucketlog_lab.chaos.files import Life, Problem, Run, life_name
from bucketlog_lab.checker import Report, Violation, check
from bucketlog_lab.checker.events import Event, JobEnded, Logged, Reply, Sent, Started


@dataclass
class Verdict:
    report: Report
    tallies: Counter[str]
    lines: list[str]


def judge(run: Run, destroyed: Collection[int] = ()) -> Verdict:
    events: list[Event] = run.all(Event)
    vouched = _vouch_for_lost_events(run)
    # Times on two hosts differ by both their errors. A life cut short is taken to drift like the worst.
    clock_error_s = 2 * max(life.clock_error_s for life in run.lives)
    report = check([*events, *vouched], clock_error_s=clock_error_s)
    report.violations += [Violation(problem.rule, problem.detail) for problem in _problems(run)]
    tallies, starts = run.tallies(), run.all(Started)
    repaired = sorted(what.removeprefix(f"{REPAIR}: ") for what in tallies if what.startswith(REPAIR))
    endings = [ending for life in _last_lives(run).values() for ending in life.endings]
    jobs = Counter(ended.state for ended in {ended.job: ended for ended in run.all(JobEnded)}.values())
    states = ", ".join(f"{count:,} {state}" for state, count in jobs.most_common()) or "none"
    lines = [
        f"log: {len({entry.commit for entry in run.all(Logged)}):,} commits, from {len(run.entries):,} processes",
        f"leases: {sum(not start.job for start in starts):,} locks held; {sum(bool(start.job) for start in starts):,}"
        f" starts of {jobs.total():,} jobs ({states})",
        f"checkouts: {len(endings):,} compared with the store and checksummed, "
        f"{sum(ending.is_verified for ending in endings):,} verified thoroughly, "
        f"{len(repaired):,} needed repair {' '.join(repaired[:20])}".strip(),
    ]
    if (hosts := run.lives[0].options["hosts"]) > 1:
        gone = [host for host in range(hosts) if host not in _last_lives(run) or not _last_lives(run)[host].is_complete]
        if unexplained := [host for host in gone if host not in destroyed]:
            detail = f"hosts {unexplained} have no ending; if they were meant to stay down, give --destroyed"
            report.violations.append(Violation("did not finish", detail))
        lines.append(f"hosts: {hosts}, clocks within {1000 * clock_error_s:.1f} ms; did not finish: {gone or 'none'}")
        for life in run.lives:
            if life.start and life.began > life.start.at:
                files = "with" if life.earlier else "without"
                lines.append(f"host {life.host} came back at {life.began - life.start.at:.1f} s, {files} its files")
    if vouched:
        lines.append(f"{len(vouched):,} writes are taken from the log, since their hosts' last events were lost")
    lines += [f"{count:>8,}  {what}" for what, count in sorted(tallies.items()) if not what.startswith(REPAIR)]
    return Verdict(report, tallies, lines)


def _last_lives(run: Run) -> dict[int, Life]:
    return {life.host: life for life in run.lives}


def _problems(run: Run) -> list[Problem]:
    problems = run.all(Problem) + [problem for life in run.lives for problem in life.problems]
    audited = [life for life in run.lives if life.store_ending]
    if not audited or not (store := audited[-1].store_ending) or not (start := audited[-1].start):
        return [*problems, Problem("did not finish", "there is no audit of the store; are host 0's files here?")]
    logged = {entry.commit for entry in run.all(Logged)}
    if gaps := [commit for commit in range(start.commit + 1, store.commit + 1) if commit not in logged]:
        problems.append(Problem("gap in the log", f"{len(gaps):,} commits from {gaps[0]} were never read from it"))
    for life in _last_lives(run).values():
        for ending in life.endings:
            if (ending.commit, ending.digest) != (store.commit, store.digest):
                problems.append(Problem("wrong final state", f"{ending}, but the store is at {store}"))
    if not any(reply.status == "saved" for reply in run.all(Reply)):
        problems.append(Problem("did not finish", "no write was saved"))
    return problems


def _vouch_for_lost_events(run: Run) -> list[Sent]:
    """A destroyed host's files end where they were last fetched, and it may have gone on writing.

    Only its commits that have no reply on record are taken as the log shows them, as sent at the earliest moment.
    Lives whose files outlasted them, as through a power cut, get no such trust.
    """
    whole = {life.name for life in run.lives if life.is_complete} | {
        name for life in run.lives for name in life.earlier
    }
    began = {life.name: life.began for life in run.lives if life.name not in whole}
    replied = {reply.id for reply in run.all(Reply)}
    last_tries = {sent.id: sent for sent in run.all(Sent)}
    vouched: dict[str, Sent] = {}
    for entry in run.all(Logged):
        results = {
            key.removeprefix("result/"): id for key, id in (entry.put or {}).items() if key.startswith("result/")
        }
        job, id = next(iter(results.items()), ("", entry.message))
        life, sent = life_name(id.partition("#")[0]), last_tries.get(id)
        is_transaction = sent is not None and (bool(sent.seen) or not (sent.put or sent.delete or sent.add))
        if life in began and id not in replied and (sent is None or is_transaction):
            at = sent.at if sent else began[life]
            vouched[id] = Sent(at=at, id=id, put=entry.put or {}, delete=entry.delete, job=job)
    return list(vouched.values())
