import random
import subprocess
import sys

import pytest
from msgspec.structs import replace

from bucketlog_lab.checker import check, load
from bucketlog_lab.checker.events import (
    BucketLost,
    Calm,
    Due,
    Failed,
    Frozen,
    Held,
    JobEnded,
    Leapt,
    Logged,
    Offered,
    Raised,
    Read,
    Renewed,
    Reply,
    Scheduled,
    Seen,
    Sent,
    Started,
    Stopped,
    Troubled,
    Watched,
    encode,
)


def saved(id, commit, at, **request):
    return [
        Sent(at=at, checkout="w", id=id, **request),
        Reply(at=at + 0.5, checkout="w", id=id, status="saved", commit=commit),
    ]


def get(key, record, commit, at, checkout="r", staleness_s=None):
    seen = [Seen(key, {key: record} if record else {})]
    return Read(began=at, at=at + 0.1, checkout=checkout, commit=commit, seen=seen, staleness_s=staleness_s)


def logged(commit, message="", at=100, **more):
    return Logged(at=at, commit=commit, message=message, **more)


def started(generation, at, job=""):
    return Started(began=at - 1, at=at, checkout=f"holder of {generation}", lease="L", generation=generation, job=job)


def unknown(id, at, **request):
    return [Sent(at=at, id=id, **request), Reply(at=at + 1, id=id, status="unknown", error="OutcomeUnknown")]


def refused(id, at, error, **request):
    return [Sent(at=at, id=id, **request), Reply(at=at + 1, id=id, status="refused", error=error)]


A1_THEN_A2 = [*saved("one", 1, 1, put={"a": 1}), *saved("two", 2, 2, put={"a": 2})]
RESULT = {"lease": "L", "job": "j"}
TWO_GRANTS = [started(1, 1), started(2, 40)]


def attempt(generation, at, runner="a", job="j"):
    return [
        logged(generation, at=at, author=runner, granted=[f"job/{job}"]),
        Started(began=at, at=at, process=runner, lease=f"job/{job}", generation=generation, job=job, name="n"),
    ]


def job_write(commit, at):
    return saved("x", commit, at, lease="job/j", generation=1)


def resumed_after(closer):
    """Runner b claims the job and never starts it, and `closer` closes that grant."""
    turns = [("w", "closed"), ("b", "granted"), (closer, "closed"), ("a", "granted")]
    log = [logged(n, at=n, author=author, **{turn: ["job/j"]}) for n, (author, turn) in enumerate(turns, 2)]
    return [*attempt(1, 1), *log, *job_write(6, 7)]


def slots(*times):
    starts = [event for n, at in enumerate(times, 1) for event in attempt(n, at, job=f"slot {n}")]
    return [*starts, Scheduled(name="n", period_s=60, began=0, served_from=0, at=180)]


def renewed(at):
    return Renewed(at=at, process="a", lease="job/j", generation=1, lasts_s=29)


def job_whose_write_gives_up(
    renewals=(1, 10, 20, 30, 40), offers=(6, 45), commit_at=20, error="Unavailable", timeout_s=10
):
    write = [Sent(at=5, id="x", lease="job/j", generation=1), Reply(at=50, id="x", status="refused", error=error)]
    raised = Raised(at=50, generation=1, error="Unavailable", timeout_s=timeout_s)
    log = [logged(2, at=commit_at), logged(3, jobs={"j": "failed"})]
    return [*attempt(1, 1), *write, *map(renewed, renewals), *(Offered(at=at, id="x") for at in offers), raised, *log]


EXPIRED = [*attempt(1, 1), logged(2, closed=["job/j"])]
SUBMITTED_AND_REWOUND = [*saved("s", 1, 1, put={"a": 1}, submit=[{"id": "j"}]), logged(2, rewound_to=0)]


def neighbour_loses_its_lease(*before_rewind):
    """A rewind undoes job j, and job k of the same runner then fails for want of a lease."""
    both = [*saved("s", 1, 1, put={"a": 1}, submit=[{"id": "j"}]), *attempt(2, 2), *attempt(3, 3, job="k")]
    failure = [Raised(at=7, generation=3, error="LeaseLost"), logged(6, at=8, jobs={"k": "failed"})]
    return [*both, *(before_rewind or [logged(4, at=4)]), logged(5, at=6, rewound_to=0), *failure]


