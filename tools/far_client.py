"""Times writes and lease renewals over TLS, 200 ms from the test store with its `s3` profile.

Each checkout has a store of its own and writes now and then, as an engineer does. The store closes a connection
that has been idle for 20 s. Usage: python tools/far_client.py [SECONDS]
"""

import asyncio
import os
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from bucketlog import aio
from bucketlog.bucket.s3 import S3Bucket
from bucketlog_lab.store import LocalStore

ROUND_TRIP_S = 0.2
CHECKOUTS = 20
times_s = defaultdict(list)
relays = []  # the loop holds its tasks only weakly


async def carry(reader, writer, delay_s, not_before):
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            not_before = max(not_before + 1e-3, loop.time())
            loop.call_at(not_before + delay_s, writer.write, data)
    loop.call_at(max(not_before + 1e-3, loop.time()) + delay_s, writer.close)


async def relay(port, round_trip_s, tls=None):
    async def serve(reader, writer):
        relays.append(asyncio.current_task())
        connected_at = asyncio.get_running_loop().time() + round_trip_s  # TCP's handshake
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        with suppress(asyncio.CancelledError):
            await asyncio.gather(
                carry(reader, far_writer, round_trip_s / 2, connected_at),
                carry(far_reader, writer, round_trip_s / 2, 0),
            )

    return (await asyncio.start_server(serve, "127.0.0.1", 0, ssl=tls)).sockets[0].getsockname()[1]


def time_renewals():
    put = S3Bucket.put

    async def timed(self, key, body, *, replaces, timeout_s):
        began_at = time.monotonic()
        reply = await put(self, key, body, replaces=replaces, timeout_s=timeout_s)
        if key.startswith("leases/") and replaces != "*":
            times_s["renewal"].append(time.monotonic() - began_at)
        return reply

    S3Bucket.put = timed


async def engineer(url, folder, seconds, is_awake=True):
    await aio.init(url, folder, timeout=120)
    async with aio.open(folder, follow=is_awake) as db:
        end_at = time.monotonic() + seconds
        while time.monotonic() < end_at:
            if is_awake:
                await db.get("k")
            await asyncio.sleep(random.uniform(5, 30))
            began_at = time.monotonic()
            await db.put("k", began_at)
            times_s["write, polling" if is_awake else "write, not polling"].append(time.monotonic() - began_at)
        assert (await db.get("k")).value == began_at


async def holder(url, folder, seconds):
    await aio.init(url, folder, timeout=120)
    async with aio.open(folder) as db, db.lease("job"):
        await asyncio.sleep(seconds)


async def measure(store, scratch, seconds):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=far -out cert -keyout key"
    extensions = "-addext subjectAltName=IP:127.0.0.1 -addext keyUsage=digitalSignature,keyCertSign"
    subprocess.run(f"{command} {extensions}".split(), cwd=scratch, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(scratch / "cert", scratch / "key")
    port = await relay(await relay(urlsplit(store.endpoint).port, 0, tls), ROUND_TRIP_S)
    os.environ.update(store.environ(), AWS_CA_BUNDLE=str(scratch / "cert"), BUCKETLOG_CACHE="off")
    os.environ["AWS_ENDPOINT_URL"] = os.environ["AWS_ENDPOINT_URL_S3"] = f"https://127.0.0.1:{port}"
    roles = [engineer, partial(engineer, is_awake=False)] * CHECKOUTS + [holder] * (CHECKOUTS // 2)
    for number in range(len(roles)):
        (scratch / str(number)).mkdir()
    await asyncio.gather(*(role(store.url(str(n)), scratch / str(n), seconds) for n, role in enumerate(roles)))


if __name__ == "__main__":
    time_renewals()
    with tempfile.TemporaryDirectory() as scratch, LocalStore(Path(scratch, "store")) as store:
        store.set_profile("s3")
        store.set_idle_close(20)
        asyncio.run(measure(store, Path(scratch), float(sys.argv[1]) if sys.argv[1:] else 180))
    for name, samples in sorted(times_s.items()):
        cuts = [1000 * cut for cut in statistics.quantiles(samples, n=100, method="inclusive")]
        print(f"{name}: {len(samples)} samples", *(f"p{p} {cuts[p - 1]:.0f} ms" for p in (25, 50, 90, 99)), sep=", ")
