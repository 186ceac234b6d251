"""What the manual promises of jobs, schedules, moves, and changes that need no read."""

import json
import signal
import stat
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from itertools import accumulate

import pytest
from promise_check.job_files import define, lines_in, outcomes
from promise_check.world import COMMAND, IS_LARGE, send, until

import bucketlog
from bucketlog_lab.store import Fault

large_only = pytest.mark.skipif(not IS_LARGE, reason="set PROMISE_CHECK=large")
UNTIL_GO = "until [ -e ../go ]; do echo >> ../ticks; sleep 0.05; done"


@large_only
@pytest.mark.parametrize("kind", ["slow_down", "hang"])
@pytest.mark.parametrize("rival_is_new", [False, True])
def test_an_outage_freezes_a_job_and_does_not_repeat_it(world, kind, rival_is_new):
    for name in "ab":
        define(world, name, f"""echo >> ../starts; {UNTIL_GO}; echo '{{"add": {{"n": 1}}}}' > $BUCKETLOG_RESULT""")
    world.run("a", "job", "submit", "task", "--id", "one")
    world.start_command("a", "work", "--ttl", 5)
    ticks = world.folder / "ticks"
    until(ticks.exists)
    if not rival_is_new:
        world.start_command("b", "work", "--ttl", 5)
        time.sleep(3)
    world.store.set_faults([Fault(kind)])
    time.sleep(6)
    frozen_at = lines_in(ticks)
    time.sleep(10)
    assert lines_in(ticks) == frozen_at
    world.store.clear_faults()
    if rival_is_new:
        world.start_command("b", "work", "--ttl", 5)
    until(lambda: lines_in(ticks) > frozen_at)
    (world.folder / "go").touch()
    world.run("a", "job", "wait", "one")
    assert (lines_in(world.folder / "starts"), outcomes(world, "one")) == (1, ["done"])
    assert world.one("a", "get", "n")["value"] == 1


@large_only
def test_a_cancelled_job_saves_nothing_more_though_its_runner_is_paused(any_world):
    world = any_world
    define(world, "b", f"trap '' TERM; while :; do {COMMAND} add n; echo $? >> ../statuses; done")
    world.run("a", "job", "submit", "task", "--id", "one")
    runner, statuses = world.start_command("b", "work"), world.folder / "statuses"
    until(statuses.exists)
    runner.send_signal(signal.SIGSTOP)
    world.run("a", "job", "cancel", "one")
    saved, tries = world.one("a", "get", "n"), lines_in(statuses)
    until(lambda: lines_in(statuses) > tries + 2)
    assert world.one("a", "get", "n")["version"] == saved["version"]
    assert statuses.read_text().split()[-1] == "6"


@large_only
def test_a_runner_without_the_script_leaves_its_jobs_to_others(world):
    for name in "bc":
        world.run(name, "join", world.url)
        (world.folder / name / "bucketlog.toml").write_text('[jobs.task]\ncommand = ["sh", "task.sh"]\nattempts = 1')
    (world.folder / "c/task.sh").write_text("echo $BUCKETLOG_JOB_ID >> ../starts")
    world.run("a", "txn", stdin=json.dumps({"submit": [{"name": "task", "id": str(n)} for n in range(30)]}))
    world.run("b", "doctor", code=1)
    world.run("b", "work", "--until-idle", code=1)
    world.start_command("b", "work")
    world.run("c", "work", "--until-idle", "-j", 3)
    assert sorted(map(int, (world.folder / "starts").read_text().split())) == list(range(30))
    assert {(job["state"], len(job["attempts"])) for job in world.lines("a", "job", "list")} == {("done", 1)}


@large_only
def test_output_stays_with_its_runner_in_a_private_checkout(world):
    define(world, "b", "echo hunter$((1 + 1)); exit 1")
    world.run("a", "job", "submit", "task", "--id", "one")
    world.start_command("b", "work", "--until-idle").communicate(timeout=90)
    assert "hunter2" in world.run("b", "job", "show", "one").stdout
    for words in ["job", "show", "one"], ["log", "--system", "--json"]:
        assert "hunter2" not in world.run("a", *words).stdout
    assert stat.S_IMODE((world.folder / "b/.bucketlog").stat().st_mode) & 0o077 == 0


