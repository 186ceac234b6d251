"""In a versioned bucket, a recovery also reads the `head` that was lost."""

import asyncio
import uuid

import pytest
from support.minio_server import s3_client
from support.places import HOME, NEW, recover_to, start_at
from support.spares import older_put, older_store
from support.upkeep import ON_REQUEST, fill, joined_records, records

import bucketlog
from bucketlog import OutcomeUnknown, Unavailable
from bucketlog.bucket.http.connections import Reply
from bucketlog.bucket.interface import Unknown
from bucketlog.bucket.versions import read_versions
from bucketlog.protocol.places import RECOVERING_NOTICE
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_versioned = True
        yield world


async def save_with_no_spare(world):
    """Gives a checkout that lacks the write."""
    [b] = await older_store(world, "b")
    older_put(world, "last", has_spare=False)
    return b


@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("disasters", [["deleted"], ["damaged"], ["damaged", "deleted"]])
@virtual
async def test_a_write_outlives_head_and_a_writer_that_is_killed_at_once(world, disasters, to):
    b = await save_with_no_spare(world)
    for disaster in disasters:
        world.bucket.delete("head") if disaster == "deleted" else world.bucket.write("head", b"overwritten")
    await recover_to(b, to)
    assert list(await records((await start_at(world, "c", to or HOME)).db)) == ["first", "last"]


@pytest.mark.parametrize("to", [None, HOME, NEW])
@pytest.mark.parametrize("is_notice_lost", [False, True])
@virtual
async def test_a_write_outlives_a_recovery_that_ends_between_its_notice_and_its_swap(world, is_notice_lost, to):
    b = await save_with_no_spare(world)
    c = world.machine("b").clone("c").new_node()
    world.bucket.delete("head")
    swap = world.bucket.inject("internal", "PUT", "head", skip=1)
    with pytest.raises(OutcomeUnknown):
        await recover_to(b, None, timeout=3)
    world.bucket.heal(swap)
    assert world.bucket.read("head").startswith(RECOVERING_NOTICE)
    if is_notice_lost:
        world.bucket.delete("head")
    assert (await recover_to(c, to)).replaced_head is None
    assert list(await records((await start_at(world, "d", to or HOME)).db)) == ["first", "last"]


@pytest.mark.parametrize(
    ("fault", "method"),
    [("denied", "LIST"), ("internal", "LIST"), ("denied", "GET"), ("missing", "GET"), ("corrupt_body", "GET")],
)
@virtual
async def test_a_failed_read_of_the_versions_is_not_taken_for_none(world, fault, method):
    b = await save_with_no_spare(world)
    world.bucket.delete("head")
    world.bucket.inject(fault, method, "head?version")
    with pytest.raises(Unavailable, match=r"takes s3:\w+Version.*--without \S+/head@"):
        await recover_to(b, None, discard=True)
    await recover_to(b, None, without=[f"{HOME}/"])
    assert list(await joined_records(world)) == ["first"]


@pytest.mark.parametrize("page_keys", [1, 1000])
@pytest.mark.parametrize("proof", ["ETag", "checksum", None])
@virtual
async def test_a_damaged_version_hides_no_write_that_the_one_before_holds(world, proof, page_keys):
    world.bucket.has_md5_etags, world.bucket.has_checksums = proof == "ETag", proof == "checksum"
    b = await save_with_no_spare(world)
    world.bucket.page_keys = page_keys
    world.bucket.write("head", b"overwritten")
    world.bucket.delete("head")
    damaged = f"{HOME}/head@{len(world.bucket.replaced['head']) - 1}"
    if not proof:
        with pytest.raises(Unavailable, match=f"--without {damaged}"):
            await recover_to(b, None)
    await recover_to(b, None, without=[] if proof else [damaged])
    assert list(await joined_records(world)) == ["first", "last"]


@virtual
async def test_a_damaged_head_that_no_checksum_proves_so_is_mended_once_it_is_named(world):
    world.bucket.is_versioned = world.bucket.has_md5_etags = world.bucket.has_checksums = False
    b = await save_with_no_spare(world)
    world.bucket.write("head", world.bucket.read("head")[1:])
    with pytest.raises(Unavailable, match=f"--without {HOME}/head"):
        await recover_to(b, None, discard=True)
    await recover_to(b, None, without=[f"{HOME}/head"])
    assert list(await joined_records(world)) == ["first", "last"]


@virtual
async def test_a_store_of_this_format_needs_no_permission_for_versions(world):
    world.bucket.is_like_minio = True
    a = await world.start("a", follow=False)
    await a.db.put("first", 1)
    world.bucket.delete("head")
    world.bucket.inject("denied", "LIST", "head?versions")
    await recover_to(a, None)
    assert list(await joined_records(world)) == ["first"]


@virtual
async def test_an_old_version_brings_back_no_erased_value(world):
    """The newer versions are damaged, and the checkout could apply the one that is left."""
    a, behind = await world.start("a", follow=False), await world.start("behind", follow=False)
    await a.db.put("secret", 1)
    sound = len(world.bucket.replaced["head"]) + 1
    await a.db.delete("secret")
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    await asyncio.sleep(5)
    for key in world.bucket.keys("lineages/"):
        if key.count("/") > 1:
            world.bucket.delete(key)
    world.bucket.delete("head")
    del world.bucket.replaced["head"][sound:]
    await recover_to(behind, None)
    assert await joined_records(world) == {}


@virtual
async def test_the_versions_of_an_earlier_store_at_the_prefix_are_passed_over(world):
    b = await save_with_no_spare(world)
    with World(seed=1) as earlier:
        await fill((await earlier.start("a", follow=False)).db, 5)
        world.bucket.delete("head")
        world.bucket.replaced["head"] = [earlier.bucket.objects["head"]]
    await recover_to(b, None)
    assert list(await joined_records(world)) == ["first"]


@pytest.mark.parametrize(
    ("body", "is_answer"),
    [
        (b"<ListBucketResult/>", True),
        (b"<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>", True),
        (b"<ListVersionsResult><IsTruncated>true</IsTruncated></ListVersionsResult>", False),
        (b"<html/>", False),
    ],
)
def test_only_a_whole_listing_shows_that_there_is_no_version(body, is_answer):
    found = read_versions(Reply(200, {}, body, 0, 0), "p/head")
    assert found == ([], {}) if is_answer else isinstance(found, Unknown)


@pytest.mark.parametrize("server", ["store", "minio"])
def test_a_real_server_gives_back_a_deleted_head(request, server, tmp_path, monkeypatch):
    s3, name = s3_client(request.getfixturevalue(server).environ()), uuid.uuid4().hex
    s3.create_bucket(Bucket=name)
    s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    bucketlog.init(url := f"s3://{name}/a+b", tmp_path / "a")
    bucketlog.join(url, tmp_path / "b")
    with bucketlog.open(tmp_path / "a") as db:
        db.put("k", 1)
    for entry in s3.list_objects_v2(Bucket=name)["Contents"]:
        if "/segments/" in entry["Key"]:
            s3.delete_object(Bucket=name, Key=entry["Key"])
    for _ in range(2):
        s3.put_object(Bucket=name, Key="a+b/head", Body=b"overwritten")
    for _ in range(2):
        s3.delete_object(Bucket=name, Key="a+b/head")
    monkeypatch.setattr("bucketlog.bucket.s3_requests._VERSIONS_A_PAGE", 1)  # so the first has only a delete marker
    assert bucketlog.recover(tmp_path / "b").salvaged_commits == 1
    with bucketlog.open(tmp_path / "b") as db:
        assert db.get("k").value == 1
