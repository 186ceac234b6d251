"""Leases, jobs, and the commands that keep running."""

import json
import os
import re
import signal
import sys
import urllib.request

from support.shell import COMMAND, PATIENCE_S, next_event, until

import bucketlog
from bucketlog_lab.store import SECRET_KEY, Fault

JOBS = r"""
[jobs.echo]
command = ["sh", "-c", 'echo "{\"put\": {\"$BUCKETLOG_JOB_ID\": $BUCKETLOG_JOB_ARGS}}" > "$BUCKETLOG_RESULT"']
[jobs.broken]
command = ["sh", "-c", 'printf "\033[2Jit broke\n"; exit 3']
[jobs.gate]
command = ["sh", "-c", 'until [ -e open ]; do sleep 0.05; done']
"""

# The command, with a follower that goes idle after a second and then never polls by itself.
DROWSY = """
import bucketlog.cli, bucketlog.environment, bucketlog.tuning
bucketlog.environment.Tuning = lambda: bucketlog.tuning.Tuning(idle_after_s=1.0, idle_poll_s=1e6)
bucketlog.cli.main()
"""


def scrape(url):
    with urllib.request.urlopen(url) as reply:
        lines = reply.read().decode().splitlines()
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line[0] != "#")}


def test_lock(cli, teammate):
    cli("lock", "deploy", "--", "sh", "-c", "exit 42", code=42)
    [held] = map(json.loads, cli("lock", "de\x1bploy", "--", *COMMAND, "leases", "--json").out.splitlines())
    assert (held["name"], held["state"]) == ("de\x1bploy", "held")
    with teammate.lease("de\x1bploy"):
        assert cli.error("lock", "de\x1bploy", "-n", "--", "touch", "ran", code=5)["error"] == "LeaseHeld"
        assert "\x1b" not in cli("lock", "de\x1bploy", "-w", "0.2", "-E", "75", "--", "touch", "ran", code=75).err
        assert r"de\x1bploy" in cli("leases").out
    assert not (cli.folder / "ran").exists()
    assert cli("leases").out == ""


def test_jobs(cli, teammate):
    (cli.folder / "bucketlog.toml").write_text(JOBS)
    assert cli("job", "submit", "echo", "--id", "one", "--args", "[1]").out == "one\n"
    assert not cli.json("job", "submit", "echo", "--id", "one", "--args", "[1]")["created"]
    broken = cli("job", "submit", "broken").out.strip()
    cli("job", "submit", "echo", "--id", "later", "--delay", "1h")
    assert cli.json("job", "cancel", "later")["state"] == "cancelled"
    assert cli("work", "--until-idle").out == "Jobs: 1 done, 1 failed.\n"
    assert teammate.get("one").value == [1]
    assert [job["state"] for job in cli.json_lines("job", "list")] == ["done", "failed", "cancelled"]
    assert len(cli.json("job", "wait", "one")["attempts"]) == 1
    assert r"| \x1b[2Jit broke" in cli("job", "wait", broken, code=1).out
    assert cli.json("job", "retry", broken)["state"] == "pending"
    cli("job", "retry", "one", code=4)
    for verb in "show", "retry", "cancel", "wait":
        assert cli.error("job", verb, "unknown", code=3)["error"] == "Absent"


def test_a_misspelt_job_name_is_pointed_out(cli):
    (cli.folder / "bucketlog.toml").write_text(JOBS)
    for name, is_known in ("echo", True), ("ecko", False):
        terminal = cli.on_terminal("job", "submit", name)
        assert (terminal.finish(), b"does not define" not in terminal.seen) == (0, is_known)


def test_work_serves_metrics_and_drains_at_the_first_signal(cli, teammate):
    (cli.folder / "bucketlog.toml").write_text(JOBS)
    teammate.jobs.submit("gate", "first")
    teammate.jobs.submit("gate", "second")
    runner = cli.start("work", "--json", "--metrics", "0")
    url = next_event(runner, "serving metrics")["url"]
    assert url.startswith("http://127.0.0.1:")
    assert next_event(runner, "job started")["id"] == "first"
    metrics = scrape(url)
    assert metrics['bucketlog_job_events_total{event="started"}'] == 1
    assert (metrics['bucketlog_jobs{state="running"}'], metrics['bucketlog_jobs{state="pending"}']) == (1, 1)
    assert "another address" in cli("follow", "--metrics", url.split("/")[2], code=2).err
    runner.terminate()
    next_event(runner, "draining")
    (cli.folder / "open").touch()
    assert (json.loads(runner.communicate()[0])["done"], runner.returncode) == (1, 0)
    assert teammate.jobs.show("second").state == "pending"


