"""The fixed names, flags, JSON fields and exit codes, with odd but honest input."""

import asyncio
import json
import os
import signal
import sys
import threading

import pytest
from promise_check.world import IS_LARGE, send, until

import bucketlog
from bucketlog import aio
from bucketlog_lab.store import Fault

large_only = pytest.mark.skipif(not IS_LARGE, reason="set PROMISE_CHECK=large")
KEYS = [
    *["a b", " ", "a/../b", "/", "é", "e\u0301", "\uffff", "😀", "\U0010ffff", "\x7f", "a\nb", "a\tb", '"q"', "'; --"],
    *["%2F", "*", "\\", "-", "-5", "--json", "--", "null", "\u2028", "\ufeffx", "@file", "k" * 4096, "ÿ" * 2048],
]
VALUES = [
    *[None, False, 0, -0.0, -1, -1e-7, 1.0, 1e300, 2**64, -(10**40), 0.1 + 0.2, "", "-", "\x00", "\u2028😀", [], {}],
    *[{"": None}, {"b": 1, "a": [[{}]]}, {"key": 1, "value": 2}, "NaN"],
]
FIELDS = {"key", "value", "version", "commit", "lineage"}


def test_the_main_job(any_world):
    world = any_world
    world.run("b", "join", world.url)
    saved = world.one("a", "put", "k", '{"ok": true}', "--if-absent")
    assert saved.keys() == {"commit", "lineage"}
    assert world.one("b", "get", "k") == {"key": "k", "value": {"ok": True}, "version": saved["commit"], **saved}
    world.run("b", "put", "k", "2", "--if-version", saved["commit"] + 1, code=4)
    world.run("b", "get", "nothing", code=3)
    world.run("b", "put", "k", "{", code=2)
    world.run("b", "txn", stdin='{"put": {"dropped": 1}, "put": {"kept": 1}}', code=2)
    world.run("nowhere", "get", "k", code=9)
    script = 'echo "{\\"put\\": {\\"$BUCKETLOG_JOB_ID\\": $BUCKETLOG_JOB_ARGS}}" > "$BUCKETLOG_RESULT"'
    (world.folder / "b/bucketlog.toml").write_text(f"[jobs.echo]\ncommand = {json.dumps(['sh', '-c', script])}\n")
    world.run("a", "job", "submit", "echo", "--id", "é 1", "--args", "[1]")
    world.run("b", "work", "--until-idle")
    job = world.one("a", "job", "show", "é 1")
    assert (job["state"], len(job["attempts"]), world.one("a", "get", "é 1")["value"]) == ("done", 1, [1])


def test_python_names(any_world):
    world, path = any_world, any_world.folder / "b"
    bucketlog.join(world.url, path)
    records = {key: VALUES[n % len(VALUES)] for n, key in enumerate([*KEYS, "\x00", "a\x00b"])}
    with bucketlog.open(path) as db, bucketlog.open(world.folder / "a", max_staleness=0) as other:
        feed = other.watch("n")
        saved = db.commit(put=records, delete=["gone"], expect={"gone": 0}, add={"n": 1})
        assert {next(feed).key, next(feed).key} == {"n", "null"}
        with other.view() as view:
            db.transact(lambda tx: tx.put("n", tx.get("n").value + 1))
            assert (view.commit, view.get("n").value, other.get("n").value) == (saved.commit, 1, 2)
            expected = sorted((records | {"n": 1}).items(), key=lambda item: item[0].encode())
            assert repr([(r.key, r.value) for r in view.scan("")]) == repr(expected)
            for prefix in records:
                assert [r.key for r in view.scan(prefix)] == [key for key, _ in expected if key.startswith(prefix)]
        record = other.get("a b")
        assert (record.exists, record.value, record.version, record.lineage) == (True, None, 1, saved.lineage)
        with db.lease("deploy", ttl=30) as lease:
            assert lease.put("g", 1).commit > lease.generation
            with pytest.raises(bucketlog.LeaseHeld), other.lease("deploy"):
                pass
        with pytest.raises(bucketlog.LeaseLost):
            lease.commit(put={"g": 2})
        for bad in [{"": 1}, {"\ud800": 1}, {"k" * 4097: 1}, {"k": float("nan")}, {"k": object()}, {1: 1}]:
            with pytest.raises(bucketlog.InvalidInput):
                db.commit(put=bad)

    async def awaited():
        async with aio.open(path) as db:
            saved = await asyncio.gather(*(db.commit(add={"n": 1}) for _ in range(20)))
            assert len({one.commit for one in saved}) == 20
            return (await db.get("n")).value

    assert asyncio.run(awaited()) == 22
    names = (
        "Conflict LeaseHeld LeaseLost Unavailable OutcomeUnknown NotRestored JoinRefused Diverged Corrupt InvalidInput"
    )
    for name in names.split():
        assert issubclass(getattr(bucketlog, name), bucketlog.Error)
        assert getattr(aio, name) is getattr(bucketlog, name)


