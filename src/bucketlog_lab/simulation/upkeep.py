"""Activities that reshape the log. Snapshots, merges and collection also happen unasked."""

import io
import json

from bucketlog_lab.simulation import records
from bucketlog_lab.simulation.client import Activity, Client


async def snapshot(client: Client) -> None:
    with client.operation("snapshot"):
        await client.node.db.snapshot(full=client.rng.random() < 0.2)


async def collect(client: Client) -> None:
    with client.operation("gc"):
        keep_s = client.rng.choice((0, 0, 5, None))
        client.stage.is_history_shortened |= keep_s is not None
        await client.node.db.gc(keep_history=keep_s, remember=keep_s is not None and client.rng.random() < 0.3)


async def verify(client: Client) -> None:
    with client.operation("verify"):
        await client.node.db.verify(bucket=client.rng.random() < 0.5)


async def rewind(client: Client) -> None:
    await client.rewind(records.recent_commit(client))


async def import_records(client: Client) -> None:
    keys = [f"bulk/{client.rng.randrange(40)}" for _ in range(client.rng.randint(1, 20))] + [records.some_key(client)]
    rows = {key: client.new_id() for key in keys}
    file = io.BytesIO("".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in rows.items()).encode())
    await client.write(lambda id: client.node.db.import_file(file, message=id), put=rows)


async def impatient_reset(client: Client) -> None:
    await records.impatiently(client.rng.choice((rewind, import_records))(client), client.rng.expovariate(2))


ACTIVITIES: dict[str, Activity] = {
    "snapshot": snapshot,
    "collect": collect,
    "verify": verify,
    "rewind": rewind,
    "import": import_records,
    "impatient reset": impatient_reset,
}
