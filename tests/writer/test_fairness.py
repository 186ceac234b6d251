"""No write fails or waits long because of another's content, or of a combiner that is only half alive.

These go by what callers and the bucket see, so they hold however writers arrange their rounds. Judging takes no
virtual time, so its cost shows as the size of a round, or as records read.
"""

import asyncio
import itertools
from contextlib import contextmanager
from random import Random

import pytest
from msgspec.structs import replace

from bucketlog import Conflict, InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.local.view import LocalView
from bucketlog.protocol import names
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.proposals import Post, Proposal, RangeCheck, Request, Turn, new_id
from bucketlog.protocol.records import END, SYSTEM, Writes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

MB = 1_000_000


def s3_world(tuning=None):
    return World(tuning=tuning, bucket=VirtualBucket(0, profile="s3"))


class Bystanders:
    """Processes that put small records without pause. An error ends one, and fails the test."""

    @classmethod
    async def start(cls, world, count):
        self = cls()
        self.nodes = [await world.start(f"m{n}") for n in range(count)]
        self._saved_at = {node: [true_time()] for node in self.nodes}
        self._tasks = [node.spawn(self._write(node)) for node in self.nodes]
        await asyncio.sleep(2)
        return self

    async def _write(self, node):
        for n in itertools.count():
            await node.db.put(node.name, n)
            self._saved_at[node].append(true_time())

    def longest_wait_s(self):
        assert not [task.result() for task in self._tasks if task.done()]
        times = ([*saved_at, true_time()] for saved_at in self._saved_at.values())
        return max(later - earlier for each in times for earlier, later in itertools.pairwise(each))

    def saved_since(self, time):
        return [sum(at > time for at in saved_at) for saved_at in self._saved_at.values()]


@contextmanager
def newest_rounds(world):
    frames = []
    world.bucket.on_write = lambda key, body: key == names.HEAD and frames.extend(HeadBytes(body).whole().frames[-1:])
    yield frames
    world.bucket.on_write = None


async def gather(calls, **options):
    return await asyncio.gather(*calls, **options)