def test_an_outage_is_refused_and_a_doubt_is_settled(world):
    world.store.set_faults([Fault("missing")])
    world.run("a", "--timeout", 0.3, "get", "k", code=7)
    world.run("a", "--timeout", 0.3, "put", "k", 1, code=7)
    world.store.set_faults([Fault("hold", method="PUT")])
    doubt = json.loads(world.run("a", "--timeout", 3, "put", "k", 2, "--json", code=8).stderr.splitlines()[-1])
    world.store.clear_faults()
    is_saved = world.run("a", "outcome", doubt["id"], code=(0, 3)).returncode == 0
    world.run("a", "get", "k", code=0 if is_saved else 3)


@large_only
def test_odd_keys_and_values_come_back_the_same(any_world):
    world = any_world
    records = {key: VALUES[n % len(VALUES)] for n, key in enumerate(KEYS)}
    for key, value in records.items():
        world.one("a", "put", "--", key, json.dumps(value))
        told = world.one("a", "get", "--", key)
        assert (told.keys(), told["key"], repr(told["value"])) == (FIELDS, key, repr(value))
    assert [line["key"] for line in world.lines("a", "scan")] == sorted(KEYS, key=str.encode)
    assert world.run("a", "scan").stdout.count("\n") == len(KEYS)
    exported = world.run("a", "export").stdout
    world.run("c", "init", world.url + "-copy/with space+é")
    world.run("c", "import", "-", stdin="\ufeff" + exported.replace("\n", "\r\n\r\n").rstrip())
    assert world.run("c", "export").stdout == exported
    for value in ["-1", "-1e-7", "-0.5E+3", " 1 "]:
        world.run("a", "put", "n", value)
        assert json.loads(world.run("a", "get", "n").stdout) == json.loads(value)
    world.run("a", "put", "c", 1, LC_ALL="C", PYTHONUTF8="0")
    assert world.run("a", "scan", "--json", LC_ALL="C").stdout.count("😀") > 0


@large_only
@pytest.mark.parametrize(
    ("words", "stdin"),
    [
        *[(["put", "k", value], "") for value in ["", "NaN", "Infinity", "1 2", "{'a': 1}", "hello", "[1,]", "01"]],
        *[(["put", "k", "1", "--if-version", version], "") for version in ["-1", "x", "1.5", "9" * 30]],
        (["put", "k", "1", "--if-version", "1", "--if-absent"], ""),
        (["put", "", "1"], ""),
        (["put", "k", "[" * 5000 + "]" * 5000], ""),
        *[(["txn"], text) for text in ["", "[]", '{"puts": {"k": 1}}', '{"delete": "k"}', '{"add": {"k": "1"}}']],
        *[(["txn"], text) for text in ['{"add": {"k": true}}', '{"expect": {"k": true}}', '{"put": {"k": 1}} {}']],
        *[(["txn"], text) for text in ['{"put": {"k": 1}, "delete": ["k"]}', '{"put": {"\\ud800": 1}}']],
        (["txn"], '{"put": {"a": 1}, "put": {"b": 1}}'),
        *[
            (["import", "-"], '{"key": "k", "value": 1}\n' + line)
            for line in ['{"key": "x"}', '{"key": 1, "value": 1}']
        ],
        (["import", "no-such-file"], ""),
        (["import", "."], ""),
        *[(["lock", "n", "--ttl", ttl, "--", "true"], "") for ttl in ["2.9", "nan", "inf", "-3"]],
        (["lock", "n"], ""),
        (["lock", "n", "-n", "-w", "1", "--", "true"], ""),
        (["job", "submit", "j", "--args", "{"], ""),
        (["job", "submit", ""], ""),
        (["rewind", "--to", "99", "--yes"], ""),
        (["rewind", "--to", "-1", "--yes"], ""),
        (["rewind", "--to", "0"], ""),
        (["--timeout", "nan", "sync"], ""),
        (["join", "http://bucket/x"], ""),
        (["frobnicate"], ""),
    ],
    ids=lambda value: str(value)[:40],
)
def test_bad_input_exits_2_and_writes_nothing(world, words, stdin):
    error = json.loads(world.run("a", "--json", *words, stdin=stdin, code=2).stderr.splitlines()[-1])
    assert (error["error"], error["exit_code"], world.one("a", "sync")["commit"]) == ("InvalidInput", 2, 0)