def test_another_process_reading_wakes_an_idle_follower(cli, teammate):
    follower = cli.start("follow", "--json", "--metrics", "0", command=[sys.executable, "-c", DROWSY])
    url = next_event(follower, "serving metrics")["url"]
    until(lambda: scrape(url)["bucketlog_awake"] == 0)
    teammate.put("a", 1)
    cli("scan", "--offline")
    until(lambda: scrape(url)["bucketlog_commit"] == 1)
    assert cli("get", "a", "--offline").out == "1\n"
    follower.terminate()
    assert follower.wait(PATIENCE_S) == 0


def test_follow_logs_an_outage_once_and_never_a_secret(cli, store, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", token := "a-session-token-to-keep-secret")
    with open(log := cli.folder / "log", "wb") as file:
        follower = cli.start("follow", "--verbose", stderr=file)
    shown = cli("put", "a", "1", "-v").err + cli("doctor", "-v").out + cli("status", "--json").out
    store.set_faults([Fault("expired_token")])
    shown += cli("doctor", "-v", "--timeout", "1", code=1).out
    until(lambda: "bucket unreachable" in log.read_text())
    store.clear_faults()
    until(lambda: "bucket reachable again" in log.read_text())
    follower.send_signal(signal.SIGINT)
    assert follower.wait(PATIENCE_S) == 0
    wrong = {"AWS_SECRET_ACCESS_KEY": "a-wrong-secret"}
    shown += cli("get", "a", "-v", "--timeout", "1", env=wrong, code=7).err
    assert log.read_text().count('level=warning event="bucket unreachable"') == 1
    files = [path.read_bytes() for path in cli.folder.rglob("*") if path.is_file()]
    for secret in SECRET_KEY, token, "a-wrong-secret":
        assert not any(secret.encode() in data for data in [shown.encode(), *files])


def test_watch_streams_and_says_how_to_resume(cli, teammate):
    watcher = cli.start("watch", "builds/")
    assert b"after commit 0" in watcher.stderr.readline()
    teammate.put("other", 0)
    teammate.put("builds/1", {"ok": True})
    assert watcher.stdout.readline() == b'2\tput\tbuilds/1\t{"ok":true}\n'
    teammate.put("builds/2", 2)
    watcher.stdout.readline()
    watcher.send_signal(signal.SIGINT)
    assert re.search(rb"--after [23]`", watcher.communicate()[1]) and watcher.returncode == 130


def test_watch_advises_no_command_that_lacks_its_prefix(cli):
    watcher = cli.start("watch", "builds/")
    watcher.stderr.readline()
    watcher.terminate()
    assert b"The same command with `--after 0`" in watcher.communicate()[1]


def test_follow_repairs_a_damaged_log_as_it_starts(cli):
    for value in "first", "damaged", "last":
        cli("put", value, "1")
    log = cli.folder / ".bucketlog/state/log"
    log.write_bytes(log.read_bytes().replace(b"damaged", b"DAMAGED"))
    follower = cli.start("follow")
    said = b""
    while b"event=following" not in said and (line := follower.stderr.readline()):
        said += line
    assert b"repaired" in said and b"commit=3" in said


def test_watch_on_a_quiet_prefix_advises_a_commit_that_history_still_has(cli, teammate):
    watcher = cli.start("watch", "quiet/")
    assert b"after commit 0" in watcher.stderr.readline()
    teammate.put("other", 0)
    teammate.snapshot()
    teammate.gc(keep_history=0)  # which gives watchers some seconds to pass the rounds that it drops
    watcher.send_signal(signal.SIGINT)
    [after] = re.findall(r"--after (\d+)`", watcher.communicate()[1].decode())
    last = teammate.put("quiet/1", 1).commit
    assert cli("watch", "quiet/", "--after", after, "--to", str(last)).out == f"{last}\tput\tquiet/1\t1\n"


def test_watch_ends_when_its_reader_leaves_though_nothing_changes(cli):
    watcher = cli.start("watch")
    watcher.stderr.readline()
    watcher.stdout.close()
    assert (watcher.wait(PATIENCE_S), watcher.stderr.read()) == (141, b"")


def test_lock_says_whom_it_is_waiting_for(cli, teammate):
    with teammate.lease("deploy"):
        terminal = cli.on_terminal("lock", "deploy", "--", "echo", "my turn")
        terminal.expect(f"(pid {os.getpid()}) holds")
    assert terminal.finish() == 0 and b"my turn" in terminal.seen


def test_top_is_live_and_gives_the_terminal_back(cli, teammate):
    terminal = cli.on_terminal("top", "--interval", "0.1")
    terminal.expect("commit 0")
    teammate.put("fresh", 1, message="just now")
    terminal.expect("put fresh: just now")
    teammate.jobs.submit("nightly", "n-1")
    terminal.expect("1 pending")
    with teammate.lease("deploy"):
        terminal.expect("Leases: 1")
    terminal.type("q")
    assert terminal.finish() == 0 and terminal.seen.endswith(b"\x1b[?1049l")


def test_get_loads_nothing_heavy(cli):
    """Imports are most of its time."""
    loaded = cli("get", "a", env={"PYTHONPROFILEIMPORTTIME": "1"}, code=3).err
    assert "zstandard" in loaded
    assert not re.search(r"botocore|sqlite3|prometheus|multiprocessing|uvloop|cronsim|tomllib|bucketlog\.jobs", loaded)


async def test_status_from_python(cli, url):
    async with bucketlog.aio.open(cli.folder, follow=False) as db:
        saved = await db.put("a", 1)
        status = await db.status()
    with bucketlog.open(cli.folder, follow=False) as blocking:
        offline = blocking.status(offline=True)
    assert (status.commit, status.lineage, status.url, status.state) == (1, saved.lineage, url, "current")
    assert status.path == os.fspath(cli.folder) and status.disk_bytes > 0 and not status.bucket.combining
    assert offline.bucket is None and offline.confirmed_age_s >= status.confirmed_age_s


def test_a_hung_lock_shows_its_age_and_can_be_broken(cli, teammate, store):
    hung = cli.start("lock", "deploy", "--ttl", "6", "--", "sleep", "1000")
    until(teammate.leases)
    assert re.search(r"oldest lease +deploy, held for", cli("status").out)
    assert "oldest lease: deploy" in cli("top").out
    store.set_faults([Fault("internal", method="LIST")])
    assert cli.json("leases", "--offline")["state"] == "unchecked"
    store.clear_faults()
    assert "--yes" in cli("leases", "--break", "deploy", code=2).err
    cli("leases", "--break", "other", "--yes", code=3)
    broken = cli.json("leases", "--break", "deploy", "--yes", env={"BUCKETLOG_AUTHOR": "on call"})
    assert (broken["state"], broken["broken_by"], broken["pid"]) == ("broken", "on call", hung.pid)
    assert hung.wait(PATIENCE_S) == 6 and b"it was broken" in hung.stderr.read()
    assert teammate.break_lease("deploy").generation == broken["generation"]
    cli("lock", "deploy", "--", "true")


def test_a_runner_is_unhealthy_in_an_outage_and_exports_its_jobs_age(cli, teammate, store):
    (cli.folder / "bucketlog.toml").write_text(JOBS)
    teammate.jobs.submit("gate", "hung")
    url = next_event(cli.start("work", "--json", "--metrics", "0"), "serving metrics")["url"]
    until(lambda: scrape(url)["bucketlog_oldest_running_job_seconds"] > 1)
    assert (scrape(url)["bucketlog_healthy"], scrape(url)["bucketlog_overdue_schedules"]) == (1, 0)
    store.set_faults([Fault("internal")])
    until(lambda: scrape(url)["bucketlog_healthy"] == 0)
    shown = cli("top", "--timeout", "1", code=7).out
    assert "oldest job: hung" in shown and "unchecked" in shown
    store.clear_faults()
    until(lambda: scrape(url)["bucketlog_healthy"] == 1)


def test_a_broken_lock_inside_a_job_is_not_regained(cli, teammate):
    command = [*COMMAND, "lock", "deploy", "--", "sleep", "1000"]
    (cli.folder / "bucketlog.toml").write_text(f"[jobs.deploy]\ncommand = {json.dumps(command)}")
    teammate.jobs.submit("deploy", "d")
    cli.start("work", "--until-idle")
    until(lambda: teammate.break_lease("deploy"))
    assert teammate.jobs.wait("d", timeout=PATIENCE_S).attempts[-1].exit_status == 6
    assert [lease.state for lease in teammate.leases()] == ["broken"]


def test_a_runner_that_starts_in_an_outage_ends_at_its_first_signal(cli, store):
    (cli.folder / "bucketlog.toml").write_text(JOBS)
    store.set_faults([Fault("outage")])
    next_event(runner := cli.start("work", "--json"), "working")
    runner.terminate()
    assert runner.wait(PATIENCE_S) == 0
