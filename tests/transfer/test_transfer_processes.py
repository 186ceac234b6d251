"""The blocking API against the real test store, with worker processes and real files."""

import gzip
import io
import os
import signal
import subprocess
import sys
import threading

import pytest
from transfer.transfer_helpers import leftovers, lines_of, numbered

import bucketlog
from bucketlog import DiskError, InvalidInput
from bucketlog.environment import Environment
from bucketlog.tuning import Tuning

IN_WORKERS = Tuning(import_worker_bytes=1, import_chunk_lines=500, import_merged_runs=4, import_commit_bytes=0)
RECORDS = numbered(5000)


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", environment=Environment(IN_WORKERS)) as db:
        yield db


def records_of(db):
    return {record.key: record.value for record in db.scan()}


def test_workers_sort_and_merge_with_later_lines_winning(db, url, tmp_path):
    (path := tmp_path / "records").write_bytes(lines_of(numbered(5000, "old")) + lines_of(RECORDS))
    done = db.import_file(path, duplicates="last")
    assert (done.records, done.duplicates) == (5000, 5000)
    bucketlog.join(url, tmp_path / "b")
    with bucketlog.open(tmp_path / "b") as other:
        assert records_of(other) == RECORDS
    assert leftovers(tmp_path / "a") == []


def test_the_first_bad_line_is_named_whoever_finds_it(db, tmp_path):
    lines = lines_of(RECORDS).splitlines()
    lines[1700] = lines[2100] = b"bad"
    with pytest.raises(InvalidInput, match=r"^Line 1701: "):
        db.import_file(io.BytesIO(b"\n".join(lines[:2200]) + b"x" * (40 << 20)))
    assert db.sync().commit == 0 and leftovers(tmp_path / "a") == []


def test_a_rerun_keeps_the_runs_that_workers_finished(db, tmp_path):
    class Interrupted(Exception):
        pass

    def interrupt(step, done, total):
        if done:
            raise Interrupted

    def runs():
        return {path: path.stat().st_mtime_ns for path in tmp_path.glob("a/.bucketlog/imports/*/*.note")}

    with pytest.raises(Interrupted) as still_held:
        db.import_file(io.BytesIO(lines_of(RECORDS)), progress=interrupt)
    finished, seen = runs(), []
    assert finished and still_held and db.sync().commit == 0
    db.import_file(io.BytesIO(lines_of(RECORDS)), progress=lambda *_: seen.append(runs()))
    assert finished.items() <= seen[-1].items() and records_of(db) == RECORDS


def test_export_writes_compact_lines_of_a_prefix(db):
    db.import_file(io.BytesIO(b'{"value": {"a b": [1.50,\t"x\\ny"]}, "key": "p/\\"q"}\n{"key": "q", "value": 1}'))
    done = db.export(stream := io.BytesIO(), "p/")
    assert stream.getvalue() == b'{"key":"p/\\"q","value":{"a b":[1.50,"x\\ny"]}}\n'
    assert (done.records, done.commit) == (1, 1)


def test_export_replaces_a_file_whole_and_keeps_its_mode(db, tmp_path):
    db.commit(put=RECORDS)
    (folder := tmp_path / "out").mkdir()
    (path := folder / "all.jsonl.gz").touch(0o600)
    db.export(path)
    db.export(stream := io.BytesIO())
    assert gzip.decompress(path.read_bytes()) == stream.getvalue() and stream.getvalue().count(b"\n") == 5000
    assert path.stat().st_mode & 0o777 == 0o600 and list(folder.iterdir()) == [path]


def test_a_failed_export_leaves_the_old_file(db, tmp_path, monkeypatch):
    def fail(path):
        raise OSError(28, "No space left on device")

    db.put("k", 1)
    (folder := tmp_path / "out").mkdir()
    (path := folder / "all.jsonl").write_text("old")
    monkeypatch.setattr("bucketlog.transfer.exporting.sync", fail)
    with pytest.raises(DiskError, match="No space left"):
        db.export(path)
    assert path.read_text() == "old" and list(folder.iterdir()) == [path]
    with pytest.raises(InvalidInput, match="binary stream"):
        db.export(io.StringIO())


def test_a_named_pipe_is_written_to_and_read_from(db, tmp_path):
    db.commit(put=RECORDS)
    os.mkfifo(pipe := tmp_path / "pipe")
    (exporter := threading.Thread(target=db.export, args=[pipe])).start()
    assert db.import_file(pipe).records == 5000
    exporter.join()
    assert pipe.is_fifo() and records_of(db) == RECORDS


PROGRAM = """
import signal, sys, bucketlog
signal.signal(signal.SIGINT, signal.default_int_handler)
with bucketlog.open(sys.argv[1]) as db:
    {}
"""


@pytest.mark.parametrize(
    "call", ["import_file(sys.stdin.buffer)", "import_file('/dev/stdin')", "export(sys.stdout.buffer)"]
)
def test_ctrl_c_ends_a_program_whose_pipe_has_an_idle_other_end(db, tmp_path, call):
    db.put("k", "v" * 2_000_000)
    command = [sys.executable, "-c", PROGRAM.format(f"db.{call}"), tmp_path / "a"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        if "import" in call:
            program.stdin.write(b"\n" * 200_000)  # more than a pipe holds, so this returns once the import is reading
            program.stdin.flush()
        else:
            program.stdout.read(1)
        program.send_signal(signal.SIGINT)
        assert program.wait(60) == -signal.SIGINT


def test_one_ctrl_d_ends_an_import_from_a_terminal(db, tmp_path):
    keyboard, terminal = os.openpty()
    command = [sys.executable, "-c", PROGRAM.format("db.import_file(sys.stdin.buffer)"), tmp_path / "a"]
    with subprocess.Popen(command, stdin=terminal) as program, open(keyboard, "wb", buffering=0) as keys:
        os.close(terminal)
        keys.write(lines_of({"typed": 1}) + b"\x04")
        assert program.wait(60) == 0
    db.sync()
    assert records_of(db) == {"typed": 1}


def test_pipes_carry_what_their_buffers_already_hold(db):
    def feed():
        with open(writing, "wb") as pipe:
            pipe.write(b"skipped\n" + lines_of(RECORDS))

    reading, writing = os.pipe()
    threading.Thread(target=feed).start()
    with open(reading, "rb") as pipe:
        assert pipe.readline() == b"skipped\n"
        assert db.import_file(pipe).records == len(RECORDS)
    with subprocess.Popen(["sed", "-n", "1p;$="], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sed:
        sed.stdin.write(b"first\n")
        db.export(sed.stdin)
        assert sed.communicate()[0] == b"first\n%d\n" % (len(RECORDS) + 1)


IMPORTS_GZIP = """import gzip, os
    class Announced(gzip.GzipFile):
        def read(self, size):
            print("reading", flush=True)
            return super().read(size)
    db.import_file(Announced(fileobj=%s), format="jsonl")
"""


@pytest.mark.parametrize("pipe", ["sys.stdin.buffer", "open(os.pipe()[0], 'rb')"])
def test_ctrl_c_ends_a_program_that_imports_from_an_idle_gzip_stream(db, tmp_path, pipe):
    command = [sys.executable, "-c", PROGRAM.format(IMPORTS_GZIP % pipe), tmp_path / "a"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        try:
            assert program.stdout.readline()
            program.send_signal(signal.SIGINT)
            assert program.wait(5) == -signal.SIGINT
        finally:
            program.kill()
