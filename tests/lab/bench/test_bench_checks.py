"""The benchmark's model must catch each kind of wrong answer, and its percentiles must be the true ones."""

import math
import random

import pytest

from bucketlog_lab.bench import model
from bucketlog_lab.bench.actor import Actor, Role, trace_of_the_dead
from bucketlog_lab.bench.dataset import Checksum, Seed, seeded_record
from bucketlog_lab.bench.job_starts import Start, add_checks_with_jobs, result_key
from bucketlog_lab.bench.records import Audit, HostRecord, Outcome, Read, Results, Trace, Write
from bucketlog_lab.bench.report import Report, quantile
from bucketlog_lab.bench.visibility import Visibility
from bucketlog_lab.store.control import Clock


def honest_run():
    """Commits 11 to 14, of which 13 is a write whose caller gave up."""
    writes = [
        Write(0, 1.0, {"a": "first"}, outcome=Outcome.SAVED, returned=2.0, commit=11),
        Write(0, 3.0, {"a": "second"}, {"a": 11}, {"n": 5}, outcome=Outcome.SAVED, returned=4.0, commit=12),
        Write(0, 3.0, {"b": "late"}, {"a": 11}, shown_before=11, shown_after=12, outcome=Outcome.REFUSED),
        Write(0, 5.0, {"c": "in doubt"}),
        Write(0, 6.0, {}, add={"n": 2}, outcome=Outcome.SAVED, returned=7.0, commit=14),
    ]
    reads = [Read("a", "first", 11, 11, 11), Read("c", None, 0, 12, 12), Read(*seeded_record(3), 1, 14, 12, 3)]
    written = Checksum()
    for record in ("a", "second", 12), ("c", "in doubt", 13), ("n", 7, 14):
        written.add(*record)
    return HostRecord(
        "test",
        {"hosts": 1},
        "run",
        0,
        2,
        seed=Seed(1, Checksum(9, 9), Checksum()),
        first_commit=10,
        traces=[Trace(0, writes, reads, [10, 14], [0, 1], ending=(14, "d")), Trace(1, ending=(14, "d"))],
        audit=Audit((14, "d"), True, Checksum(9, 9), written, {13: {"c": "in doubt"}}),
    )


def test_an_honest_run_passes():
    assert model.check(Results([honest_run()]))[1] == []


@pytest.mark.parametrize(
    ("part", "name", "value", "complaint"),
    [
        (lambda run: run.traces[0].writes[1], "commit", 11, "each told"),
        (lambda run: run.traces[0].writes[4], "commit", 15, "the run's log is"),
        (lambda run: run.traces[0].writes[1], "expect", {"a": 0}, "did not hold"),
        (lambda run: run.traces[0].writes[2], "shown_after", 11, "was refused though"),
        (lambda run: run.traces[0].writes[3], "outcome", Outcome.UNAVAILABLE, "is no write's"),
        (lambda run: run.traces[0].writes[0], "called", 4.5, "before an earlier commit"),
        (lambda run: run.traces[0].reads[0], "commit", 12, "read a = first"),
        (lambda run: run.traces[0].reads[1], "commit", 13, "read c = None"),
        (lambda run: run.traces[0].reads[2], "value", None, "member 0 read"),
        (lambda run: run.traces[0].reads[0], "floor", 12, "after showing"),
        (lambda run: run.traces[0], "shown_commits", [14, 10], "went back"),
        (lambda run: run.traces[1], "ending", (14, "e"), "different commits or digests"),
        (lambda run: run.traces[1], "ending", None, "died"),
        (lambda run: run.audit, "ending", (14, "e"), "but a fresh checkout"),
        (lambda run: run.audit, "written", Checksum(3, 1), "of the run's records"),
        (lambda run: run.audit, "seeded", Checksum(8, 9), "of the seeded records"),
        (lambda run: run.audit, "unclaimed", {13: {"c": "in doubt"}, 15: {"c": "in doubt"}}, "repeat"),
    ],
)
def test_a_wrong_answer_is_caught(part, name, value, complaint):
    run = honest_run()
    setattr(part(run), name, value)
    assert any(complaint in problem for problem in model.check(Results([run]))[1])


def run_of(writes, final, unclaimed=None):
    written, run = Checksum(), honest_run()
    for record in final:
        written.add(*record)
    run.traces = [Trace(0, writes, ending=(14, "d"))]
    run.audit = Audit((14, "d"), True, Checksum(9, 9), written, unclaimed or {})
    return Results([run])


def saved(commit, put=None, **fields):
    return Write(0, commit, put or {}, outcome=Outcome.SAVED, returned=commit + 0.5, commit=commit, **fields)


