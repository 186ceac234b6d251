"""Activities that store and fetch files. A file's bytes follow from its size, so any reader can check them."""

import io
import json
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random
from typing import Any
from unittest import mock

from bucketlog.files.uploads import Uploads
from bucketlog.protocol.proposals import Request
from bucketlog_lab.checker.events import Sent
from bucketlog_lab.simulation import records
from bucketlog_lab.simulation.client import Activity, Client, Stage

PIECE_BYTES = 100
_PREFIX = "key/file/"  # which rules of expiry cover


def _contents(size: int) -> bytes:
    return Random(size).randbytes(size)


def _some_key(client: Client) -> str:
    return f"{_PREFIX}{client.rng.randrange(5)}"


async def put_file(client: Client) -> None:
    key, size = _some_key(client), client.rng.choice((0, PIECE_BYTES, client.rng.randrange(4 * PIECE_BYTES)))
    if not (path := client.stage.world.folder / f"file of {size}").exists():
        try:
            path.write_bytes(_contents(size))
        except OSError:  # its disk has been filled
            return path.unlink(missing_ok=True)
    others = {f"bulk/{number}": client.new_id() for number in range(client.rng.choice((0, 0, 25)))}

    def send(id: str) -> Any:
        client.stage.file_writers[id] = client, client.now()
        return client.node.db.commit(files={key: path}, put=others, message=id)

    await client.write(send)


async def change_file_record(client: Client) -> None:
    key = _some_key(client)
    await client.commit(**client.rng.choice(({"delete": [key]}, {"patch": {key: {"label": client.new_id()}}})))


async def get_file(client: Client) -> None:
    """The witness sees to it that no bytes go too soon. A reader may still be overtaken."""
    key, at = _some_key(client), client.rng.choice((None, records.recent_commit(client)))
    with client.operation("get file"):
        found = await (client.node.db.get(key) if at is None else client.node.db.get_at(key, at))
        if "$file" not in (found.value or ()):
            return
        try:
            record = await client.node.db.get_file(key, fetched := io.BytesIO(), at=at, missing_ok=True)
        except ValueError:  # a patch has come after a deletion
            return
    if record:
        client.stage.reached["file fetched"] += 1
        if fetched.getvalue() != _contents(record.value["$file"]["size"]):
            client.stage.fail("wrong file", f"{key} at commit {record.commit} has other bytes")


@contextmanager
def recording_files(stage: Stage) -> Iterator[None]:
    """A file's record is known only once it is uploaded, so each try is recorded as a transaction's is."""
    named_in = Uploads.named_in

    def recorded(uploads: Uploads, request: Request) -> Request:
        writes = (request := named_in(uploads, request)).writes
        put = {key.decode(): json.loads(value or b"") for key, value in zip(writes.keys, writes.values, strict=True)}
        client, began_at = stage.file_writers[request.message]
        client.record(Sent, id=request.message, put=put, at=began_at)  # a rewind refuses the call from its start
        return request

    with mock.patch.object(Uploads, "named_in", recorded):
        yield


ACTIVITIES: dict[str, Activity] = {"put file": put_file, "change file record": change_file_record, "get file": get_file}
