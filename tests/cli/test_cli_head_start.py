"""A command dials its checkout's last server before it has read its settings."""

import asyncio
import os
from contextlib import AsyncExitStack

import pytest
from support import shell

from bucketlog_lab.bench import gateway


@pytest.fixture
async def through(cli, store, tmp_path, monkeypatch):
    """Runs a command through one of two TLS gateways, and gives the number of connections that each then took."""
    relay, ports = gateway._relay, []

    async def counting(host, port, round_trip_s, reader, writer):
        ports.append(writer.get_extra_info("sockname")[1])
        await relay(host, port, round_trip_s, reader, writer)

    async def run(number, *words, code=0, **variables):
        ports.clear()
        keys = {"AWS_ACCESS_KEY_ID": os.environ["AWS_ACCESS_KEY_ID"]}
        await asyncio.to_thread(cli, *words, env=environs[number] | keys | variables, code=code)
        return [ports.count(int(environ["AWS_ENDPOINT_URL"].rpartition(":")[2])) for environ in environs]

    monkeypatch.setattr(gateway, "_relay", counting)
    async with AsyncExitStack() as stack:
        environs = [await gateway.open_gateway(stack, store.endpoint, 0, tmp_path / name) for name in "ab"]
        yield run


async def test_early_connections_are_used_and_go_only_where_the_settings_say(cli, through):
    await through(0, "put", "a", "1")
    assert await through(0, "get", "a") == [1, 0]
    assert await through(0, "put", "a", "2") == [5, 0]
    assert await through(0, "get", "a", "--offline") == [0, 0]
    assert await through(1, "get", "a") == [0, 1]
    for damage in b"", b"\xff \xff \xff", b"127.0.0.1\x0099999999\0\0[]":
        (cli.folder / ".bucketlog/server").write_bytes(damage)
        assert await through(1, "get", "a") == [0, 1]


async def test_an_early_handshake_serves_only_a_command_that_trusts_the_same(cli, through, tmp_path):
    config = tmp_path / "config"
    for bundle, code in ("a", 0), ("a", 0), ("b", 7):
        config.write_text(f"[default]\nca_bundle={tmp_path / bundle / 'certificate.pem'}\n")
        variables = {"AWS_CA_BUNDLE": "", "REQUESTS_CA_BUNDLE": "", "AWS_CONFIG_FILE": str(config)}
        await through(0, "sync", *["--timeout", "1"] * bool(code), code=code, **variables)


async def test_a_closed_stream_does_not_become_a_connection(cli, through, monkeypatch):
    await through(0, "put", "a", "1")
    monkeypatch.setattr(shell, "COMMAND", ["sh", "-c", 'exec "$@" <&- >&-', "sh", *shell.COMMAND])
    assert await through(0, "lock", "name", "--", "sh", "-c", "test -c /dev/stdin -a -c /dev/stdout")
