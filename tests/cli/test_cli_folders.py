"""A checkout's folder on a desktop, and in a container's image."""

import errno
import os
from pathlib import Path

import pytest
from support.shell import PATIENCE_S

import bucketlog
from bucketlog.local.folder import kept_copies


@pytest.mark.parametrize("name", [".DS_Store", "Thumbs.db"])
def test_a_desktops_files_in_every_folder_change_nothing(cli, teammate, url, name):
    def run(*words):
        for folder in cli.folder.glob(".bucketlog/**/"):
            (folder / name).write_bytes(b"\0\0\0\1Bud1")
        return cli(*words)

    for folder in "kept", "doubts", "owed", "imports", "downloads", "output", "leases":
        (cli.folder / ".bucketlog" / folder).mkdir(exist_ok=True)
    (cli.folder / "many.jsonl").write_text("".join(f'{{"key": "k{n}", "value": {n}}}\n' for n in range(50_000)))
    teammate.import_file(cli.folder / "many.jsonl")
    for words in ["sync"], ["put", "a", "1"], ["snapshot"], ["import", "many.jsonl"], ["verify"], ["join", url]:
        run(*words)
    run("gc", "--keep-history", "0", "--yes")
    assert (run("get", "a").out, run("get", "k7").out) == ("1\n", "7\n")
    assert kept_copies(cli.folder / ".bucketlog") == []


@pytest.fixture
def damaged_in_an_image(cli, monkeypatch):
    """overlayfs refuses to rename a folder that comes from a lower layer."""
    cli("put", "a", "1")
    for path in (cli.folder / ".bucketlog/state").iterdir():
        path.write_bytes(b"damaged" * 1000)
    lower, rename = set(cli.folder.glob("**/")), os.rename

    def rename_as_overlayfs(source, *others, **options):
        if Path(source) in lower:
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        rename(source, *others, **options)

    monkeypatch.setattr(os, "rename", rename_as_overlayfs)
    return cli.folder


def test_a_damaged_checkout_in_an_image_is_repaired(damaged_in_an_image):
    with bucketlog.open(damaged_in_an_image) as db:
        assert db.get("a").value == 1


def test_a_damaged_checkout_in_an_image_is_set_aside(damaged_in_an_image, url):
    bucketlog.join(url, damaged_in_an_image, set_aside=True)
    assert {path.read_bytes() for path in damaged_in_an_image.glob(".bucketlog.aside-1/state/*")} >= {b"damaged" * 1000}
    with bucketlog.open(damaged_in_an_image) as db:
        assert db.get("a").value == 1


def test_a_lock_whose_checkout_is_removed_says_so(cli):
    locking = cli.start("lock", "deploy", "--", "sh", "-c", "rm -rf .bucketlog; sleep 1")
    _, said = locking.communicate(timeout=PATIENCE_S)
    assert locking.returncode == 0
    assert b"was removed while it was in use" in said and b"git clean" in said and b"never finished" not in said


def test_a_folder_whose_name_is_not_utf_8_costs_no_job_its_attempts(shells, teammate, url):
    cli = shells(os.fsdecode(b"caf\xe9"))
    cli("join", url)
    (cli.folder / "bucketlog.toml").write_text('[jobs.j]\ncommand = ["true"]\n')
    teammate.jobs.submit("j", "only")
    for words in ["work", "--until-idle"], ["lock", "deploy", "--", "true"]:
        assert "Rename" in cli.error(*words, code=2)["message"]
    assert teammate.jobs.show("only").attempts == []
    assert "udce9" in cli("status", "--json").out