def neighbour_is_cancelled(closing):
    """Job j's code has ended, and that commit closes its grant. Job k starts in commit 4, and fails for a lease."""
    cancel = [logged(2, at=2, jobs={"j": "cancelled"}), Stopped(at=2.5, process="a", generation=1)]
    others = [logged(n, at=n, closed=["job/j"] * (n == closing)) for n in (3, 5)]
    failure = [Raised(at=7, generation=4, error="LeaseLost"), logged(6, at=8, jobs={"k": "failed"})]
    return [*attempt(1, 1), *cancel, *attempt(4, 4, job="k"), *others, *failure]


def deleted_twice_and_restored(**fourth):
    """Commits 2 and 3 delete the key, and commit 5 reverts commit 2."""
    writes = [*saved("p", 1, 1, put={"a": 1}), *saved("d", 2, 2, delete=["a"]), *saved("e", 3, 3, delete=["a"])]
    return [*writes, *saved("x", 4, 4, **fourth), *saved("r", 5, 5, reverts=2)]


BAD = {
    "a revert passes over a second deletion": ("wrong changes", deleted_twice_and_restored(put={"b": 1})),
    "a second deletion is reverted too late": (
        "wrong changes",
        [*deleted_twice_and_restored(put={"b": 1}), *saved("late", 6, 6, reverts=3)],
    ),
    "a job fails for a neighbour whose grant had closed": ("job spent", neighbour_is_cancelled(closing=3)),
    "a rewind of a finished job is taken for a cause": (
        "job spent",
        neighbour_loses_its_lease(*saved("r", 4, 4, lease="job/j", generation=2, job="j")),
    ),
    "a bound is passed": ("bound ignored", saved("x", 1, 1, add={"a": -1}, at_least={"a": 0})),
    "a bound that holds refuses": ("groundless conflict", refused("x", 1, "Conflict", add={"a": 1}, at_most={"a": 1})),
    "a total is wrong": (
        "wrong sum",
        [Sent(at=1, id="x", add={"a": 1}), Reply(at=2, id="x", status="saved", commit=1, totals={"a": 2})],
    ),
    "a prefix is miscounted": (
        "wrong count",
        [
            *A1_THEN_A2,
            Sent(at=3, id="x", delete_prefix=["a"]),
            Reply(at=4, id="x", status="saved", commit=3, deleted=2),
        ],
    ),
    "a patch drops another field": (
        "wrong read",
        [
            *saved("x", 1, 1, put={"a": {"b": 1}}),
            *saved("y", 2, 2, patch={"a": {"c": 2}}),
            get("a", ({"c": 2}, 2), 2, 3),
        ],
    ),
    "a write that was given up on overtakes a later one": (
        "caller's order",
        [*unknown("x", 1, process="p"), *saved("y", 1, 3, process="p"), logged(2, "x")],
    ),
    "a sound runner's job starts again": ("needless start", [*EXPIRED, *attempt(3, 40, "b")]),
    "another runner's trouble is taken for a cause": (
        "needless start",
        [*EXPIRED, Troubled(began=2, at=30, process="b"), *attempt(3, 40, "b")],
    ),
    "a later trouble is taken for a cause": (
        "needless start",
        [*EXPIRED, *attempt(3, 40, "b"), Troubled(began=50, at=60, process="a")],
    ),
    "a trouble that cost no renewal is taken for a cause": (
        "needless start",
        [*EXPIRED, renewed(1), renewed(21), Troubled(began=22, at=23, process="a"), *attempt(3, 40, "b")],
    ),
    "a trouble before the last renewal is taken for a cause": (
        "needless start",
        [*EXPIRED, Troubled(began=2, at=3, process="a"), renewed(5), *attempt(3, 40, "b")],
    ),
    "another machine's full disk is taken for a cause": (
        "needless start",
        [*EXPIRED, renewed(5), Troubled(began=2, at=30, checkout="b"), *attempt(3, 40, "b")],
    ),
    "a job fails for the lease of a neighbour that had ended": (
        "job spent",
        [*neighbour_loses_its_lease(), Stopped(at=2.5, process="a", generation=2)],
    ),
    "a sound runner's job is lost": ("job spent", [*attempt(1, 1), logged(2, jobs={"j": "lost"})]),
    "a job fails without running": ("job spent", [logged(1, granted=["job/j"]), logged(2, jobs={"j": "failed"})]),
    "a job fails because of an outage": (
        "job spent",
        [*attempt(1, 1), Raised(at=2, generation=1, error="LeaseLost"), logged(2, jobs={"j": "failed"})],
    ),
    "a job's call gives up in an outage": (
        "failed by an outage",
        [*attempt(1, 1), Raised(at=2, generation=1, error="Unavailable"), logged(2, jobs={"j": "failed"})],
    ),
    "a job's write gives up too soon": ("failed by an outage", job_whose_write_gives_up(timeout_s=20)),
    "a job's write counts a gap in renewals": ("failed by an outage", job_whose_write_gives_up([1, 6, 16, 36, 46])),
    "a job's write gives up after its lease lapsed": (
        "failed by an outage",
        job_whose_write_gives_up([-30, 10, 20, 30, 40]),
    ),
    "a job's write gives up while the log stands still": (
        "failed by an outage",
        job_whose_write_gives_up(commit_at=60),
    ),
    "a job's write is never sent": ("failed by an outage", job_whose_write_gives_up(offers=[])),
    "a job's write is no longer sent": ("failed by an outage", job_whose_write_gives_up(offers=[6, 25])),
    "a troubled job's write gives up": (
        "failed by an outage",
        [*job_whose_write_gives_up(), Troubled(began=2, at=3, process="a")],
    ),
    "a job's other call gives up": ("failed by an outage", job_whose_write_gives_up(error="Corrupt")),
    "a cancelled job writes": (
        "write after cancel",
        [*attempt(1, 1), logged(2, jobs={"j": "cancelled"}), *job_write(3, 2)],
    ),
    "a job writes between two grants": (
        "write after its grant closed",
        [*EXPIRED, *job_write(3, 2), logged(4, author="a", granted=["job/j"])],
    ),
    "a job is resumed after another runner has had it": (
        "write after its grant closed",
        [*EXPIRED, *(logged(n, author=by, granted=["job/j"]) for n, by in ((3, "b"), (4, "a"))), *job_write(5, 2)],
    ),
    "an old attempt writes under its runner's next one": (
        "write after its grant closed",
        [*EXPIRED, Troubled(began=1, at=2, process="a"), *attempt(3, 40), *job_write(4, 41)],
    ),
    "a job starts after its records were rewound": (
        "job outlived its rewind",
        [*SUBMITTED_AND_REWOUND, *attempt(3, 9)],
    ),
    "two schedules fire": ("slot run twice", slots(10, 40, 70, 100, 130, 160)),
    "a job goes on after another runner's claim has expired": ("write after its grant closed", resumed_after("w")),
    "a delayed job starts at once": ("started too soon", [*attempt(1, 2), Due(job="j", at=300)]),
    "a schedule stops": ("schedule silenced", slots(10)),
    "a saved write is missing from a later read": ("wrong read", [*A1_THEN_A2, get("a", (1, 1), 2, 5)]),
    "a failed restore shows as empty": ("wrong read", [*A1_THEN_A2, get("a", None, 2, 5)]),
    "a read has the wrong version": ("wrong read", [*A1_THEN_A2, get("a", (2, 1), 2, 5)]),
    "a scan shows a record that no commit holds": (
        "wrong read",
        [*A1_THEN_A2, Read(began=5, at=6, commit=2, seen=[Seen("", {"a": (2, 2), "b": (0, 1)}, True)])],
    ),
    "a sum misses an add": (
        "wrong read",
        [*saved("x", 1, 1, add={"n": 2}), *saved("y", 2, 2, add={"n": 3}), get("n", (3, 2), 2, 5)],
    ),
    "the log has the wrong sum": ("wrong sum", [*saved("x", 1, 1, add={"n": 2}), logged(1, "x", put={"n": 4})]),
    "the log has half a write": (
        "wrong changes",
        [*saved("x", 1, 1, put={"a": 1, "b": 1}), logged(1, "x", put={"a": 1})],
    ),
    "two writes are told one commit": ("saved write lost", [*A1_THEN_A2, *saved("three", 2, 2.1, put={"b": 1})]),
    "the log lacks a saved write": ("saved write lost", [*A1_THEN_A2, logged(2, "a grant")]),
    "a write is in the log twice": ("applied twice", [*A1_THEN_A2, logged(3, "two")]),
    "an unknown write is in the log twice": ("applied twice", [*unknown("x", 1), logged(1, "x"), logged(2, "x")]),
    "a refused write is in the log": ("refused write applied", [*refused("x", 1, "Unavailable"), logged(1, "x")]),
    "outcome denies a write that lands": (
        "refused write applied",
        [*unknown("x", 1), Reply(at=5, id="x", status="refused"), logged(1, "x")],
    ),
    "the log has a write that nobody sent": ("invented write", [logged(1, put={"a": 1})]),
    "two logs disagree": ("one order", [logged(1, "x"), logged(1, "y")]),
    "one commit has two lineages": ("one order", [logged(1, lineage="p"), Read(began=1, at=2, commit=1, lineage="q")]),
    "a later write has an earlier commit": ("real-time order", [*saved("x", 2, 1), *saved("y", 1, 2)]),
    "a read is from the future": ("real-time order", [*A1_THEN_A2, get("a", (2, 2), 2, 0)]),
    "a current read is behind": ("stale read", [*A1_THEN_A2, get("a", (1, 1), 1, 3, staleness_s=0)]),
    "a bounded read is too far behind": ("stale read", [*A1_THEN_A2, get("a", (1, 1), 1, 9, staleness_s=5)]),
    "a checkout goes backwards": ("went backwards", [*A1_THEN_A2, get("a", (2, 2), 2, 3), get("a", (1, 1), 1, 4)]),
    "a checkout misses its own write": ("went backwards", [*A1_THEN_A2, get("a", (1, 1), 1, 4, checkout="w")]),
    "a precondition is ignored": ("precondition ignored", [*A1_THEN_A2, *saved("x", 3, 3, expect={"a": 1})]),
    "a true precondition is refused": (
        "groundless conflict",
        [*A1_THEN_A2, *refused("x", 3, "Conflict", expect={"a": 2})],
    ),
    "adding to a number is refused": ("groundless conflict", [*A1_THEN_A2, *refused("x", 3, "Conflict", add={"a": 1})]),
    "a transaction loses an update": (
        "not serializable",
        [*A1_THEN_A2, *saved("x", 3, 1.6, seen=[Seen("a", {"a": (1, 1)})])],
    ),
    "a transaction misses a phantom": (
        "not serializable",
        [*A1_THEN_A2, *saved("x", 3, 1.6, seen=[Seen("", {}, True)])],
    ),
    "a rewind is not shown": ("wrong read", [*A1_THEN_A2, logged(3, rewound_to=1), get("a", (2, 2), 3, 5)]),
    "a needless recovery drops a commit": ("saved write lost", [logged(1), logged(2), logged(99, recovered_from=1)]),
    "a recovery drops what its checkout had": (
        "saved write lost",
        [*A1_THEN_A2, BucketLost(at=3, keeps=2), logged(99, recovered_from=1)],
    ),
    "a recovery drops a saved write that has a spare": (
        "saved write lost",
        [*A1_THEN_A2, BucketLost(at=3, keeps=1, keeps_saved=True), logged(99, at=5, recovered_from=1)],
    ),
    "a write in a rival round is called saved, under a number past the winner's": (
        "saved write lost",
        [
            *A1_THEN_A2,
            BucketLost(at=3, keeps=2, keeps_saved=True),
            *saved("x", 3, 4, put={"b": 1}),
            logged(99, at=6, recovered_from=2),
        ],
    ),
    "a watch skips a change": (
        "wrong watch",
        [*A1_THEN_A2, Watched(at=5, prefix="", after=0, through=2, changes=[(2, "a", 2, True)])],
    ),
    "a watch repeats a change": (
        "wrong watch",
        [*A1_THEN_A2, Watched(at=5, prefix="", after=1, through=2, changes=[(2, "a", 2, True)] * 2)],
    ),
    "work starts twice under one grant": ("started twice", [started(1, 1), started(1, 2)]),
    "a write follows a takeover": (
        "write after its grant closed",
        [*TWO_GRANTS, *saved("x", 3, 2, lease="L", generation=1)],
    ),
    "a write follows a release": (
        "write after its grant closed",
        [started(1, 1), logged(2, closed=["L"]), *saved("x", 3, 2, lease="L", generation=1)],
    ),
    "an old holder carries on": ("two holders", [*TWO_GRANTS, Held(at=41, lease="L", generation=1)]),
    "an old holder carries on after its own clock leapt": (
        "two holders",
        [*TWO_GRANTS, Leapt(at=20, checkout="h"), Held(at=41, checkout="h", lease="L", generation=1)],
    ),
    "a job has two results": (
        "two results",
        [Sent(at=1, id=f"r{n}", put={"r": n}, generation=n, **RESULT) for n in (1, 3)]
        + [logged(2, put={"r": 1}), logged(4, put={"r": 3})],
    ),
    "a job is done without a result": ("wrong job state", [JobEnded(at=9, job="j", state="done")]),
    "a job runs too often": (
        "too many attempts",
        [
            *(started(1, 1, "j"), Troubled(began=2, at=3), started(2, 40, "j")),
            JobEnded(at=99, job="j", state="lost", attempts_allowed=1),
        ],
    ),
    "a job never ends": ("did not finish", [JobEnded(at=9, job="j", state="running")]),
    "a write hangs in calm": ("did not finish", [Calm(at=1), Sent(at=2, id="x")]),
    "a read fails in calm": (
        "did not finish",
        [Calm(at=1), Failed(began=2, at=3, operation="get", error="Unavailable")],
    ),
}