@pytest.mark.parametrize(
    ("paid", "refused_during", "complaint"),
    [
        (5, (11, 13), None),  # the account was short only in the middle of the call
        (6, (11, 13), "was saved though its bound"),
        (5, (11, 11), "was refused though its bound"),
        (5, (13, 14), "was refused though its bound"),
    ],
)
def test_a_bound_is_judged_at_its_place_in_the_order(paid, refused_during, complaint):
    refused = Write(0, 1, {}, {}, {"a": -3}, *refused_during, Outcome.REFUSED, at_least={"a": 0})
    writes = [saved(11, {"a": 5}), saved(12, add={"a": -paid}, at_least={"a": 0}), saved(13, add={"a": 9}), refused]
    problems = model.check(run_of(writes, [("a", 14 - paid, 13)]))[1]
    assert [complaint in problem for problem in problems] == [True] * bool(complaint)


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_a_deleted_prefix_takes_exactly_the_keys_written_before_it(is_acknowledged):
    delete = saved(12, delete_prefix="p/") if is_acknowledged else Write(0, 12, {}, delete_prefix="p/")
    writes = [saved(11, {"p/old": 1, "q": 2}), delete, saved(13, {"p/new": 3})]
    right, unclaimed = [("q", 2, 11), ("p/new", 3, 13)], {} if is_acknowledged else {12: {"p/old": None}}
    assert model.check(run_of(writes, right, unclaimed))[1] == []
    for wrong in [*right, ("p/old", 1, 11)], right[:1], right[1:]:
        assert "a fresh checkout holds" in model.check(run_of(writes, wrong, unclaimed))[1][0]


def test_a_starved_write_is_an_infinite_wait():
    writes = [saved(11, {"a": 1}), Write(0, 1, {"b": 2}, outcome=Outcome.UNAVAILABLE, returned=31)]
    report = Report(run_of(writes, []), "", [])
    report.add_waits(writes)
    assert (report.figures["saved_p50_s"], report.figures["saved_p99_s"]) == (0.5, math.inf)


@pytest.mark.parametrize("seed", range(5))
def test_visibility_equals_listing_every_pair(seed):
    rng = random.Random(seed)
    writes = [Write(rng.randrange(12), (10 * n - rng.randrange(300)) / 1000, {}, commit=2 * n) for n in range(1, 200)]
    traces = []
    for member in range(10):
        commits = sorted(rng.sample(range(1, 398), rng.randrange(1, 30))) + ([398] if member else [])
        moments = [5 * commit + 10 * member for commit in commits]
        traces.append(Trace(member, shown_commits=commits, shown_ms=moments, follows=member != 9))
    pairs = [
        next((ms for shown, ms in zip(t.shown_commits, t.shown_ms, strict=True) if shown >= w.commit), math.inf)
        - round(1000 * w.called)
        for w in writes
        for t in traces
        if t.follows and t.member != w.member
    ]
    seen = Visibility(writes, traces, start=0.0)
    assert (seen.pairs, seen.never_shown) == (len(pairs), pairs.count(math.inf))
    for fraction in 0.1, 0.5, 0.9, 0.99, 1:
        assert seen.quantile_s(fraction) == quantile(pairs, fraction) / 1000


@pytest.mark.parametrize(
    ("generations", "complaint"),
    [([5], None), ([3, 5], None), ([5, 5], "started 2 times"), ([5, 6], "has results of [5]"), ([], "is no write's")],
)
def test_a_job_needs_one_result_from_its_last_start(generations, complaint):
    run = honest_run()
    run.audit.unclaimed[15] = Start("job", 5, 0).result()
    run.audit.written.add(result_key("job"), 5, 15)
    report = Report(Results([run]), "", [])
    add_checks_with_jobs(report, ["job"], [Start("job", generation, 0) for generation in generations])
    assert any(complaint in problem for problem in report.problems) if complaint else report.problems == []


def test_a_killed_members_writes_are_read_back(tmp_path, monkeypatch):
    path = tmp_path / "writes"
    actor = Actor(Role(3, "", "run", 1, {"seed": 0}, "", "", 1, 1, Clock(0, 0, 0), str(path)))
    actor.may_be_killed = True
    with actor.writing(Write(3, 0.0, {"a": 1})) as write:
        write.commit = 11
    with pytest.raises(SystemExit), actor.writing(Write(3, 0.0, {"b": 2})):
        raise SystemExit
    expected = [({"a": 1}, Outcome.SAVED, 11), ({"b": 2}, Outcome.UNFINISHED, 0)]
    assert [(w.put, w.outcome, w.commit) for w in trace_of_the_dead(3, path).writes] == expected

    monkeypatch.setattr("os.kill", lambda pid, number: None)
    actor.strike("kill")
    with path.open("ab") as file:
        file.write(b'{"member": 3, "wri')
    trace = trace_of_the_dead(3, path)
    assert trace.struck == "kill" and [(w.put, w.outcome, w.commit) for w in trace.writes] == expected
