"""A small post is read from its name. A name that is not exactly as it was sealed is never believed."""

import asyncio
import base64
import os
from random import Random

import pytest
from msgspec.structs import replace
from support.minio_server import s3_client

from bucketlog import aio
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.bucket.settings import MAX_PREFIX_BYTES
from bucketlog.protocol import names
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.encoding import Kind, pack, unwrap_first
from bucketlog.protocol.frames import Draft
from bucketlog.protocol.head import CombinerInfo, HeadBytes
from bucketlog.protocol.proposals import Post, Proposal, decode_posts, new_id
from bucketlog.protocol.sealed_names import Seal
from bucketlog.recovery.strangers import _is_ours
from bucketlog.tuning import Tuning
from bucketlog.writer import driver
from bucketlog.writer.inbox.listener import Listener
from bucketlog.writer.policy import timing
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.request_faults import REFUSALS
from bucketlog_lab.simulation.world import World

KEY, OTHER_KEY = b"k" * 16, b"o" * 16
SECRET = "hunter2-7f3a9c51"
STEM = names.new_post(7, new_id(7, 512, Random(0)), 4, Random(0))


@pytest.fixture
def no_bell(monkeypatch):
    """Any log counts as crowded, so that posts are found only by listing."""
    monkeypatch.setattr(timing, "_RINGING_CROWD", 2)


def head_in(world):
    return HeadBytes(world.bucket.read(names.HEAD)).whole()


def posts_in(bucket):
    return [key for key in bucket.keys(names.INBOX) if key != names.BELL]


def posts_sent_to(bucket):
    return [it.key for it in bucket.requests if it.method == "PUT" and it.key.startswith(names.inbox_shard(0))]


def fetches_of_posts(bucket):
    return bucket.count("GET", names.INBOX) - bucket.count("GET", names.BELL)


def name_an_idle_combiner(world):
    head = head_in(world)
    at, info = head.position, CombinerInfo(b"other", name_key=KEY)
    frame = Draft(at.lineage, at.commit, at.digest).frame(at, world.bucket.time())
    world.bucket.write(names.HEAD, head.then(frame, head.index, info, Tuning()).encode())


async def settled(world, count):
    nodes = [await world.start(f"m{n}") for n in range(count)]
    await asyncio.gather(*(node.run(node.db.put("first", 0)) for node in nodes))
    await asyncio.sleep(2)
    return nodes


async def value_in(world, key):
    return (await (await world.start("reader", max_staleness=0)).db.get(key)).value


def keep_writing(nodes, commits, value=1):
    async def write(node):
        for _ in range(commits):
            await node.db.commit(add={"n": 1}, put={node.name: value})

    return asyncio.gather(*(node.spawn(write(node)) for node in nodes))


# The name


@pytest.mark.parametrize("size", [45, 114, 115, 116, 294, 295, 296, 689])
def test_a_name_opens_and_is_known_as_a_post(size):
    name = Seal(KEY).name(STEM, payload := Random(size).randbytes(size))
    assert Seal(KEY).open(name) == payload
    assert names.round_of(name) == 7 and names.first_id_of_post(name) == names.first_id_of_post(STEM)
    assert _is_ours(name) and all(0 < len(part) <= 255 for part in name.split("/"))


def test_no_damaged_name_opens_to_anything_else():
    name = Seal(KEY).name(STEM, payload := Random(0).randbytes(500))
    assert {Seal(KEY).open(name[:end]) for end in range(len(name))} == {None}
    changed = [name[:at] + new + name[at + 1 :] for at in range(len(name)) for new in ("", "0", "A", "/", " ", "é")]
    assert {Seal(KEY).open(each) for each in changed} == {None, payload}  # a change to a separator alters no byte
    assert Seal(OTHER_KEY).open(name) is None


# The combiner


@pytest.mark.parametrize(
    ("spoil", "value"),
    [
        (lambda name, stem, payload: name, "name"),
        (lambda name, stem, payload: name[:-9], "body"),
        (lambda name, stem, payload: name[:90] + "AB"[name[90] == "A"] + name[91:], "body"),
        (lambda name, stem, payload: stem + ".", "body"),
        (lambda name, stem, payload: Seal(OTHER_KEY).name(stem, payload), "body"),
        (lambda name, stem, payload: stem[:-8] + "0" * 8 + name[len(stem) :], "body"),
    ],
    ids=["sound", "cut", "changed", "empty", "another key", "another stem"],
)
@virtual
async def test_a_spoiled_name_costs_one_read_of_the_post(spoil, value, no_bell):
    with World() as world:
        nodes = await settled(world, 4)
        writing = keep_writing(nodes, 30)
        await asyncio.sleep(1)
        head, random = head_in(world), Random(0)
        at, id = head.position, new_id(head.position.round, 512, random)

        def post(value):
            request = replace(build_request({"from": value}), lineage=at.lineage)
            return Post(b"far", world.bucket.time() + 60, [Proposal(id, at.round, at.chain, "", request)])

        stem, payload = names.new_post(at.round, id, 1, random), pack(post("name"))
        key = spoil(Seal(head.combining.name_key).name(stem, payload), stem, payload)
        world.bucket.write(key, post("body").encode(at))
        await writing
        assert await value_in(world, "from") == value
        reads = sorted(world.bucket.count("GET", key, node.name) for node in nodes)
        assert reads == [0, 0, *[value == "body"] * 2]  # by the combiner and its deputy


@virtual
async def test_a_crowd_is_served_from_listings_and_no_name_shows_a_record(no_bell):
    with World() as world:
        nodes = await settled(world, 8)
        await keep_writing(nodes, 20, SECRET)
        assert await value_in(world, "n") == 160
        posts = posts_sent_to(world.bucket)
        assert len(posts) > 120 and fetches_of_posts(world.bucket) < len(posts) / 8
        for name in posts:
            text = name[names.POST_STEM + 1 :].replace("/", "")
            assert SECRET.encode() not in name.encode() + base64.urlsafe_b64decode(text + "==")