GOOD = {
    "two deletions of one key are reverted, newest first": deleted_twice_and_restored(reverts=3),
    "a job's write loses to others for its whole timeout": job_whose_write_gives_up(),
    "a write that was given up on overtakes another process's": [
        *unknown("x", 1, process="p"),
        *saved("y", 1, 3, process="q"),
        logged(2, "x"),
    ],
    "a dead runner's job starts again": [*EXPIRED, Troubled(began=2, at=2, process="a"), *attempt(3, 40, "b")],
    "a runner's own disk is full for a TTL": [
        *EXPIRED,
        renewed(5),
        Troubled(began=6, at=39, checkout="a"),
        *attempt(3, 40, "b"),
    ],
    "a failed job is retried": [
        *attempt(1, 1),
        Raised(at=2, generation=1, error="ValueError"),
        logged(2, jobs={"j": "failed"}),
        *attempt(3, 40),
    ],
    "a job goes on under a new grant": [*EXPIRED, logged(3, author="a", granted=["job/j"]), *job_write(4, 2)],
    "a second rewind brings back a job's records": [*SUBMITTED_AND_REWOUND, logged(3, rewound_to=1), *attempt(4, 9)],
    "a job goes on after another runner has handed it back unstarted": resumed_after("b"),
    "a rewind of a running job fences its neighbour's pool": neighbour_loses_its_lease(),
    "a cancelled job fences its neighbour's pool until its grant closes": neighbour_is_cancelled(closing=5),
    "a delayed job waits": [*attempt(1, 301), Due(job="j", at=300)],
    "each slot runs once": slots(10, 70, 130),
    "an offline read is behind": [*A1_THEN_A2, get("a", (1, 1), 1, 50)],
    "a bounded read is a little behind": [*A1_THEN_A2, get("a", (1, 1), 1, 6, staleness_s=5)],
    "an unknown write lands late": [*unknown("x", 1, put={"a": 1}), logged(1, "x"), get("a", (1, 1), 1, 50)],
    "an unknown write never lands": [*unknown("x", 1, put={"a": 1}), get("a", None, 0, 50)],
    "a crashed writer's write lands": [Sent(at=1, id="x", add={"n": 1}), logged(1, "x", put={"n": 1})],
    "a precondition fails meanwhile": [*A1_THEN_A2, *refused("x", 1.6, "Conflict", expect={"a": 1})],
    "a rewind brings back a record": [*A1_THEN_A2, logged(3, rewound_to=1), get("a", (1, 1), 3, 5)],
    "a recovery drops what the bucket lost": [
        *A1_THEN_A2,
        BucketLost(at=3, keeps=1),
        logged(99, at=5, recovered_from=1),
        get("a", (1, 1), 99, 6),
        get("a", (2, 2), 2, 7, checkout="cut off"),
    ],
    "a transaction runs again, since the bucket lost its first try": [
        Sent(at=1, id="x", put={"a": 1}),
        logged(1, "x", at=2, put={"a": 1}),
        BucketLost(at=3, keeps=0),
        logged(99, at=4, recovered_from=0),
        *saved("x", 100, 5, put={"b": 1}),
        logged(100, "x", put={"b": 1}),
    ],
    "a runner renews long after it thaws, though its job was lost while it was frozen": [
        *attempt(1, 1),
        Frozen(began=2, at=50, checkout="a"),
        replace(logged(2, closed=["job/j"], jobs={"j": "lost"}), at=35),
        Troubled(began=2, at=50, checkout="a"),
        renewed(55),
    ],
    "a frozen holder believes in its lease": [
        *TWO_GRANTS,
        Frozen(began=2, at=41, checkout="holder of 1"),
        Held(at=42, checkout="holder of 1", lease="L", generation=1),
    ],
}


