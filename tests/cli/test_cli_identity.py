"""An open process lends its keys only to a command that would get the same."""

import json
import os
import sys
import time

import pytest
from cli.hand_off_hosts import CALLER, run, start_host
from support.scripted_server import ScriptedServer, reply
from support.shell import PATIENCE_S, until

from bucketlog import Unavailable
from bucketlog_lab.store.settings import SECRET_KEY

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="commands are handed off only on Linux")


def test_a_caller_with_a_new_token_has_that_tokens_rights(cli, teammate, store, tmp_path, monkeypatch):
    def grant(request):
        key_id = store.environ(request.headers["authorization"])["AWS_ACCESS_KEY_ID"]
        keys = f'"AccessKeyId": "{key_id}", "SecretAccessKey": "{SECRET_KEY}", "Token": "t"'
        return reply(body=f'{{{keys}, "Expiration": "2099-01-01T00:00:00Z"}}'.encode())

    with ScriptedServer(grant) as agent:
        (token := tmp_path / "token").write_text("writer")
        monkeypatch.delenv("AWS_ACCESS_KEY_ID")
        monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
        monkeypatch.setenv("BUCKETLOG_CACHE", "off")
        monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", agent.endpoint)
        monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(token))
        start_host(cli)
        until(lambda: run(cli, "put", "a", "1")[1])
        token.write_text("read-only")
        assert run(cli, "--timeout", "3", "put", "a", "2")[0][0] in (7, 8)
        assert teammate.get("a").value == 1
        until(lambda: run(cli, "get", "a")[1])  # so a token that is only renewed does not end the shortcut


def test_a_caller_runs_its_own_credential_process(cli, teammate, store, tmp_path, monkeypatch):
    def log_in(name):
        key_id = store.environ(name)["AWS_ACCESS_KEY_ID"]
        (tmp_path / "keys").write_text(json.dumps({"Version": 1, "AccessKeyId": key_id, "SecretAccessKey": SECRET_KEY}))

    (tmp_path / "config").write_text(f"[default]\ncredential_process=cat '{tmp_path}/keys'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    log_in("writer")
    start_host(cli)
    assert run(cli, "put", "a", "1")[0][0] == 0
    log_in("read-only")
    assert run(cli, "--timeout", "3", "put", "a", "2")[0][0] in (7, 8)
    assert teammate.get("a").value == 1


@pytest.fixture
def program(cli, teammate, tmp_path, monkeypatch):
    """The folder of a host's `credential_process`, which counts its `runs`, does `$BEFORE`, and prints its `keys`."""
    (folder := tmp_path / "program").mkdir()
    (folder / "keys").write_text(json.dumps({"Version": 1, "AccessKeyId": "writer", "SecretAccessKey": SECRET_KEY}))
    (folder / "script").write_text(f"cd '{folder}'; echo $$ >> runs; eval \"$BEFORE\"; cat keys")
    (folder / "config").write_text(f"[default]\ncredential_process = sh '{folder}/script'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(folder / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    start_host(cli)
    until(lambda: run(cli, "get", "a")[1])
    (folder / "runs").write_text("")
    return folder


def runs_of(program):
    return (program / "runs").read_text().split()


@pytest.mark.parametrize(
    ("before", "is_taken", "runs"),
    [
        ("cat > /dev/null", True, 1),  # it gets none of the command's input
        ("sed s/writer/another/ keys; exit", False, 1),
        ("if mkdir failed; then cat keys; exit 1; fi", False, 2),
        ("if mkdir failed; then echo nonsense; fi", False, 2),
        ("""if mkdir failed; then sed 's/}/, "Expiration": "soon"}/' keys; exit; fi""", False, 2),
    ],
)
def test_a_host_serves_only_a_caller_whose_program_gave_the_same_keys(cli, teammate, program, before, is_taken, runs):
    assert run(cli, "-q", "put", "a", "-", stdin=b"7", env={"BEFORE": before}) == ((0, b"", b""), is_taken)
    assert teammate.get("a").value == 7 and len(runs_of(program)) == runs


def test_a_caller_with_the_hosts_key_id_needs_its_secret_too(cli, program):
    wrong = {"BEFORE": f"sed 's|{SECRET_KEY}|wrong|' keys; exit"}
    assert run(cli, "--timeout", "2", "get", "a", env=wrong)[0][0] == Unavailable.exit_code


def test_an_offline_read_beside_a_host_runs_no_program(cli, program):
    assert run(cli, "get", "--offline", "a")[0][0] == 3 and not runs_of(program)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_callers_program_that_hangs_is_run_once_and_ends_with_it(cli, program, monkeypatch, is_interrupted):
    os.mkfifo(program / "alive")
    monkeypatch.setenv("BEFORE", "exec sleep 600 3> alive")
    caller = cli.start("--timeout", "600" if is_interrupted else "2", "get", "a", command=CALLER)
    with open(program / "alive") as alive:
        if is_interrupted:
            caller.terminate()
        assert alive.read() == ""
    assert caller.wait(PATIENCE_S) == (143 if is_interrupted else Unavailable.exit_code)
    assert len(runs_of(program)) == 1


def test_a_slow_credential_process_that_fails_is_reported_before_the_timeout(cli, tmp_path, monkeypatch):
    (tmp_path / "config").write_text("[default]\ncredential_process = sh -c 'sleep 1; exit 1'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    began_at = time.monotonic()
    cli("get", "k", "--timeout", "60", code=Unavailable.exit_code)
    assert time.monotonic() - began_at < 50


def test_a_credential_script_whose_tool_hangs_does_not_hold_up_the_exit(cli, tmp_path, monkeypatch):
    os.mkfifo(answer := tmp_path / "answer")
    (tmp_path / "config").write_text(f"[default]\ncredential_process = sh -c 'cat {answer} 2>/dev/null; true'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    with open(answer, "r+b", buffering=0):  # which keeps the tool waiting
        command = cli.start("get", "k", "--timeout", "2")
        assert command.wait(50) == Unavailable.exit_code
    command.communicate()
