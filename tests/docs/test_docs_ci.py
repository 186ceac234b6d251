"""Runs the manual's CI system on MinIO, with only runners that start on an empty disk."""

import json
import os
import subprocess
import sys
import uuid
from contextlib import ExitStack
from pathlib import Path

from support.manual import blocks_of
from support.waiting import until

import bucketlog

# The reader's own scripts. Every shard of "old" hangs, and so does the first sound try at shard 1. Shard 2 fails.
SCRIPTS = {
    "build.sh": 'echo "$1" > dist.tgz',
    "test.sh": """
        revision=$(cat dist.tgz)
        if [ "$revision" = old ] || { [ "$1" = 1 ] && mkdir "$SEEN/once"; }; then
            touch "$SEEN/$revision hangs on $BUCKETLOG_AUTHOR"; exec sleep 600
        fi
        echo "shard $1 of $revision"; [ "$1" != 2 ]
    """,
    "post-to-chat.sh": 'echo "$BUCKETLOG_JOB_ARGS" >> "$SEEN/chat"',
}


def test_the_recipe_for_a_whole_ci_system(minio, tmp_path, monkeypatch):
    url, seen, runners = minio.url(uuid.uuid4().hex), tmp_path / "seen", {}
    config, code, runner, push = (text for _, text in blocks_of("docs/pipelines.md")[:4])
    runner = f"{runner.replace('s3://my-bucket/team/log', url).rstrip()} --ttl 10"  # a takeover need not take 30 s
    seen.mkdir()
    monkeypatch.setenv("SEEN", str(seen))
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}")

    def clone(name):
        (folder := tmp_path / name).mkdir()
        (folder / "bucketlog.toml").write_text(config)
        (folder / "ci.py").write_text(code)
        for script, text in SCRIPTS.items():
            (folder / script).write_text(f"#!/bin/sh\n{'exit 1' if name == 'broken' else text}\n")
            (folder / script).chmod(0o755)
        return folder

    def start(name):
        environ = os.environ | {"BUCKETLOG_AUTHOR": name, "XDG_CACHE_HOME": str(tmp_path / f"cache of {name}")}
        runners[name] = cleanup.enter_context(subprocess.Popen(["sh", "-ec", runner], cwd=clone(name), env=environ))
        cleanup.callback(runners[name].kill)

    def run(script):
        return subprocess.run(["sh", "-ec", script], cwd=hook, stdout=subprocess.PIPE, text=True, timeout=200)

    def hanging(revision):
        until(lambda: any(seen.glob(f"{revision} hangs on *")), 200)
        return next(seen.glob(f"{revision} hangs on *")).name.split()[-1]

    bucketlog.init(url, tmp_path / "founder")
    bucketlog.join(url, hook := clone("hook"), on_demand=True)
    with ExitStack() as cleanup, bucketlog.open(hook, max_staleness=0, follow=False) as db:
        assert run(f"bucketlog apply; {push.replace('4f2a', 'old')}").returncode == 0
        assert " due " in run("bucketlog trigger list").stdout
        start("first")
        hanging("old")
        start("broken")
        until(lambda: db.jobs.list(runner="broken", state="pending"), 200)

        assert run(push).returncode == 0
        start("second")
        runners[killed := hanging("4f2a")].kill()
        start("third")
        assert run("bucketlog job wait --id-prefix pushes/pr-7/4f2a/").returncode == 1
        assert run("bucketlog job wait --id-prefix notify-").returncode == 0

        jobs = {job.id.removeprefix("pushes/pr-7/"): job for job in db.jobs.list(id_prefix="pushes/")}
        assert {id: job.state for id, job in jobs.items()} == {
            **{f"{revision}/build": "done" for revision in ("old", "4f2a")},
            **{f"old/{shard}": "cancelled" for shard in "1234"},
            **{f"4f2a/{shard}": "failed" if shard == "2" else "done" for shard in "1234"},
        }
        assert [it.runner.partition("/")[0] for it in jobs["4f2a/1"].attempts if it.outcome == "lost"] == [killed]
        assert "shard 3 of 4f2a" in run("bucketlog job logs pushes/pr-7/4f2a/3").stdout
        [message] = map(json.loads, (seen / "chat").read_text().splitlines())
        assert (message["id"], message["state"]) == ("pushes/pr-7/4f2a/2", "failed")
        assert [len(db.jobs.list(name=name)) for name in ("plan", "notify")] == [2, 1]