@large_only
def test_transactions_reads_and_history(any_world):
    world = any_world
    txn = {"expect": {"p": 0}, "put": {"p": None, "s": "x"}, "delete": ["d"], "add": {"n": 2**63, "f": 0.5}}
    assert world.one("a", "txn", stdin=json.dumps(txn))["commit"] == 1
    world.run("a", "txn", stdin=json.dumps(txn), code=4)
    world.run("a", "put", "p", 1, "--if-absent", code=4)
    world.run("a", "txn", stdin='{"expect": {"p": 0}}', code=4)
    world.run("a", "txn", stdin='{"add": {"s": 1}, "put": {"never": 1}}', code=(2, 4))
    world.run("a", "txn", stdin='\ufeff{"add": {"n": 9223372036854775809, "f": -1}}\r\n')
    assert [r["value"] for r in world.lines("a", "scan")] == [-0.5, 2**64 + 1, None, "x"]
    assert world.one("a", "del", "p") == {"commit": 3, "lineage": world.one("a", "status")["lineage"]}
    for words, code in [(["get", "s"], 0), (["get", "p"], 3), (["scan"], 0), (["scan", "z"], 0)]:
        assert "commit 3" in world.run("a", *words, code=code).stderr.lower()
    assert json.loads(world.run("a", "scan", "z", "--json").stderr)["commit"] == 3
    (world.folder / "a/deep/er").mkdir(parents=True)
    assert world.one("a/deep/er", "get", "s", "--offline")["value"] == "x"
    assert (world.folder / "a/.bucketlog/.gitignore").read_text().strip() == "*"
    secret = world.environ["AWS_SECRET_ACCESS_KEY"].encode()
    assert not any(secret in file.read_bytes() for file in (world.folder / "a").rglob("*") if file.is_file())
    assert [commit["commit"] for commit in world.lines("a", "log")] == [3, 2, 1]
    watch, follow = world.start_command("a", "watch", "p", "--from", 3, "--json"), world.start_command("a", "follow")
    assert json.loads(watch.stdout.readline())["event"] == "delete"
    world.run("b", "join", world.url)
    world.run("b", "put", "p2", 1)
    assert json.loads(watch.stdout.readline())["key"] == "p2"
    follow.stderr.readline()
    for process, code in [(watch, 130), (follow, 0)]:
        send(process, signal.SIGINT)
        assert process.wait(30) == code
    for words in (["snapshot"], ["gc"], ["verify"], ["verify", "--bucket"], ["doctor"], ["top"]):
        world.one("a", *words)


@large_only
def test_locks(any_world):
    world = any_world
    world.run("b", "join", world.url)
    world.run("a", "lock", "n", "--", "sh", "-c", "exit 42", code=42)
    assert world.run("a", "lock", "../é ?#%", "--", "echo", "--json", "--", "-n").stdout == "--json -- -n\n"
    world.run("a", "lock", "n", "--", "no-such-program", code=(1, 2, 127))
    world.run("a", "lock", "n", "-n", "--", "sh", "-c", "kill -9 $$", code=137)
    assert world.run("a", "lock", "n", "-n", "--", "cat", stdin="in").stdout == "in"
    # This child leaves its process group, and hands its fence to a process that no holder can stop.
    escaped = 'echo $BUCKETLOG_GENERATION; echo "$BUCKETLOG_FENCES"; echo $$; exec sleep 100'
    child = ["setsid", "-fw", "timeout", 100, "sh", "-c", escaped]
    holder = world.start_command("a", "lock", "n", "--ttl", 3, "--", *child)
    generation, fences, pid = (
        int(holder.stdout.readline()),
        holder.stdout.readline().strip(),
        int(holder.stdout.readline()),
    )
    world.run("b", "put", "alive", 1, BUCKETLOG_FENCES=fences)
    assert [(lease["name"], lease["generation"]) for lease in world.lines("b", "leases")] == [("n", generation)]
    world.run("b", "lock", "n", "-n", "--", "true", code=5)
    world.run("b", "lock", "n", "-w", 4, "--", "true", code=5)
    send(holder, signal.SIGSTOP)
    assert int(world.run("b", "lock", "n", "--", "printenv", "BUCKETLOG_GENERATION").stdout) > generation
    world.run("b", "put", "zombie", 1, BUCKETLOG_FENCES=fences, code=6)
    send(holder, signal.SIGCONT)
    assert holder.wait(30) == 6
    with pytest.raises(ProcessLookupError):
        os.kill(pid, 0)
    world.run("b", "get", "zombie", code=3)


