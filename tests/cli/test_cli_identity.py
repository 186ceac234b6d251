"""An open process lends its keys only to a command that would get the same."""

import json
import os
import sys
import time

import pytest
from bucket.scripted_server import ScriptedServer, reply
from shell import until
from test_cli_hand_off import run, start_host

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
