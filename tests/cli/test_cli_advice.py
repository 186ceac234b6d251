"""The command that an interrupted one advises does the same thing."""

import signal

import pytest

from bucketlog_lab.store import Fault, LocalStore


@pytest.mark.parametrize("command", ["move", "recover --force --failover --to"])
def test_an_interrupted_command_names_the_other_server_again(cli, tmp_path, command):
    with LocalStore(tmp_path / "other") as other:
        other.set_faults([Fault("hold", method="PUT")])
        words = [*command.split(), other.url("new"), "--endpoint", other.endpoint]
        running = cli.start(*words, "--yes")
        other.wait_until_held(timeout_s=60)
        running.send_signal(signal.SIGINT)
        advised = running.communicate(timeout=60)[1].decode().partition("`bucketlog ")[2].partition("`")[0]
    assert sorted(advised.split()) == sorted(words)
