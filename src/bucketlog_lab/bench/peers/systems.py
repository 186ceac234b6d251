"""Each system as its own documentation has it used, with default settings."""

import asyncio
import itertools
import os
import random
from typing import Any, Protocol

from msgspec import json

Records = dict[str, bytes]
REQUEST_TIMEOUT_S = 10.0


class System(Protocol):
    async def open(self, url: str, create: bool) -> None: ...

    async def commit(self, records: Records) -> None: ...

    async def commits_stored(self) -> int: ...


class PlainLoop:
    """Read one object, swap it, and back off after a lost race. It keeps no history, and uses bucketlog's client."""

    async def open(self, url: str, create: bool) -> None:
        # Not at the top: these are private, and a product of another commit may keep them elsewhere.
        from bucketlog.bucket import interface, s3
        from bucketlog.environment import Environment

        self._replies = interface
        self._bucket = s3.S3Bucket(url, Environment())
        if create:
            await self._bucket.put("log", json.encode([0, {}]), replaces=interface.CREATE, timeout_s=REQUEST_TIMEOUT_S)

    async def commit(self, records: Records) -> None:
        for attempt in itertools.count():
            if isinstance(current := await self._bucket.get("log", timeout_s=REQUEST_TIMEOUT_S), self._replies.Fetched):
                body = json.encode([json.decode(current.body)[0] + 1, records])
                reply = await self._bucket.put("log", body, replaces=current.etag, timeout_s=REQUEST_TIMEOUT_S)
                if isinstance(reply, self._replies.Stored):
                    return
            await asyncio.sleep(random.uniform(0, min(2.0, 0.05 * 2**attempt)))

    async def commits_stored(self) -> int:
        current = await self._bucket.get("log", timeout_s=REQUEST_TIMEOUT_S)
        if not isinstance(current, self._replies.Fetched):
            raise OSError(f"the plain loop's object cannot be read: {current}")
        return int(json.decode(current.body)[0])


class Delta:
    """Appends through a table that stays open. Its calls block, so it has one task a process."""

    async def open(self, url: str, create: bool) -> None:
        import deltalake

        if create:
            kind = deltalake.schema.PrimitiveType
            schema = deltalake.Schema(
                [deltalake.Field("key", kind("string")), deltalake.Field("value", kind("binary"))]
            )
            deltalake.DeltaTable.create(url, schema, storage_options=_object_store_options())
        self._table = deltalake.DeltaTable(url, storage_options=_object_store_options())

    async def commit(self, records: Records) -> None:
        import deltalake
        from arro3.core import Array, DataType, Table

        keys, values = Array(list(records), DataType.string()), Array(list(records.values()), DataType.binary())
        deltalake.write_deltalake(self._table, Table.from_pydict({"key": keys, "value": values}), mode="append")

    async def commits_stored(self) -> int:
        return int(self._table.version())


class Slate:
    """Durable writes. SlateDB allows one writing process, so its writers are tasks."""

    async def open(self, url: str, create: bool) -> None:
        from slatedb import uniffi

        self._db: Any = await uniffi.DbBuilder(*slate_location(url)).build()

    async def commit(self, records: Records) -> None:
        from slatedb import uniffi

        batch = uniffi.WriteBatch()
        for key, value in records.items():
            batch.put(key.encode(), value)
        await (await self._db.write(batch)).await_durable()

    async def commits_stored(self) -> int:
        from slatedb import uniffi

        rows, records = (
            await self._db.scan(uniffi.KeyRange(start=None, start_inclusive=True, end=None, end_inclusive=True)),
            0,
        )
        while await rows.next() is not None:
            records += 1
        return records // 3


def slate_location(url: str) -> tuple[str, Any]:
    from slatedb import uniffi

    bucket, _, prefix = url.removeprefix("s3://").partition("/")
    builder = uniffi.ObjectStoreBuilder(uniffi.ObjectStoreType.S3)
    for name, value in (_object_store_options() | {"aws_bucket": bucket}).items():
        builder.with_config(name, value)
    return prefix.rstrip("/"), builder.build()


def _object_store_options() -> dict[str, str]:
    """For the Rust crate that both peers use."""
    return {
        "aws_endpoint": os.environ["AWS_ENDPOINT_URL"],
        "aws_region": "us-east-1",
        "aws_access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
        "aws_secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
        "aws_allow_http": "true",
        "aws_conditional_put": "etag",
    }
