"""A checkout that a group shares stays usable, and is erased, for every member."""

import os
import stat
from contextlib import suppress

import pytest
from support.upkeep import ON_REQUEST, bulk_import

from bucketlog import DiskError, JobDefinition
from bucketlog.local.folder import make_folder, require_owner
from bucketlog.local.staging import StagedCopy
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture(params=[0o002, 0o022, 0o077])
def umask(request, tmp_path):
    before = os.umask(request.param)
    try:
        if request.param != 0o002 and not has_acls(tmp_path):
            pytest.skip("this file system has no ACLs")
        yield request.param
    finally:
        os.umask(before)


def has_acls(folder):
    with suppress(AttributeError, OSError):
        os.setxattr(folder, "system.posix_acl_default", b"\2\0\0\0")
        return True
    return False


def closed_to_the_group(folder):
    needed = {True: stat.S_ISGID | stat.S_IRWXG, False: stat.S_IRGRP | stat.S_IWGRP}
    return [path.name for path in (folder, *folder.rglob("*")) if ~path.stat().st_mode & needed[path.is_dir()]]


async def given_to_a_group(world):
    await (node := await world.start("shared", follow=False)).db.close()
    folder = node.machine.path / ".bucketlog"
    for path in folder, *folder.rglob("*"):
        path.chmod(0o770 if path.is_dir() else 0o660)
    return folder


@virtual
async def test_all_that_a_restore_and_a_job_leave_is_open_to_the_group(umask, monkeypatch):
    async def failing(_):
        raise ValueError("which is kept as its output")

    def save_and_look(*arguments, save=StagedCopy.save):
        save(*arguments)
        seen.append(closed_to_the_group(folder))

    with World(tuning=ON_REQUEST) as world:
        a, folder, seen = await world.start("a"), await given_to_a_group(world), []
        await bulk_import(a.db, {"imported": 1})
        await a.db.jobs.submit("job")
        monkeypatch.setattr(StagedCopy, "save", save_and_look)
        member = await world.start("shared")
        await member.run(member.db.work({"job": JobDefinition(function=failing)}, ttl=5, until_idle=True))
        assert list((folder / "output").iterdir())
        assert seen and not any(seen) and closed_to_the_group(folder) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root")
def test_a_member_whose_files_would_shut_out_the_owner_is_refused(tmp_path, monkeypatch):
    os.chown(tmp_path, 50001, 50001)
    tmp_path.chmod(0o770)
    monkeypatch.setattr(os, "geteuid", lambda: 50002)
    with pytest.raises(DiskError, match="have them run"):
        require_owner(tmp_path)


@virtual
async def test_an_erasure_reaches_the_cache_of_a_member_who_was_not_first_to_see_it():
    def holders():
        files = [path for path in caches["first"].rglob("*") if path.is_file()]
        return [path.name for path in files if secret.encode() in path.read_bytes()]

    async def sync_as(member):
        node = shared.new_node()
        node.env.cache = caches[member]
        if not (shared.path / ".bucketlog").exists():
            await node.run(node.join())
        await node.run(node.open(follow=False))
        await node.run(node.db.sync())
        await node.run(node.db.close())

    with World(tuning=ON_REQUEST) as world:
        a, shared, secret = await world.start("a", follow=False), world.machine("shared"), os.urandom(12).hex()
        caches = {member: shared.path / member for member in ("first", "second")}
        await a.db.put("leaked", secret)
        await a.db.snapshot()
        await sync_as("first")
        assert holders()
        await a.db.delete("leaked")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        for member in "second", "first":
            await sync_as(member)
        assert holders() == []


@virtual
async def test_a_part_from_a_members_other_checkout_is_open_to_the_group():
    with World(tuning=ON_REQUEST) as world:
        a, folder = await world.start("a"), await given_to_a_group(world)
        await bulk_import(a.db, {"imported": 1})
        world.machine("shared").beside(own := world.machine("own").with_cache())
        await (await world.start("own")).db.close()
        assert [part.chmod(0o600) for part in (own.cache / "bucketlog-parts").iterdir()]
        await (await world.start("shared")).db.sync()
        assert all(part.stat().st_mode & stat.S_IRGRP for part in folder.glob("shelves/*/*"))


def test_a_setgid_folder_shares_a_checkout_only_under_a_umask_that_lets_the_group_write(umask, tmp_path):
    tmp_path.chmod(0o2755)
    make_folder(folder := tmp_path / ".bucketlog")
    assert folder.stat().st_mode & 0o777 == (0o770 if umask == 0o002 else 0o700)
