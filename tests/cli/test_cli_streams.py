"""Records pass whole through standard input and output, however the shell has set them up."""

import array
import fcntl
import os
import termios

import pytest
from support.shell import PATIENCE_S, until


def unread_bytes(pipe):
    fcntl.ioctl(pipe, termios.FIONREAD, count := array.array("i", [0]))
    return count[0]


def test_put_reads_a_non_blocking_pipe_to_its_end(cli):
    reading, writing = os.pipe()
    os.set_blocking(reading, False)
    os.write(writing, b"first half, ")
    put = cli.start("put", "notes", "-", "--string", stdin=reading)
    until(lambda: not unread_bytes(reading))
    os.write(writing, b"second half")
    os.close(writing)
    assert put.wait(PATIENCE_S) == 0
    os.close(reading)
    assert cli.json("get", "notes")["value"] == "first half, second half"


@pytest.mark.parametrize("name", ["-", "/dev/stdout", "/dev/fd/1"])
def test_an_export_to_standard_output_by_name_adds_only_the_records(cli, name):
    cli("put", "k", "1")
    (saved := cli.folder / "saved").write_text("earlier\n")
    with saved.open("ab") as output:
        assert cli.start("export", "-o", name, stdout=output).wait(PATIENCE_S) == 0
    assert saved.read_text() == 'earlier\n{"key":"k","value":1}\n'


def test_an_export_is_escaped_only_for_a_terminal(cli):
    cli("put", "k", "one\u2028two\x9b", "--string")
    assert cli("export").out == '{"key":"k","value":"one\u2028two\x9b"}\n'
    terminal = cli.on_terminal("export")
    assert terminal.finish() == 0 and b"one\\u2028two\\u009b" in terminal.seen


def test_a_capital_m_is_not_taken_for_minutes(cli):
    assert "180d" in cli("gc", "--keep-history", "6M", "--remember", "--yes", code=2).err
