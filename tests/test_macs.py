"""What is particular to macOS, against fakes. None of it has run on a Mac."""

import ctypes
import os
import plistlib
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest
from packaging.requirements import Requirement

from bucketlog import environment, operating_system
from bucketlog.cli.commands.doctor import _examine_disk
from bucketlog.local.folder import keep_private, make_folder
from bucketlog.local.machine_cache import private_folder

MOUNTS = """/dev/disk3s1s1 on / (apfs, sealed, local, read-only, journaled)
map auto_home on /System/Volumes/Data/home (autofs, automounted, nobrowse)
//ann@nas._smb._tcp.local/Team on /Volumes/Team on call (2) (smbfs, nodev, nosuid, mounted by ann)
nas:/export on /Volumes/export (nfs)
"""


@pytest.fixture
def mac(monkeypatch):
    monkeypatch.setattr(operating_system, "sys", SimpleNamespace(platform="darwin"))


@pytest.mark.parametrize(
    ("folder", "kinds"),
    [("/Volumes/Team on call (2)/a", ["smbfs"]), ("/Volumes/export/a", ["nfs"]), ("/Volumes/Team on call", [])],
)
def test_doctor_warns_of_a_network_share(mac, monkeypatch, folder, kinds):
    monkeypatch.setattr(operating_system, "_MOUNT_COMMAND", ["printf", "%s", MOUNTS])
    found = _examine_disk(Path(folder))
    assert [(it.severity, kind in it.summary) for it, kind in zip(found, kinds, strict=True)] == [
        ("warning", True)
    ] * len(kinds)


def test_a_disk_is_unknown_if_mounts_cannot_be_listed(mac, monkeypatch, tmp_path):
    monkeypatch.setattr(operating_system, "_MOUNT_COMMAND", [sys.executable, "-c", "exit(1)"])
    assert [finding.severity for finding in _examine_disk(tmp_path)] == ["unknown"]


def test_copies_and_the_cache_are_kept_from_time_machine(mac, monkeypatch, tmp_path):
    attributes = {}

    def setxattr(path, name, value, size, position, options):
        attributes[Path(os.fsdecode(path))] = name, plistlib.loads(value[: size.value]), position, options

    monkeypatch.setattr(ctypes, "CDLL", lambda _: SimpleNamespace(setxattr=setxattr))
    monkeypatch.setenv("BUCKETLOG_CACHE", str(tmp_path / "cache"))
    make_folder(new := tmp_path / "new/.bucketlog")
    (older := tmp_path / "older/.bucketlog").mkdir(parents=True)
    keep_private(older)
    cache = private_folder(environment.Environment(), "bucketlog-parts")
    excluded = b"com.apple.metadata:com_apple_backup_excludeItem", "com.apple.backupd", 0, 0
    assert attributes == dict.fromkeys([new, older, cache], excluded)


@pytest.mark.parametrize(("machine", "takes_49"), [("x86_64", False), ("arm64", True)])
def test_an_intel_mac_gets_a_cryptography_that_has_a_wheel(machine, takes_49):
    project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
    mac = {"sys_platform": "darwin", "platform_machine": machine}
    wanted = [it for it in map(Requirement, project["dependencies"]) if not it.marker or it.marker.evaluate(mac)]
    allowed = [it.specifier for it in wanted if it.name == "cryptography"]
    assert [all(version in each for each in allowed) for version in ("48.0.1", "49.0.0")] == [True, takes_49]
