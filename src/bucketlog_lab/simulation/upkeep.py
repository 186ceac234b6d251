"""Activities that reshape the log, or read and undo its past. Snapshots, merges and collection also happen unasked."""

import io
import json
from collections.abc import Collection

from bucketlog.errors import Corrupt
from bucketlog_lab.simulation import records
from bucketlog_lab.simulation.client import Activity, Client


async def snapshot(client: Client) -> None:
    with client.operation("snapshot"):
        made = await client.node.db.snapshot(full=client.rng.random() < 0.2)
        client.stage.snapshot_commit = max(client.stage.snapshot_commit, made.commit)


async def collect(client: Client) -> None:
    with client.operation("gc"):
        keep_s = client.rng.choice((0, 0, 5, None))
        client.stage.is_history_shortened |= keep_s is not None
        erases_to, remember = client.stage.snapshot_commit, keep_s is not None and client.rng.random() < 0.3
        done = await client.node.db.gc(keep_history=keep_s, remember=remember)
        if keep_s == 0 and done.oldest_commit < erases_to and not client.stage.was_bucket_lost:
            client.stage.fail("erased value kept", f"history begins at {done.oldest_commit}, and not at {erases_to}")


async def verify(client: Client) -> None:
    with client.operation("verify"):
        try:
            await client.node.db.verify(bucket=client.rng.random() < 0.5)
        except Corrupt as error:
            if not _names_only_lost_output(error, client.stage.lost_outputs):
                raise


def _names_only_lost_output(error: Corrupt, lost: Collection[str]) -> bool:
    """A rollback took those objects, so `verify` is right to miss them."""
    problems = [line for line in str(error).splitlines() if line.startswith("- ")]
    are_all_shown = f"The bucket has {len(problems)} problem" in str(error)
    return are_all_shown and all(any(f"{key} (404" in line for key in lost) for line in problems)


async def rewind(client: Client) -> None:
    await client.rewind(records.recent_commit(client))


async def import_records(client: Client) -> None:
    keys = [f"bulk/{client.rng.randrange(40)}" for _ in range(client.rng.randint(1, 20))] + [records.some_key(client)]
    rows = {key: client.new_id() for key in keys}
    file = io.BytesIO("".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in rows.items()).encode())
    await client.write(lambda id: client.node.db.import_file(file, message=id), put=rows)


async def _some_commit(client: Client) -> int | None:
    """One that has a list of changes."""
    with client.operation("log"):
        entries = await client.node.db.log(after=max(0, records.recent_commit(client) - 1), limit=1, brief=True)
    return next((entry.commit for entry in entries if entry.went_back_to is None), None)


async def revert(client: Client) -> None:
    if commit := await _some_commit(client):
        await client.revert(commit, skip_changed=client.rng.random() < 0.5)


async def see_the_past(client: Client) -> None:
    await client.scan_at(records.some_prefix(client), records.recent_commit(client))
    if commit := await _some_commit(client):
        await client.show(commit)


async def impatient_reset(client: Client) -> None:
    await records.impatiently(client.rng.choice((rewind, import_records))(client), client.rng.expovariate(2))


ACTIVITIES: dict[str, Activity] = {
    "snapshot": snapshot,
    "collect": collect,
    "verify": verify,
    "rewind": rewind,
    "import": import_records,
    "revert": revert,
    "see the past": see_the_past,
    "impatient reset": impatient_reset,
}