@large_only
def test_job_states(any_world):
    world = any_world
    hang = ["sh", "-c", "touch started; sleep 100"]
    stale = ["sh", "-c", 'echo \'{"expect": {"k": 99}, "put": {"k": 1}}\' > $BUCKETLOG_RESULT']
    unsaved = ["sh", "-c", 'echo \'{"put": {"k": 1}}\' > $BUCKETLOG_RESULT; exit 1']
    noisy = [sys.executable, "-c", "import os; os.write(1, bytes(range(128)) * 9999)"]
    commands = {"hang": hang, "stale": stale, "unsaved": unsaved, "noisy": noisy, "missing": ["no-such-program"]}
    config = "".join(f"[jobs.{name}]\r\ncommand = {json.dumps(c)}\r\nattempts = 1\r\n" for name, c in commands.items())
    (world.folder / "a/bucketlog.toml").write_text("\ufeff" + config)

    def state(id):
        return world.one("a", "job", "show", id)["state"]

    for _ in range(2):
        world.run("a", "job", "submit", "hang", "--id", "hang", "--args", "-1")
    world.run("a", "job", "submit", "hang", "--id", "hang", "--args", "2", code=4)
    assert [job["state"] for job in world.lines("a", "job", "list")] == ["pending"]
    runner = world.start_command("a", "work", "--ttl", 3)
    until((world.folder / "a/started").exists)
    assert state("hang") == "running"
    send(runner, signal.SIGKILL)
    for name in list(commands)[1:]:
        world.run("a", "job", "submit", name, "--id", name)
    assert "no-such-program" in world.run("a", "work", "--until-idle", code=1).stdout
    assert [state(name) for name in commands] == ["lost", "failed", "failed", "done", "pending"]
    world.run("a", "get", "k", code=3)
    world.run("a", "job", "retry", "hang")
    assert state("hang") == "pending"
    world.run("a", "job", "cancel", "hang")
    assert state("hang") == "cancelled"
    world.run("a", "job", "retry", "noisy", code=4)
    for verb in ("show", "retry", "cancel"):
        world.run("a", "job", verb, "nothing", code=3)


@large_only
def test_each_scheduled_slot_runs_once(world):
    runners = []
    for name in "abc":
        world.run(name, "join", world.url)
        command = json.dumps(["sh", "-c", "echo $BUCKETLOG_JOB_ID >> ../slots"])
        config = f'[jobs.tick]\ncommand = {command}\nschedule = "* * * * * *"\nmissed = "all"\n'
        (world.folder / name / "bucketlog.toml").write_text(config)
        runners.append(world.start_command(name, "work"))
    world.run("a", "apply")
    slots = world.folder / "slots"
    until(lambda: slots.exists() and len(slots.read_text().split()) >= 6)
    for runner in runners:
        send(runner, signal.SIGTERM)
        runner.wait(30)
    done = [job["id"] for job in world.lines("a", "job", "list", "--state", "done")]
    assert sorted(slots.read_text().split()) == sorted(done)


@large_only
def test_stated_limits_are_reachable(world):
    deep = json.loads("[" * 200 + "]" * 200)
    with bucketlog.open(world.folder / "a") as db:
        records = {"big": "x" * (4 * 2**20 - 2), "deep": deep, "long": 10**4299}
        db.commit(put=records, message="m" * 4096)
        for value in ["x" * (4 * 2**20 - 1), [deep]]:
            with pytest.raises(bucketlog.InvalidInput):
                db.put("k", value)
        with db.lease("é" * 512, ttl=300):
            db.jobs.submit("n" * 200, id="i" * 512, args="a" * 99_998, priority=10**6)
        assert db.work({"n" * 200: lambda job: None}, until_idle=True).done == 1
    world.run("b", "join", world.url)
    world.run("b", "import", "-", stdin=world.run("b", "export").stdout)
    assert {record["key"]: record["value"] for record in world.lines("a", "scan")} == records


@large_only
def test_racing_transactions_keep_a_rule_over_a_range(world):
    def book(number):
        bucketlog.join(world.url, world.folder / str(number))
        with bucketlog.open(world.folder / str(number)) as db:
            for day in range(10):
                db.transact(lambda tx, p=f"{day}/": len(list(tx.scan(p))) < 2 and tx.put(f"{p}{number}", 1))

    threads = [threading.Thread(target=book, args=[number]) for number in range(6)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert [record["key"][0] for record in world.lines("a", "scan")] == sorted("0123456789" * 2)
