"""`serve` as a process. `test_rpc.py` tests what it says."""

import json
import signal
import socket
import stat
import subprocess
from contextlib import chdir


def request(method, /, **params):
    return json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode() + b"\n"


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
