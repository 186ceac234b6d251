"""Imports and folds start no more workers than the CPU quota can run."""

import os

import pytest

from bucketlog import operating_system
from bucketlog.local.workers import worker_count

VERSION_1 = "4:memory:/a\n3:cpu,cpuacct:/docker/a\n0::/\n"


@pytest.mark.parametrize(
    ("groups", "files", "workers"),
    [
        ("0::/\n", {"cpu.max": "150000 100000\n"}, 2),
        ("0::/a/b\n", {"a/cpu.max": "50000 100000\n", "a/b/cpu.max": "300000 100000\n"}, 1),
        ("0::/a\n", {"a/cpu.max": "max 100000\n"}, 4),
        ("0::/\n", {"cpu.max": "6400000 100000\n"}, 4),
        (VERSION_1, {"cpu,cpuacct/cpu.cfs_quota_us": "200000\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n"}, 2),
        (VERSION_1, {"cpu,cpuacct/cpu.cfs_quota_us": "-1\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n"}, 4),
    ],
)
def test_workers_follow_the_tightest_quota(tmp_path, monkeypatch, groups, files, workers):
    for name, text in {"own": groups, **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(operating_system, "_OWN_GROUPS", tmp_path / "own")
    monkeypatch.setattr(operating_system, "_GROUPS", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(4), raising=False)
    monkeypatch.setattr(os, "cpu_count", lambda: 4)
    assert worker_count() == workers
