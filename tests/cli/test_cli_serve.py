"""`serve` as a process. `test_rpc.py` tests what it says."""

import json
import os
import signal
import socket
import stat
import subprocess
from contextlib import ExitStack, chdir

import pytest
from support.rpc_client import request


def test_files_serve_as_its_standard_streams_and_keep_every_digit(cli):
    number = b"0.12345678901234567890123"
    (cli.folder / "in").write_bytes(
        request("put", key="a", value=7).replace(b"7", number) + request("get", key="a")[:-1]
    )
    with (cli.folder / "in").open() as source, (cli.folder / "out").open("w") as target:
        assert cli.start("serve", "--stdio", stdin=source, stdout=target).wait() == 0
    assert b'"value":%b,"version":1' % number in (cli.folder / "out").read_bytes()


def test_a_client_that_has_gone_ends_it_and_leaves_its_lease_to_run_out(cli, teammate):
    server = cli.start("serve", "--stdio", stdin=subprocess.PIPE, bufsize=0)
    server.stdin.write(request("lease", name="x", ttl=300))
    generation = json.loads(server.stdout.readline())["result"]["generation"]
    server.stdout.close()
    server.stdin.write(request("sync"))
    assert (server.wait(), server.stderr.read().count(b"Traceback")) == (0, 0)
    assert [lease.generation for lease in teammate.leases()] == [generation]


def test_its_socket_is_private_and_replaces_only_a_dead_one(cli):
    def serve():
        server = cli.start("serve", "--socket", "s")
        assert any(b"serving" in line for line in server.stderr)
        return server

    (cli.folder / "file").write_text("mine")
    killed = serve()
    for taken in "file", "s":
        assert "Cannot listen" in cli("serve", "--socket", taken, code=2).err
    killed.kill()
    killed.wait()
    server = serve()
    assert stat.S_IMODE((cli.folder / "s").stat().st_mode) == 0o600
    with chdir(cli.folder), socket.socket(socket.AF_UNIX) as silent, socket.socket(socket.AF_UNIX) as client:
        silent.connect("s")
        silent.sendall(b'{"jsonrpc"')
        client.connect("s")
        client.sendall(request("put", key="a", value=1))
        with client.makefile("rb") as replies:
            assert json.loads(replies.readline())["result"]["commit"] == 1
            server.send_signal(signal.SIGTERM)
            assert (replies.read(), server.wait()) == (b"", 0)
    assert not (cli.folder / "s").exists() and (cli.folder / "file").read_text() == "mine"


@pytest.mark.parametrize("output", ["a one-way socket", "the socket of its input", "a two-way named pipe"])
def test_it_answers_on_an_output_that_can_be_read(cli, output):
    with ExitStack() as stack:
        ours, theirs = map(stack.enter_context, socket.socketpair())
        reading, writing = ours, theirs
        if output == "a one-way socket":
            reading, writing = map(stack.enter_context, socket.socketpair())
            reading.shutdown(socket.SHUT_WR)
        elif output == "a two-way named pipe":
            os.mkfifo(cli.folder / "out")
            reading = writing = stack.enter_context((cli.folder / "out").open("r+b", buffering=0))
        server = cli.start("serve", "--stdio", stdin=theirs, stdout=writing)
        ours.sendall(request("add", key="n") * 3)
        ours.shutdown(socket.SHUT_WR)
        assert server.wait() == 0
        os.set_blocking(reading.fileno(), False)
        assert os.read(reading.fileno(), 4096).count(b'"totals"') == 3


@pytest.mark.parametrize("source", ["pipe", "file"])
def test_sigterm_leaves_no_call_that_was_sent_unanswered(cli, source):
    calls = request("get", key="a") * 700  # most wait unread, since their replies are not read
    cli("put", "a", json.dumps("x" * 10_000))
    (cli.folder / "in").write_bytes(calls)
    with (cli.folder / "in").open() as file:
        server = cli.start("serve", "--stdio", stdin=file if source == "file" else subprocess.PIPE)
    if server.stdin:
        server.stdin.write(calls)
        server.stdin.flush()
    server.stdout.readline()
    server.terminate()
    assert (len(server.stdout.readlines()), server.wait()) == (699, 0)


def test_it_drops_the_writes_of_a_client_that_has_gone_and_says_so(cli, teammate):
    server = cli.start("serve", "--stdio", stdin=subprocess.PIPE, bufsize=0)
    server.stdin.write(request("sync"))
    server.stdout.readline()
    server.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, server.pid, os.WSTOPPED)
    server.stdin.write(request("put", key="a", value=1))
    server.stdout.close()
    server.send_signal(signal.SIGCONT)
    assert server.wait() == 141 and b"dropped" in server.stderr.read()
    assert not teammate.get("a")
