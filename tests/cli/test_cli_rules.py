"""The store's rules, as real processes meet them."""

import asyncio
import json
import os
import sys

import pytest
from cli.renewers import HUNG_AFTER_ITS_COMMANDS
from support.rpc_client import request
from support.shell import PATIENCE_S

from bucketlog import JobDefinition, aio
from bucketlog.api.database import checkout_of
from bucketlog.protocol.frames import Verdict


async def first_refusal_by_a_freeze(folder):
    async with aio.open(folder, follow=False) as db:
        while not any(Verdict.FROZEN in frame.verdicts() for frame in (await checkout_of(db).head()).frames):
            await asyncio.sleep(0.1)


def test_a_freeze_through_the_command_and_serve(cli):
    cli("put", "a/1", "1")
    cli("freeze", "a/", "-m", "incident 42")
    error = cli.error("put", "a/2", "1", code=15)
    assert (error["error"], error["key"], error["rule"]) == ("Frozen", "a/2", "freeze")
    for looking in ["status"], ["top", "--once"]:
        assert "froze the prefix 'a/': incident 42" in cli(*looking).out
    cli("del", "a/", "--prefix", code=15)
    cli("del", "a/1", "--force")
    assert "`bucketlog unfreeze a/`" in cli("unfreeze", code=3).err
    calls = request("put", key="a/2", value=1) + request("unfreeze", prefix="a/") + request("put", key="a/2", value=1)
    replies = map(json.loads, cli("serve", "--stdio", stdin=calls).stdout.splitlines())
    assert [reply.get("error", {}).get("code") for reply in replies] == [15, None, None]


def test_commands_that_run_side_by_side_are_each_held_to_their_own_writes(cli, teammate):
    script = (
        "touch $BUCKETLOG_JOB_NAME; until [ -e a -a -e b ]; do sleep 0.05; done; "
        f"for prefix in a b; do {sys.executable} -m bucketlog put $prefix/$BUCKETLOG_JOB_NAME 1; done; "
        "touch $BUCKETLOG_JOB_NAME.end; until [ -e a.end -a -e b.end ]; do sleep 0.05; done"
    )
    tables = (f'[jobs.{name}]\ncommand = ["sh", "-c", "{script}"]\nwrites = ["{name}/"]\n' for name in "ab")
    (cli.folder / "bucketlog.toml").write_text("".join(tables))
    cli("apply")
    teammate.commit(submit=[{"name": "a"}, {"name": "b"}])
    assert cli("work", "--concurrency", "2", "--until-idle").err.count("is outside the `writes`") == 2
    assert [record.key for record in teammate.scan()] == ["a/a", "b/b"]


@pytest.mark.skipif(sys.platform != "linux", reason="a runner has a renewer only on Linux")
def test_the_results_of_a_blocked_runner_are_held_to_the_rules_too(cli, teammate):
    teammate.apply({"small": JobDefinition(command=["true"], writes=["free", "frozen"])})
    teammate.freeze("frozen")
    jobs = [{"name": "small", "id": key, "args": {"put": {key: 1}}} for key in ("free", "frozen", "outside")]
    teammate.commit(submit=[*jobs, {"name": "hog"}])
    (cli.folder / "runner.py").write_text(HUNG_AFTER_ITS_COMMANDS)
    os.mkfifo(cli.folder / "gate")
    cli.start("runner.py", "CDLL", command=[sys.executable])
    assert [teammate.jobs.wait(id, PATIENCE_S).state for id in ("free", "outside")] == ["done", "failed"]
    asyncio.run(asyncio.wait_for(first_refusal_by_a_freeze(cli.folder), PATIENCE_S))
    teammate.unfreeze("frozen")
    assert len(teammate.jobs.wait("frozen", PATIENCE_S).attempts) == 1
    assert [record.key for record in teammate.scan()] == ["free", "frozen"]
