"""Files through the command, `serve` and a job's result."""

import json
import os
import sys

from cli.renewers import HUNG_AFTER_ITS_COMMANDS
from cli.runners import define, outcomes, script
from support.rpc_client import request
from support.shell import PATIENCE_S, until

DATA = bytes(range(128)) * 72_000  # two pieces


def test_a_file_comes_back_from_a_path_or_a_pipe(cli):
    first = cli.json("file", "put", "f", "-", stdin=DATA)["commit"]
    (cli.folder / "new").write_text("new")
    cli("file", "put", "f", "new", "--if-absent", code=4)
    cli("file", "put", "f", "new")
    assert cli("file", "get", "f", "--at", str(first)).stdout == DATA
    assert cli.json("file", "get", "f", "-o", "out")["value"]["$file"]["size"] == 3
    cli("file", "get", "absent", "-o", "out", code=3)
    cli("file", "get", "f", "-o", "no/folder", code=1)
    cli("file", "put", "f", "absent", code=2)
    cli("--json", "file", "get", "f", code=2)
    assert (cli.folder / "out").read_text() == "new"


def test_serve_takes_and_writes_paths(cli):
    (cli.folder / "in").write_bytes(DATA)
    calls = [
        request("put_file", key="f", file="in"),
        request("commit", files={"g": "in"}),
        request("get_file", key="g", to="out"),
        request("put_file", key="f", file=0),
        request("get_file", key="g", to=1),
    ]
    replies = [json.loads(line) for line in cli("serve", "--stdio", stdin=b"".join(calls)).stdout.splitlines()]
    assert sorted("error" in reply for reply in replies) == [False] * 3 + [True] * 2
    assert (cli.folder / "out").read_bytes() == DATA


def test_a_job_saves_only_files_from_its_own_folder(cli, teammate, tmp_path):
    (tmp_path / "keys").write_text("the runner's")
    leave = """echo '{"files": {"%s": "made"}}' > "$BUCKETLOG_RESULT" """
    define(
        cli,
        build=script("echo built > made; " + leave % "built", fresh_folder=True),
        link=script(f"ln -s {tmp_path}/keys made; " + leave % "linked", fresh_folder=True),
    )
    teammate.commit(submit=[{"name": name, "id": name} for name in ("build", "link")])
    cli.start("work", "--until-idle").wait(PATIENCE_S)
    assert cli("file", "get", "built").out == "built\n"
    assert "job's own folder" in teammate.jobs.show("link").attempts[0].error
    assert not teammate.get("linked")


def test_the_files_of_a_command_whose_runner_hangs_are_saved(cli, teammate):
    os.mkfifo(cli.folder / "gate")
    (cli.folder / "made").write_text("built")
    results = {"sound": {"files": {"f": "made"}}, "failing": {"fail": "no"}, "refused": {"files": {"g": "absent"}}}
    teammate.commit(submit=[{"name": "hog"}, *({"name": "small", "id": id, "args": it} for id, it in results.items())])
    cli.start(command=[sys.executable, "-c", HUNG_AFTER_ITS_COMMANDS, "PyDLL"])
    until((cli.folder / "hogging").exists)
    assert [outcomes(teammate.jobs.wait(id, PATIENCE_S)) for id in results] == [["done"], ["failed"], ["failed"]]
    assert cli("file", "get", "f").out == "built"


def test_a_failed_command_before_the_pipe_replaces_no_file(cli):
    cli("file", "put", "f", "-", stdin=b"built")
    cli("file", "put", "f", "-", stdin=b"", code=2)
    assert cli("file", "get", "f").out == "built"