def noise(size, seed=0):
    return Random(seed).randbytes(size // 2).hex()


@pytest.mark.parametrize("others", [1, 4])
@virtual
async def test_many_small_patches_of_one_big_record(others):
    with s3_world() as world:
        patcher = await world.start("patcher")
        await patcher.db.put("big", {"text": "x" * MB})
        bystanders = await Bystanders.start(world, others)
        with newest_rounds(world) as frames:
            saved = await patcher.run(gather(patcher.db.commit(patch={"big": {f"f{n}": n}}) for n in range(300)))
        assert len({write.commit for write in saved}) == 300
        assert len((await patcher.db.get("big")).value) == 301
        assert max(frame.expanded_bytes for frame in frames) < 10 * MB
        assert bystanders.longest_wait_s() < 2


@virtual
async def test_a_commit_whose_results_are_over_the_limit_is_refused_alone():
    with s3_world() as world:
        patcher = await world.start("patcher")
        for n in range(70):
            await patcher.db.put(f"big/{n}", {"text": "x" * 4 * MB})
        bystanders = await Bystanders.start(world, 4)
        with pytest.raises(InvalidInput, match="128 MiB"):
            await patcher.run(patcher.db.commit(patch={f"big/{n}": {"seen": True} for n in range(70)}))
        await asyncio.sleep(3)
        assert "seen" not in (await patcher.db.get("big/0")).value
        assert bystanders.longest_wait_s() < 2


@pytest.mark.parametrize("is_one_busy", [False, True])
@virtual
async def test_big_results_within_the_limit_are_saved_and_stay_out_of_head(is_one_busy):
    with s3_world(Tuning(large_bytes=MB)) as world:
        patcher, rival = await world.start("patcher"), await world.start("rival", max_staleness=0)
        await patcher.db.commit(put={f"big/{n}": {"text": noise(MB // 10, n)} for n in range(30)})
        bystanders, rivals = await Bystanders.start(world, 3), []

        async def keep_patching():
            while is_one_busy:
                await rival.db.commit(patch={"big/7": {f"r{len(rivals)}": 1}})
                rivals.append(f"r{len(rivals)}")

        rival.spawn(keep_patching())
        patcher.env.offload_s = 0.5
        with newest_rounds(world) as frames:
            patches = {f"big/{n}": {"seen": n} for n in range(30)}
            await patcher.run(patcher.db.commit(patch=patches, add={"count": 1}))
        rivals_saved = set(rivals)
        values = {record.key: record.value async for record in await rival.db.scan("big/")}
        for n in range(30):
            assert (values[f"big/{n}"]["seen"], values[f"big/{n}"]["text"]) == (n, noise(MB // 10, n))
        assert rivals_saved <= set(values["big/7"]) and (await rival.db.get("count")).value == 1
        assert max(frame.expanded_bytes for frame in frames) < MB // 2
        assert bystanders.longest_wait_s() < 2
        await rival.db.verify()


@virtual
async def test_a_costly_patch_still_answers_to_its_callers_own_precondition():
    with World(tuning=Tuning(large_bytes=MB)) as world:
        db = (await world.start("a")).db
        version = (await db.put("big", {"text": "x" * 2 * MB})).commit
        with pytest.raises(Conflict, match="big"):
            await db.commit(patch={"big": {"a": 1}}, expect={"big": version + 1})
        await db.commit(patch={"big": {"b": 2}}, expect={"big": version})
        assert list((await db.get("big")).value) == ["text", "b"]
        await db.commit(patch={"big": {"c": "x" * 2 * MB}}, delete_prefix=["b"])
        assert list((await db.get("big")).value) == ["c"]


@pytest.mark.parametrize(("deleters", "keys"), [(1, 150), (20, 150), (1, 300), (20, 300)])
@virtual
async def test_many_prefixes_deleted_at_once(deleters, keys):
    with s3_world(Tuning(large_keys=200, round_reads=2000)) as world:
        nodes = [await world.start(f"deleter{n}", timeout=120) for n in range(deleters)]
        await nodes[0].db.commit(put={f"p/{p}/{n}": n for p in range(60) for n in range(keys)})
        bystanders = await Bystanders.start(world, 3)
        with newest_rounds(world) as frames:
            deletions = (nodes[p % deleters] for p in range(60))
            saved = await gather(n.spawn(n.db.commit(delete_prefix=[f"p/{p}/"])) for p, n in enumerate(deletions))
        assert [write.deleted for write in saved] == [keys] * 60
        assert max(frame.change_count for frame in frames) < 1000
        assert bystanders.longest_wait_s() < 2


def test_the_nearest_writer_has_many_large_commits_waiting():
    """About one seed in ten passes 2 s, by up to a quarter."""
    waits = sorted(longest_wait_beside_many_large_commits(seed) for seed in range(16))
    assert waits[7] < 1.75 and waits[13] < 2 and waits[-1] < 2.6


@virtual
async def longest_wait_beside_many_large_commits(seed):
    with World(seed, Tuning(large_keys=20), VirtualBucket(seed, profile="s3")) as world:
        large = await world.start("large")
        world.bucket.distances_s |= dict.fromkeys(["m0", "m1", "m2"], 0.1)
        bystanders = await Bystanders.start(world, 3)
        for n in range(20):
            await large.db.put("small", n)
        await large.run(gather(large.db.commit(put={f"{c}/{n}": n for n in range(21)}) for c in range(80)))
        return bystanders.longest_wait_s()


@virtual
async def test_a_commit_of_very_many_prefixes_is_searched_by_its_own_writer(monkeypatch):
    with s3_world() as world:
        deleter = await world.start("deleter")
        await deleter.db.commit(put={"p/7/gone": 1, "p/kept": 1})
        bystanders, scan, offload = await Bystanders.start(world, 4), LocalView.scan, deleter.env.offload
        scans = {"aside": 0, "all": 0}

        def counted(view, *args):
            scans["all"] += 1
            return scan(view, *args)

        def aside(work):
            before, result = scans["all"], work()
            scans["aside"] += scans["all"] - before
            return result

        monkeypatch.setattr(LocalView, "scan", counted)
        deleter.env.offload = lambda work: offload(lambda: aside(work))
        saved = await deleter.run(deleter.db.commit(delete_prefix=[f"p/{n}/" for n in range(20_000)]))
        assert saved.deleted == 1 and (await deleter.db.get("p/kept")).exists
        assert scans["all"] - scans["aside"] < 1000
        assert bystanders.longest_wait_s() < 2


@virtual
async def test_a_round_of_refusals_is_not_decoded_once_for_each(monkeypatch):
    with World() as world:
        db, notes, decodings = (await world.start("a")).db, Frame.notes, []
        monkeypatch.setattr(Frame, "notes", lambda frame: decodings.append(1) or notes(frame))
        writes = (db.commit(put={"k": n}, expect={"k": 0}) for n in range(2000))
        endings = await gather(writes, return_exceptions=True)
        assert [ending.key for ending in endings if isinstance(ending, Conflict)] == ["k"] * 1999
        assert len(decodings) < 50


DEEP = b'{"a":' * 5000 + b"1" + b"}" * 5000
BAD_REQUESTS = {
    "a patch that is not JSON": Request(patches=[(b"doc", b"{")]),
    "a patch that is not text": Request(patches=[(b"doc", b'{"\xff":1}')]),
    "an empty patch": Request(patches=[(b"doc", b"")]),
    "a patch nested too deep": Request(patches=[(b"doc", DEEP)]),
    "an amount nested too deep": Request(adds=[(b"n", DEEP)]),
    "a bound nested too deep": Request(at_most=[(b"n", DEEP)]),
    "an empty value": Request(Writes([b"doc"], [b""])),
    "a key past the end": Request(Writes([END + b"x"], [b"1"])),
    "a broken claim": Request(Writes([SYSTEM + b"right-of-way/x"], [b"1"])),
    "a range that ends before it starts": Request(ranges=[RangeCheck(b"z", b"a", -5, 0)]),
    "a missing attachment": Request(attachment="lineages/00/attachments/999999999999999-00"),
    "a message of 300 MB": lambda: Request(message="x" * 300 * MB),
    "a refusal that names a key of 300 MB": lambda: Request(fences=[(b"x" * 300 * MB, 1)]),
}


async def post_beside_bystanders(request, turn_ms=0):
    with s3_world() as world:
        bystanders = await Bystanders.start(world, 4)
        await bystanders.nodes[0].db.put("doc", {"a": 1})
        at = HeadBytes(world.bucket.read(names.HEAD)).header.position
        id = new_id(at.round, 512, Random(0))
        proposal = Proposal(id, at.round, at.chain, "stranger", request and replace(request, lineage=at.lineage))
        post = Post(
            b"stranger", world.bucket.time() + 60, [proposal if request else Turn(id, at.round, at.chain, turn_ms)]
        )
        world.bucket.write(names.new_post(at.round + 2, id, 1, Random(0)), post.encode(at))
        await asyncio.sleep(10)
        assert bystanders.longest_wait_s() < 2
        reader = (await world.start("reader")).db
        await reader.verify()
        return (await reader.get("doc")).value


@pytest.mark.parametrize("name", BAD_REQUESTS)
@virtual
async def test_others_go_on_beside_a_post_with(name):
    request = BAD_REQUESTS[name]
    assert await post_beside_bystanders(request() if callable(request) else request) == {"a": 1}


@virtual
async def test_a_sound_post_made_by_hand_is_saved():
    assert await post_beside_bystanders(build_request({"doc": 2})) == 2


@virtual
async def test_others_go_on_beside_a_post_that_asks_for_an_endless_turn():
    await post_beside_bystanders(None, turn_ms=10**12)


@virtual
async def test_the_writer_of_a_malformed_request_is_told_so():
    with World() as world:
        checkout = checkout_of((await world.start("a")).db)
        with pytest.raises(InvalidInput, match="'doc' is not valid JSON"):
            await checkout.commit(BAD_REQUESTS["a patch that is not JSON"])


@pytest.mark.parametrize(
    ("kind", "method"),
    [
        ("slow_down", "GET,LIST"),
        ("slow_down", "GET"),
        ("hang", "GET,LIST"),
        ("denied", "GET,LIST"),
        ("html_200", "GET"),
    ],
)
@pytest.mark.parametrize("writers", [2, 6])
@virtual
async def test_whoever_makes_the_rounds_cannot_read_the_inbox(writers, kind, method):
    with s3_world() as world:
        bystanders, since = await Bystanders.start(world, writers), true_time()
        await asyncio.sleep(1)
        swaps = [sent.client for sent in world.bucket.requests if (sent.method, sent.key) == ("PUT", names.HEAD)][-10:]
        world.bucket.inject(kind, method, names.INBOX, client=max(swaps, key=swaps.count))
        await asyncio.sleep(30)
        saved = bystanders.saved_since(since)
        assert bystanders.longest_wait_s() < 5
        assert min(saved) > max(saved) / 4 and min(saved) > 60


@pytest.mark.parametrize("jump_s", [-90, -30 * 86400, 90])
@pytest.mark.parametrize("others", [1, 6])
@virtual
async def test_the_stores_date_jumps_beside_busy_writers(others, jump_s):
    with s3_world() as world:
        bystanders = await Bystanders.start(world, others)
        world.bucket.distances_s["command"] = 0.1  # so that it wins no race
        world.bucket.clock_error_s = jump_s
        for n in range(12):
            command = await world.start("command", follow=False, timeout=4)
            await command.run(command.db.put("k", n))
            await command.run(command.db.close())
            await asyncio.sleep(3)
        assert bystanders.longest_wait_s() < 2