@large_only
def test_a_name_has_one_schedule_whatever_the_files_say(world):
    script, slots = "echo $BUCKETLOG_JOB_ID $BUCKETLOG_JOB_ARGS >> ../slots", world.folder / "slots"
    define(world, "a", script, schedule="*/2 * * * * *", args="new")
    define(world, "b", script, schedule="* * * * * *", args="old")
    world.run("a", "schedule", "apply")
    runners = [world.start_command(name, "work") for name in "ba"]
    until(lambda: lines_in(slots) >= 4)
    world.run("a", "schedule", "pause", "task")
    submitted = len(world.lines("a", "job", "list"))
    time.sleep(5)
    assert len(world.lines("a", "job", "list")) == submitted
    for runner in runners:
        send(runner, signal.SIGTERM)
        runner.wait(30)
    ran = [line.split() for line in slots.read_text().splitlines()]
    assert len(dict(ran)) == len(ran) == submitted
    assert {(int(id[-3:-1]) % 2, args) for id, args in ran} == {(0, '"new"')}


@large_only
def test_a_rewind_cancels_the_job_that_came_with_undone_records(world):
    before = world.one("a", "put", "k", 1)["commit"]
    world.run("a", "txn", stdin=json.dumps({"put": {"k": 2}, "submit": [{"name": "task", "id": "undone"}]}))
    world.run("a", "job", "submit", "task", "--id", "alone")
    world.run("a", "rewind", "--to", before, "--yes")
    assert {job["id"]: job["state"] for job in world.lines("a", "job", "list")} == {
        "undone": "cancelled",
        "alone": "pending",
    }


def test_racing_withdrawals_never_overdraw_and_racing_patches_all_stay(any_world):
    world, count = any_world, 8 if IS_LARGE else 3
    world.run("a", "put", "balance", 3 * count + 0.3)

    def spend(number):
        bucketlog.join(world.url, path := world.folder / str(number))
        totals = []
        with bucketlog.open(path) as db:
            db.patch("profile", {str(number): True})
            with pytest.raises(bucketlog.Conflict):
                while True:
                    totals.append(db.commit(add={"balance": -1}, at_least={"balance": 0}).totals["balance"])
        return totals

    with ThreadPoolExecutor(count) as pool:
        totals = [Decimal(str(total)) for totals in pool.map(spend, range(count)) for total in totals]
    assert sorted(totals) == [n + Decimal("0.3") for n in range(3 * count)]
    assert world.one("a", "get", "profile")["value"] == {str(number): True for number in range(count)}
    world.run("a", "add", "balance", -1, "--at-least", 0, code=4)


@large_only
@pytest.mark.parametrize("records", [5, 5000])
def test_a_deleted_prefix_can_be_seen_and_reverted(any_world, records):
    world = any_world
    world.run("b", "join", world.url)
    world.run("a", "txn", stdin=json.dumps({"put": {f"p/{n}": n for n in range(records)} | {"p": "spared"}}))
    exported = world.run("a", "export").stdout
    mistake = world.one("a", "txn", stdin='{"delete_prefix": ["p/"]}')
    assert (mistake["deleted"], len(world.lines("b", "scan"))) == (records, 1)
    assert world.run("b", "export", "--at", mistake["commit"] - 1).stdout == exported
    assert sorted(line["old_value"] for line in world.lines("b", "show", mistake["commit"])) == list(range(records))
    world.run("a", "put", "p/1", '"later"')
    world.run("b", "revert", mistake["commit"], code=4)
    world.run("b", "revert", mistake["commit"], "--skip-changed")
    expected = {f"p/{n}": n for n in range(records)} | {"p/1": "later"}
    assert {line["key"]: line["value"] for line in world.lines("a", "scan", "p/")} == expected


