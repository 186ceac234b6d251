"""Open bugs in which two servers or places both take writes."""

from contextlib import AsyncExitStack, suppress

from open_bugs import expect, open_bug
from support.lost_heads import in_step
from support.places import FAR, NEW, recover_to
from support.scripted_server import KEYS, ScriptedServer, reply
from support.second_names import noting_as_0_3_0, renamed_after_a_move, takes_writes

from bucketlog import Error, NotLive
from bucketlog.bucket.interface import Stored
from bucketlog.bucket.s3 import S3Bucket
from bucketlog.bucket.traits import Traits
from bucketlog.environment import Environment
from bucketlog.recovery import noted_home
from bucketlog_lab.simulation import virtual


async def wins(node):
    with suppress(Error):
        return bool(await node.run(node.db.put("owner", node.name, if_absent=True)))
    return False


@open_bug("loss-60")
@virtual
async def test_a_clone_under_a_listed_name_takes_no_write(world):
    (a, b), _ = await in_step(world, "a", "b")
    clone = dict(world.bucket.objects)
    assert await wins(a)
    world.bucket.objects = clone  # where that name leads on the other machine
    expect(not await wins(b), "two writers won one key")


@open_bug("extra-01")
@virtual
async def test_a_server_that_ignores_the_conditions_of_a_swap_and_its_spare_gives_one_winner(world):
    world.bucket.is_like_minio = True
    (a, b), _ = await in_step(world, "a", "b")
    await b.db.put("second", 2)
    assert await wins(a)
    world.bucket.inject("ignore_if_match", "PUT", "head")
    world.bucket.inject("ignore_if_none_match", "PUT", "lineages/")
    expect(not await wins(b), "two writers won one key")


def site_that_has_yet_to_mark():
    """One of two that have just begun to replicate. Each judges a swap by its own copy."""
    etags = ['"old"']

    def answer(request):
        if request.method == "PUT":
            assert request.headers["if-match"] == etags[-1]
            etags.append(f'"{request.body.decode()}"')
            return reply(etag=etags[-1], server="MinIO", x_amz_version_id="1")
        return reply(body=b"x", etag=etags[-1], server="MinIO")

    return ScriptedServer(answer)


@open_bug("loss-59")
async def test_two_sites_that_have_yet_to_show_their_replication_give_one_winner():
    async def swaps(body):
        async with AsyncExitStack() as stack:
            site = stack.enter_context(site_that_has_yet_to_mark())
            bucket = S3Bucket("s3://b/p", Environment(), {**KEYS, "AWS_ENDPOINT_URL": site.endpoint})
            stack.push_async_callback(bucket.close)
            bucket.traits.choose(Traits())
            await bucket.get("head", timeout_s=60)
            return isinstance(await bucket.put("head", body, replaces='"old"', timeout_s=60), Stored)

    assert await swaps(b"a")
    expect(not await swaps(b"b"), "two writers replaced one version")


@open_bug("holm-09")
@virtual
async def test_a_recovery_keeps_an_older_releases_move_and_renaming_of_the_server(world, monkeypatch):
    with monkeypatch.context() as older_release:
        older_release.setattr(noted_home, "noting", noting_as_0_3_0)
        older_release.setattr("bucketlog.copies.move.recording", lambda _: None)
        op = await renamed_after_a_move(world, loses_head=False)
    await world.machine("b").nodes[0].db.upgrade()
    world.bucket.place(NEW).delete("head")
    with suppress(NotLive):
        await recover_to(op, NEW)
        expect(await takes_writes(world, FAR, NEW), "its only endpoint was unlisted")