# The writer


@pytest.mark.parametrize("prefix", ["s", "s" * MAX_PREFIX_BYTES, "🪣" * 40, "🪣" * (MAX_PREFIX_BYTES // 4)], ids=len)
@virtual
async def test_no_name_is_longer_than_s3_allows(prefix):
    with World(bucket=VirtualBucket(url=f"s3://b/{prefix}")) as world:
        [a] = await settled(world, 1)
        for size in range(0, 700, 7):
            name_an_idle_combiner(world)
            await a.run(a.db.sync())
            await a.run(a.db.put("k", "v" * size))
        lengths = [len(f"{prefix}/{key}".encode()) for key in posts_in(world.bucket)]
        assert len(lengths) >= 100 and min(lengths) < max(lengths) <= 1024


@pytest.mark.parametrize("status", [400, 414])
@virtual
async def test_a_server_that_refuses_long_names_is_asked_once_by_each_writer(status, no_bell, monkeypatch):
    with World() as world:
        nodes, refused, fault_for = await settled(world, 6), [], world.bucket.fault_for
        monkeypatch.setitem(REFUSALS, "request_timeout", Unknown(Hint.FAILED, "too long", status))

        def refusing(client, method, key):
            if method == "PUT" and key.startswith(names.INBOX) and len(key) > names.POST_STEM:
                world.bucket.inject("request_timeout", "PUT", key, count=1)
                refused.append(client)
            return fault_for(client, method, key)

        world.bucket.fault_for = refusing
        await keep_writing(nodes, 20)
        assert await value_in(world, "n") == 120
        assert len(refused) == len(set(refused)) >= 5


# Erasure


@virtual
async def test_a_collection_leaves_the_old_key_nowhere(no_bell):
    with World() as world:
        for n in range(6):
            world.machine(f"m{n}").with_cache()
        nodes = await settled(world, 6)
        writing = keep_writing(nodes, 200)
        await asyncio.sleep(1)
        key = head_in(world).combining.name_key
        await nodes[0].run(nodes[0].db.snapshot())
        await nodes[0].run(nodes[0].db.backup("s3://virtual/backup"))
        assert head_in(world).combining.name_key == key != b""
        await nodes[0].run(nodes[0].db.gc())
        assert head_in(world).combining.name_key not in (key, b"")
        await writing
        objects = [each.body for place in world.bucket.places.values() for each in place.objects.values()]
        files = [path.read_bytes() for path in world.folder.rglob("*") if path.is_file()]
        assert not any(key in data for data in objects) and not any(key in data for data in files)


@virtual
async def test_an_erasure_deletes_posts_that_are_named_for_rounds_still_to_come():
    with World() as world:
        a = await world.start("a", follow=False)
        name_an_idle_combiner(world)
        await a.db.sync()
        await asyncio.sleep(1.5)
        await a.db.put("token", SECRET)
        await a.db.delete("token")
        await a.db.snapshot()
        assert max(map(names.round_of, posts_in(world.bucket))) > head_in(world).position.round
        await a.db.gc(keep_history=0)
        assert [key for key in world.bucket.objects if SECRET.encode() in world.bucket.read(key)] == []


# Real servers


@pytest.mark.parametrize("server", ["store", "minio", "ceph", "seaweedfs"])
def test_a_real_server_lists_and_deletes_sealed_names(server, request, tmp_path, no_bell, monkeypatch):
    server, prefix = request.getfixturevalue(server), f"sealed {os.urandom(4).hex()}/é"
    for name, value in server.environ().items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(driver, "_SETTLING_S", 0)
    opened, sealed_in = [], Listener._sealed_in

    def note_opened(listener, key):
        if post := sealed_in(listener, key):
            opened.append(key)
        return post

    monkeypatch.setattr(Listener, "_sealed_in", note_opened)

    def inbox():
        pages = s3_client(server.environ()).get_paginator("list_objects_v2")
        found = pages.paginate(Bucket=server.bucket, Prefix=f"{prefix}/{names.INBOX}").search("Contents[].Key")
        return [key for key in found if key]

    async def write(db, number):
        for size in range(0, 600, 40):
            last = await db.commit(add={"n": 1}, put={f"k{number}": "v" * size})
        return last.commit

    async def main():
        await aio.init(server.url(prefix), tmp_path / "0")
        await asyncio.gather(*(aio.join(server.url(prefix), tmp_path / str(n)) for n in range(1, 8)))
        dbs = [await aio.open(tmp_path / str(n), max_staleness=0) for n in range(8)]
        own_commit, *_ = await asyncio.gather(*(write(db, n) for n, db in enumerate(dbs)))
        await asyncio.gather(*(db.close() for db in dbs))
        async with await aio.open(tmp_path / "0") as db:
            assert (await db.get("n")).version >= own_commit
        assert len(f"{prefix}/") + max(map(len, opened)) > 750
        async with await aio.open(tmp_path / "0", max_staleness=0) as db:
            assert (await db.get("n")).value == 8 * 15
            await db.put("last", 1)
            await db.snapshot()
            await db.gc(keep_history=0)
        if (left := inbox()) == [f"{prefix}/{names.BELL}"] and request.node.callspec.id == "seaweedfs":
            ring = s3_client(server.environ()).get_object(Bucket=server.bucket, Key=left.pop())["Body"].read()
            assert decode_posts(unwrap_first(Kind.POST, ring).store_id, ring)[0].entries == []  # it was applied late
        assert left == []

    asyncio.run(main())