@large_only
def test_nothing_is_rounded_or_dropped_in_silence(world):
    world.run("a", "put", "n", "12345678901234567890.12")
    world.run("a", "add", "n", "0.01")
    assert world.run("a", "get", "n").stdout == "12345678901234567890.13\n"
    world.run("a", "put", "k", "-", "--string", code=2)
    world.run("a", "gc", "--keep-history", 3, code=2)
    world.run("a", "import", "-", "--format", "csv", "--key", "id", stdin="id,n\nr,1\nr,2\n", code=2)
    table = 'id\tname\nr1\t"Heavy duty shelf\nr2\tBolt\nr3\tRail 36"\n'
    world.run("a", "import", "-", "--format", "tsv", "--key", "id", stdin=table, code=2)
    world.run("a", "import", "-", "--format", "tsv", "--key", "id", "--quoting", "none", stdin=table)
    assert [line["value"]["name"] for line in world.lines("a", "scan", "r")] == [
        '"Heavy duty shelf',
        "Bolt",
        'Rail 36"',
    ]


@large_only
def test_a_pipeline_keeps_its_order_and_its_limit_across_runners(any_world):
    world, names = any_world, [f"shard{n}" for n in range(12)]
    script = "note() { echo $1 $BUCKETLOG_JOB_ID >> ../trace; }; note +; sleep 0.4; note -; exit $BUCKETLOG_JOB_ARGS"
    for name in "bcd":
        define(world, name, script, limit=2)
    jobs = [{"id": "build"}, *({"id": name, "after": ["build"], "args": int(name == "shard3")} for name in names)]
    jobs += [{"id": "report", "after": names, "when": "ended"}, {"id": "deploy", "after": names}]
    world.run("a", "queue", "pause", "default")
    world.run("a", "txn", stdin=json.dumps({"submit": [{"name": "task", "args": 0, **job} for job in jobs]}))
    runners = [world.start_command(name, "work", "-j", 3) for name in "bcd"]
    until(lambda: [runner["state"] for runner in world.lines("a", "runners")] == ["up"] * 3)
    assert not (world.folder / "trace").exists()
    world.run("a", "queue", "resume", "default")
    world.run("a", "job", "wait", "report")
    trace = [line.split() for line in (world.folder / "trace").read_text().splitlines()]
    assert [id for _, id in trace[:2] + trace[-2:]] == ["build", "build", "report", "report"]
    assert sorted(id for sign, id in trace[2:-2] if sign == "+") == sorted(names)
    assert max(accumulate(int(f"{sign}1") for sign, _ in trace)) == 2
    assert world.one("a", "job", "show", "deploy")["state"] == "cancelled"
    for runner in world.lines("a", "runners"):
        world.run("a", "runner", "drain", runner["name"])
    assert [runner.wait(60) for runner in runners] == [0] * 3


@large_only
def test_a_failed_job_keeps_its_result_and_shares_its_output_without_secrets(world):
    result = """echo '{"put": {"k": 1}, "fail": "a test failed"}' > $BUCKETLOG_RESULT"""
    define(world, "b", f"echo with $SOME_TOKEN; {result}; exit 1", share_output=True)
    world.run("a", "job", "submit", "task", "--id", "one")
    world.run("b", "work", "--until-idle", SOME_TOKEN="hunter2")
    assert (outcomes(world, "one"), world.one("a", "get", "k")["value"]) == (["failed"], 1)
    assert world.run("a", "job", "logs", "one").stdout == "with ***\n"


@large_only
def test_a_backup_takes_no_write_and_a_move_under_load_loses_none(any_world):
    world, is_moved = any_world, threading.Event()

    def count(name):
        bucketlog.join(world.url, world.folder / name)
        with bucketlog.open(world.folder / name) as db:
            totals = [db.add("n")]
            while not is_moved.is_set():
                totals.append(db.add("n"))
            return [*totals, db.add("n")]

    with ThreadPoolExecutor(3) as pool:
        counting = [pool.submit(count, name) for name in "bcd"]
        try:
            before = until(lambda: world.lines("a", "get", "n", code=(0, 3)))[0]["value"]
            world.run("a", "backup", world.url + "-backup")
            world.run("copy", "join", world.url + "-backup")
            assert world.one("copy", "get", "n")["value"] >= before
            world.run("copy", "put", "k", 1, code=12)
            world.run("copy", "lock", "x", "--", "true", code=12)
            world.run("a", "move", world.url + "-new", "--yes")
        finally:
            is_moved.set()
    totals = sorted(total for each in counting for total in each.result())
    world.run("fresh", "join", world.url + "-new")
    assert totals == list(range(1, world.one("fresh", "get", "n")["value"] + 1))
    world.run("fresh", "verify", "--bucket")
