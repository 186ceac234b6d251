"""A front answers as the store itself would."""

import asyncio
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from signed_http import ask
from support.minio_server import s3_client

from bucketlog_lab.store import Fault, SiteLink, StoreControl
from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.s3.parsing import address
from bucketlog_lab.store.server.backends import RemoteObjects
from bucketlog_lab.store.server.channel import Channel
from bucketlog_lab.store.server.coordinator import Coordinator
from bucketlog_lab.store.server.ports import bound_socket
from bucketlog_lab.store.server.tallies import Tallies
from bucketlog_lab.store.settings import EXPRESS_BUCKET, Settings


@contextmanager
def serving(*arguments):
    command = [sys.executable, "-m", "bucketlog_lab", "store", *arguments, "--port=0", "--workers=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield StoreControl(process.stdout.readline().partition(" at ")[2].partition(". ")[0]), process
        finally:
            process.terminate()


@pytest.fixture
def machines(tmp_path):
    with bound_socket("127.0.0.1", 0) as reserved:
        joining = f"--fronts-port={reserved.getsockname()[1]}"
        with (
            serving("serve", f"--folder={tmp_path / 'store'}", joining) as store,
            serving("front", f"--endpoint={store[0].endpoint}", joining) as front,
        ):
            yield store, front


def test_a_front_shares_the_objects_faults_and_counts_and_stops_with_the_store(machines):
    (store, stores_process), (front, fronts_process) = machines
    etag = ask(store, "PUT", key := store.url("key"), b"x" * 100_000).headers["ETag"]
    assert ask(front, "GET", key, headers={"Range": "bytes=-3"}).body == b"xxx"
    for body in (large := b"y" * 100_000), large, b"x" * 100_000:  # a front keeps these
        etag = ask(store, "PUT", key, body).headers["ETag"]
        assert [ask(front, "GET", key).body for _ in range(2)] == [body, body]
        assert ask(front, "GET", key, headers={"If-None-Match": etag}).status == 304
    with ThreadPoolExecutor(8) as pool:
        swaps = pool.map(lambda n: ask((store, front)[n % 2], "PUT", key, b"%d" % n, {"If-Match": etag}), range(8))
    assert sorted(answer.status for answer in swaps) == [200] + [412] * 7
    assert store.stats().requests("PUT") == front.stats().requests("PUT") == 12

    writer, reader = s3_client(store.environ()), s3_client(front.environ())
    for body in b"one", b"two":
        writer.put_object(Bucket=EXPRESS_BUCKET, Key="copy", Body=body)
        assert reader.get_object(Bucket=EXPRESS_BUCKET, Key="copy")["Body"].read() == body

    store.set_faults([Fault("slow_down")])
    assert ask(front, "GET", key).code == "SlowDown"
    stores_process.terminate()
    assert fronts_process.wait() == 1


@pytest.mark.parametrize("leaves_after_joining", [False, True])
def test_only_a_front_that_has_joined_and_is_still_there_is_waited_for(tmp_path, leaves_after_joining):
    async def visit(store, port):
        channel = Channel(lambda *_: link.shutdown(socket.SHUT_RDWR), lambda: None)
        with socket.create_connection(("127.0.0.1", port)) as link:
            if leaves_after_joining:
                await channel.connect(link.dup())
                await channel.call("join", "a")
            for _ in range(2):
                await asyncio.to_thread(store.set_faults, [Fault("slow_down")])

    with bound_socket("127.0.0.1", 0) as reserved:
        port = reserved.getsockname()[1]
        with serving("serve", f"--folder={tmp_path}/store", f"--fronts-port={port}") as (store, _):
            asyncio.run(visit(store, port))
            assert ask(store, "GET", store.url("key")).code == "SlowDown"


async def test_reads_share_only_a_call_that_leaves_after_they_came():
    calls = []

    class Store:
        def call(self, name, argument):
            calls.append(asyncio.get_running_loop().create_future())
            return calls[-1]

    async def begin_read():
        address(request := Request("GET", f"/{EXPRESS_BUCKET}/copy".encode(), {}, b"", 0))
        task = asyncio.create_task(objects.perform(request, is_limited=True))
        await asyncio.sleep(0)
        return task

    objects = RemoteObjects(Store())
    first, *later = [await begin_read() for _ in range(3)]
    calls[0].set_result((200, "", b"old"))
    assert (await first).body == b"old"
    calls[1].set_result((200, "", b"new"))
    assert [(await read).body for read in later] == [b"new", b"new"]
    assert len(calls) == 2


async def test_fronts_together_imitate_no_more_than_the_whole_link(tmp_path):
    (tmp_path / "bodies").mkdir()
    coordinator, answers = Coordinator(tmp_path, Tallies(1), Settings(links={"far": SiteLink(0.2, 1e6)})), []
    for front in "a", "a", "b", "b":
        coordinator._on_call("join", front, answers.append)
    assert answers[-1][1].settings.links == {"far": SiteLink(0.2, 5e5)}


def test_a_directory_bucket_may_be_named_in_the_host():
    address(request := Request("GET", b"/a/b", {"host": f"{EXPRESS_BUCKET}.store:9000"}, b"", 0))
    assert (request.bucket, request.key, request.is_express) == (EXPRESS_BUCKET, "a/b", True)
