"""Logs, results of failed attempts, filters, runners and queues, with real processes."""

import re
import urllib.request

import pytest
from cli.runners import define, keys_that_hold, script, work_until_idle
from support.shell import PATIENCE_S, next_event, until

from bucketlog import Corrupt, InvalidInput, Unavailable
from bucketlog.jobs.output.transcript import CHUNK_BYTES, FIRST_BYTES

SECRET = "hunter2-hunter2"


def logs_of(db, id):
    return "".join(part.text for part in db.jobs.logs(id))


def test_logs_are_followed_from_another_checkout_and_mask_a_secret_that_two_uploads_share(
    cli, teammate, store, url, monkeypatch
):
    monkeypatch.setenv("DEPLOY_TOKEN", SECRET)
    monkeypatch.setenv("PIN", "4242")
    printing = r"printf 'é\n%s' hunter2-h; until [ -e go ]; do sleep 0.1; done; printf 'unter2 %s\n' $PIN; seq 2000"
    define(cli, task=script(printing, share_output=True, secrets=["PIN"]))
    teammate.jobs.submit("task", "one")
    cli.start("work", "--until-idle")
    following, parts = cli.start("job", "logs", "one", "-f"), teammate.jobs.logs("one", follow=True)
    assert (next(parts).text, teammate.jobs.show("one").state) == ("é\n", "running")
    (cli.folder / "go").touch()
    rest = "*** ***\n" + "".join(f"{n}\n" for n in range(1, 2001))
    assert "".join(part.text for part in parts) == rest
    assert following.communicate(timeout=PATIENCE_S)[0].decode() == logs_of(teammate, "one") == "é\n" + rest
    assert keys_that_hold(store, url, "hunter2") == []
    cli("job", "logs", "nobody", code=3)
    with pytest.raises(InvalidInput):
        logs_of(teammate, "nobody")


def test_a_huge_log_keeps_its_start_and_its_end_and_a_lost_chunk_is_an_error(cli, teammate, store, url):
    define(cli, task=script("seq 4000000", share_output=True))
    teammate.jobs.submit("task", "one")
    work_until_idle(cli)
    whole = "".join(f"{n}\n" for n in range(1, 4_000_001))
    note = f"\n[{len(whole) - FIRST_BYTES - CHUNK_BYTES:,} bytes are left out here]\n"
    is_as_expected = logs_of(teammate, "one") == whole[:FIRST_BYTES] + note + whole[-CHUNK_BYTES:]
    assert is_as_expected
    [key] = [key for key in store.list(url + "/output/") if key.endswith("/000003")]
    store.delete(key)
    with pytest.raises((Unavailable, Corrupt)):
        logs_of(teammate, "one")


def test_a_killed_runners_log_says_that_it_may_be_cut_short(cli, teammate):
    define(cli, task=script("echo try $BUCKETLOG_JOB_ATTEMPT; [ -e go ] || sleep 600", share_output=True))
    teammate.jobs.submit("task", "one")
    runner = cli.start("work", "--ttl", "3")
    until(lambda: logs_of(teammate, "one"))
    runner.kill()
    (cli.folder / "go").touch()
    work_until_idle(cli)
    assert logs_of(teammate, "one") == "try 1\n\n[any further output did not reach the bucket]\ntry 2\n"


def test_a_command_that_fails_saves_its_result_only_if_that_says_so(cli, teammate):
    define(cli, task=script('echo "$BUCKETLOG_JOB_ARGS" > "$BUCKETLOG_RESULT"; exit 3'))
    teammate.jobs.submit("task", "said", {"put": {"said": 1}, "fail": "2 tests failed"})
    teammate.jobs.submit("task", "unsaid", {"put": {"unsaid": 1}})
    teammate.jobs.submit("task", "malformed", {"put": {"malformed": 1}, "fail": True})
    work_until_idle(cli)
    assert [record.key for record in teammate.scan()] == ["said"]
    errors = {job.id: job.attempts[0].error for job in teammate.jobs.list("failed")}
    assert (errors["said"], errors["unsaid"]) == ("2 tests failed", "It exited with status 3.")
    assert "`fail` must be text" in errors["malformed"]