@pytest.mark.parametrize("name", BAD)
def test_a_bad_history_breaks_its_rule(name):
    rule, events = BAD[name]
    assert {violation.rule for violation in check(events, knows_troubles=True).violations} == {rule}


@pytest.mark.parametrize("name", GOOD)
def test_a_surprising_but_legal_history_passes(name):
    assert check(GOOD[name], knows_troubles=True).violations == []


@pytest.mark.parametrize("last_renewal_at, rules", [(5, []), (21, ["needless start"])])
def test_where_troubles_are_not_known_a_second_start_still_needs_a_ttl_without_a_renewal(last_renewal_at, rules):
    report = check([*EXPIRED, renewed(1), renewed(last_renewal_at), *attempt(3, 40, "b")])
    assert [violation.rule for violation in report.violations] == rules


def test_clock_error_excuses_only_what_it_can_explain():
    events = [*A1_THEN_A2, get("a", (1, 1), 1, 2.6, staleness_s=0)]
    assert check(events, clock_error_s=0.2).ok
    assert not check(events, clock_error_s=0.05).ok


def test_refusals_are_counted_and_conflicts_are_not():
    report = check([*A1_THEN_A2, *refused("x", 3, "Unavailable"), *refused("y", 3, "Conflict", expect={"a": 1})])
    assert (report.ok, report.refused_share) == (True, 0.25)


