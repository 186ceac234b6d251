"""A peer's user on an empty disk: `python -m ...cold_client PEER CASE URL KEY VALUE`. It prints its answer as JSON."""

import asyncio
import sys

from bucketlog_lab.bench.peers.systems import Delta, slate_location


async def main(peer: str, case: str, url: str, key: str, value: str) -> bytes:
    if peer == "delta":
        await (table := Delta()).open(url, create=False)
        await table.commit({key: value.encode()})
        return b"null"
    from slatedb import uniffi

    if case == "read":
        builder = uniffi.DbReaderBuilder(*slate_location(url))
        builder.with_reader_mode(uniffi.ReaderMode.FOLLOW_LATEST())  # its quickest, which writes no checkpoint
        found = await (db := await builder.build()).get(key.encode())
    else:
        db, found = await uniffi.DbBuilder(*slate_location(url)).build(), None
        await (await db.put(key.encode(), value.encode())).await_durable()
    await db.shutdown()
    return found or b"null"


if __name__ == "__main__":
    print(asyncio.run(main(*sys.argv[1:])).decode())
