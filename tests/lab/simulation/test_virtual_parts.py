import asyncio
import contextvars
from unittest.mock import ANY

import pytest

from bucketlog.bucket.interface import CREATE, Fetched, Hint, NotModified, Stored
from bucketlog.bucket.probe import require_conditional_writes
from bucketlog.errors import Error
from bucketlog_lab.simulation import Process, Stuck, VirtualBucket, VirtualEnvironment, run, true_time, virtual


@virtual
async def test_sleeps_and_timeouts_take_virtual_time():
    await asyncio.sleep(3600)
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(5):
            await asyncio.Event().wait()
    assert true_time() == pytest.approx(3605)


def test_a_deadlock_is_an_error():
    with pytest.raises(Stuck, match="waiting for another"):
        run(asyncio.Event().wait())


def test_an_error_dropped_by_a_background_task_fails_the_run():
    async def fail():
        raise KeyError

    async def main():
        asyncio.get_running_loop().create_task(fail())
        await asyncio.sleep(1)

    with pytest.raises(RuntimeError, match="never retrieved"):
        run(main())


@virtual
async def test_a_pause_holds_every_task_that_the_process_started():
    woke = []

    async def sleeper():
        await asyncio.sleep(2)
        woke.append(true_time())

    async def parent():
        await asyncio.create_task(sleeper(), context=contextvars.Context())

    for timers_lost_s, expected_s in ((0, 11), (10, 12)):
        process, began = Process("p"), true_time()
        task = process.spawn(parent())
        await asyncio.sleep(1)
        process.pause()
        await asyncio.sleep(10)
        process.resume(timers_lost_s)
        await task
        assert woke.pop() - began == pytest.approx(expected_s, abs=1e-3)


@virtual
async def test_a_crash_runs_no_cleanup_but_its_request_lands():
    bucket, process, cleaned = VirtualBucket(), Process("p"), []

    async def write():
        try:
            await bucket.client().put("k", b"v", replaces=CREATE, timeout_s=5)
        finally:
            cleaned.append(True)

    process.spawn(write())
    await asyncio.sleep(0.001)
    process.crash()
    await asyncio.sleep(60)
    assert (bucket.read("k"), cleaned) == (b"v", [])


@virtual
async def test_a_stopped_clock_resumes_where_it_was():
    env = VirtualEnvironment()
    before = env.now()
    env.clock.stop()
    await asyncio.sleep(45)
    env.clock.start()
    await asyncio.sleep(1)
    assert env.now() - before == pytest.approx(1, abs=1e-3)


@virtual
async def test_conditions_and_content_etags():
    client = VirtualBucket().client()
    first = await client.put("k", b"one", replaces=CREATE, timeout_s=5)
    assert (await client.put("k", b"two", replaces=CREATE, timeout_s=5)).hint is Hint.RACED
    second = await client.put("k", b"two", replaces=first.etag, timeout_s=5)
    assert await client.put("k", b"one", replaces=second.etag, timeout_s=5) == Stored(first.etag)
    assert await client.get("k", unless_etag=first.etag, timeout_s=5) == NotModified()
    assert await client.get("k", start=1, length=9, timeout_s=5) == Fetched(b"ne", first.etag, 3, modified=ANY)


@virtual
async def test_a_held_write_lands_after_its_client_gave_up():
    bucket = VirtualBucket()
    hold = bucket.inject("hold", "PUT", "head", client="a", count=1)
    reply = await bucket.client("a").put("head", b"late", replaces=CREATE, timeout_s=5)
    assert (reply.hint, bucket.read("head")) == (Hint.FAILED, None)
    hold.release()
    assert bucket.read("head") == b"late"


@virtual
async def test_short_and_empty_pages_still_list_every_key():
    bucket = VirtualBucket()
    for number in range(50):
        bucket.write(f"p/{number:02}", b"")
    bucket.inject("empty_page", probability=0.5)
    bucket.inject("short_page")
    keys, token = [], None
    while not keys or token:
        page = await bucket.client().list("p/", token=token, timeout_s=5)
        keys, token = keys + [entry.key for entry in page.entries], page.next_token
    assert keys == bucket.keys()
    assert bucket.count("LIST") > 2


@virtual
async def test_the_s3_profile_throttles_the_whole_bucket():
    bucket = VirtualBucket(profile="s3")
    replies = await asyncio.gather(*(bucket.client(str(n)).get("k", timeout_s=5) for n in range(8000)))
    assert 1500 < sum(reply.hint is Hint.THROTTLED for reply in replies) < 2500


@pytest.mark.parametrize("kind", ["ignore_if_match", "ignore_if_none_match"])
@virtual
async def test_the_probe_tells_a_sound_bucket_from_a_careless_one(kind):
    bucket = VirtualBucket()
    await require_conditional_writes(bucket.client(), VirtualEnvironment(1), 30)
    bucket.inject(kind)
    with pytest.raises(Error):
        await require_conditional_writes(bucket.client(), VirtualEnvironment(2), 30)
