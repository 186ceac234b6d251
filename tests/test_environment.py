"""What is particular to a machine."""

import asyncio
import os
import subprocess
import sys
import threading
from contextlib import nullcontext

import pytest

import bucketlog
from bucketlog import environment, operating_system, threads
from bucketlog.cli.commands.doctor import _examine_disk


def test_a_program_that_starts_with_a_macs_limit_may_open_more_files(url, tmp_path):
    bucketlog.init(url, tmp_path)
    script = """
import bucketlog, os, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (256, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
with bucketlog.open() as db:
    held = [os.dup(1) for _ in range(600)]
    print(db.put("k", 1).commit)
"""
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path) == b"1\n"


@pytest.mark.parametrize(("folder", "kind"), [("my é/a/.bucketlog", "virtiofs"), ("my é/volume/x", None), ("my", None)])
def test_doctor_warns_of_a_folder_that_a_host_shares(tmp_path, monkeypatch, folder, kind):
    shared = f"{tmp_path}/my\\040é"
    mounts = f"/dev/a / ext4 rw 0 0\nhost {shared} virtiofs rw 0 0\n/dev/b {shared}/volume xfs rw 0 0\n"
    (tmp_path / "mounts").write_text(mounts, encoding="utf-8")
    monkeypatch.setattr(operating_system, "_MOUNTS", tmp_path / "mounts")
    assert ["virtiofs" in finding.summary for finding in _examine_disk(tmp_path / folder)] == ([True] if kind else [])


@pytest.mark.parametrize("is_patient", [False, True])
def test_only_a_patient_task_waits_long_for_a_thread(monkeypatch, is_patient):
    refusals = iter([True] * 2 * environment._QUIET_THREAD_TRIES)

    def start(thread, start=threading.Thread.start):
        if next(refusals, False):
            raise RuntimeError("can't start new thread")
        start(thread)

    async def offload():
        if is_patient:
            threads.waits_for_threads.set(True)
        return await environment.Environment().offload(lambda: "done")

    monkeypatch.setattr(environment, "_THREAD_RETRY_S", 0)
    monkeypatch.setattr(threading.Thread, "start", start)
    with nullcontext() if is_patient else pytest.raises(RuntimeError, match="new thread"):
        assert asyncio.run(offload()) == "done"


def test_a_file_system_that_reports_no_sizes_is_not_full(url, tmp_path, monkeypatch):
    """As ramfs and many FUSE mounts do."""
    monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result((4096, 4096, 0, 0, 0, 0, 0, 0, 0, 255)))
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        db.put("k", 1)
        assert db.get("k").value == 1
