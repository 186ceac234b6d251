"""The stores that the peers start cold in."""

from bucketlog import aio
from bucketlog_lab.bench.peers.systems import Delta, slate_location
from bucketlog_lab.fleet import Link

CASES = {"slatedb": ("read", "write"), "delta": ("write",)}


async def create(_: Link, task: tuple[str, str, str]) -> None:
    """SlateDB gets the checkout's records. An append to a Delta table reads none, so that is left empty."""
    peer, url, checkout = task
    if peer == "delta":
        return await Delta().open(url, create=True)
    from slatedb import uniffi

    db = await uniffi.DbBuilder(*slate_location(url)).build()
    async with aio.open(checkout, follow=False) as source:
        for keys, values, _versions in (await source.scan()).raw_batches():
            batch = uniffi.WriteBatch()
            for key, value in zip(keys, values, strict=True):
                batch.put(key, value)
            await db.write(batch)
    await db.flush_with_options(uniffi.FlushOptions(flush_type=uniffi.FlushType.MEM_TABLE))
    await db.shutdown()