def test_retry_and_cancel_take_an_id_or_filters(cli, teammate):
    teammate.commit(submit=[{"name": id[0], "id": id} for id in ("a1", "a2", "b1")])
    for words in [], ["a1", "--name", "a"], ["a1", "--dry-run"]:
        cli("job", "cancel", *words, code=2)
    assert len(cli.json_lines("job", "cancel", "--since", "1h", "--dry-run")) == 3
    assert cli.json_lines("job", "cancel", "--since", "2999-01-01") == []
    assert {job["id"] for job in cli.json_lines("job", "cancel", "--name", "a")} == {"a1", "a2"}
    assert [job.id for job in teammate.jobs.list("pending")] == ["b1"]
    assert "Changed 2 jobs" in cli("job", "retry", "--state", "cancelled").err
    assert "pruned" in cli.error("job", "submit", "a", "--after", "nobody", code=4)["message"]


def test_a_job_waits_for_any_end_and_recent_failures_are_retried(cli, teammate):
    define(cli, broken=script("exit 1"), tidy=script("true"))
    cli("job", "submit", "broken", "--id", "a")
    cli("job", "submit", "tidy", "--id", "b", "--after", "a", "--when", "ended")
    work_until_idle(cli)
    assert [job["id"] for job in cli.json_lines("job", "retry", "--since", "1h")] == ["a"]
    assert teammate.jobs.wait("b").state == "done"


def test_a_runner_is_listed_paused_measured_and_drained(cli, teammate):
    define(cli, broken=script("exit 1"))
    runner = cli.start("work", "--json", "--metrics", "0")
    address = next_event(runner, "serving metrics")["url"]
    teammate.jobs.wait(teammate.jobs.submit("broken").id)
    cli("queue", "pause", "default")
    teammate.jobs.submit("broken", "waits")
    assert "The queue 'default' is paused." in cli("job", "list").out
    assert re.search(r"default +paused +1 +0 +0 +1 +1 ", cli("queue", "list").out)

    def metric(name):
        with urllib.request.urlopen(address) as reply:
            found = re.search(rf'^bucketlog_queue_{name}{{queue="default"}} (.*)', reply.read().decode(), re.MULTILINE)
        return float(found[1]) if found else 0

    until(lambda: metric("oldest_wait_seconds") > 0)
    assert (metric("failed_jobs"), metric("ready_jobs"), metric("paused")) == (1, 1, 1)
    [listed] = cli.json_lines("runners")
    assert (listed["queues"], listed["definitions"]) == (["default"], ["broken"])
    assert listed["name"] in cli("runners").out
    cli("queue", "resume", "default")
    assert teammate.jobs.wait("waits").state == "failed"
    cli("runner", "drain", "nobody", code=3)
    cli("runner", "drain", listed["name"])
    assert runner.wait(PATIENCE_S) == 0


def test_a_prefix_of_ids_selects_one_run_of_a_pipeline(cli, teammate):
    ids = ["run-1/build", "run-1/test", "run-1/é", "run-10/build", "run-2/build"]
    teammate.commit(submit=[{"name": "step", "id": id} for id in ids])

    def selected(command, *options):
        return sorted(job["id"] for job in cli.json_lines("job", command, "--id-prefix", "run-1/", *options))

    assert selected("list") == selected("cancel", "--dry-run") == selected("cancel") == ids[:3]
    assert selected("list", "-n", "1") == ids[2:3]
    assert [job["id"] for job in cli.json_lines("job", "list", "--state", "pending")] == ids[3:]
    assert (selected("retry"), selected("retry", "--state", "cancelled")) == ([], ids[:3])
    assert "empty" in cli.error("job", "cancel", "--id-prefix", "", code=2)["message"]
    cli("job", "cancel", "run-2/build", "--id-prefix", "run", code=2)
    assert [job.id for job in teammate.jobs.cancel_many(id_prefix="run-2")] == ids[4:]
    assert [job.id for job in teammate.jobs.list("pending", id_prefix="run-1")] == ids[:4]