def test_a_long_history_survives_a_file_whose_last_line_is_cut(tmp_path):
    rng, events, totals = random.Random(1), [], {}
    for commit in range(1, 40_001):
        key = f"k{int(rng.paretovariate(1))}"
        totals[key] = totals.get(key, 0) + 1
        events += saved(f"w{commit}", commit, commit, add={key: 1})
        events.append(get(key, (totals[key], commit), commit, commit + 0.6, staleness_s=0))
    rng.shuffle(events)
    (tmp_path / "history").write_bytes(b"".join(map(encode, events)) + b'{"type": "se')
    report = check(load([tmp_path / "history"]))
    assert (report.violations, report.endings) == ([], {"ok": 80_000})


def test_the_checker_imports_nothing_from_the_product():
    code = "import sys, bucketlog_lab.checker; sys.exit('bucketlog' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@pytest.mark.parametrize(("sent_at", "broken"), [(1, ["passed a rewind"]), (9, [])])
def test_a_write_may_not_be_saved_after_a_rewind_that_began_well_after_it(sent_at, broken):
    late = Sent(at=sent_at, id="late", put={"k": 2}), Reply(at=20, id="late", status="saved", commit=3)
    report = check([*saved("first", 1, 0, put={"k": 1}), *saved("rewind", 2, 10, rewinds_to=0), *late])
    assert [violation.rule for violation in report.violations] == broken
