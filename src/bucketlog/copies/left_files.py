"""Fetches the bytes that only a former home holds, since its objects may be deleted once it is retired."""

from collections.abc import Mapping
from functools import partial
from pathlib import Path

from bucketlog.bucket.client import BucketClient, DamagedObject, Missing, logger
from bucketlog.checkout import Checkout
from bucketlog.errors import Unavailable
from bucketlog.files.downloads import read_piece, save_as
from bucketlog.history.reading import replanning
from bucketlog.local.disk import disk_errors, sync
from bucketlog.protocol import files, names
from bucketlog.protocol.files import File
from bucketlog.protocol.head import Head
from bucketlog.stored_log.live_files import live_files
from bucketlog.stored_log.snapshots import live_tables
from bucketlog.tasks import run_each, unreported


async def fetch_left_files(checkout: Checkout, old: BucketClient, stranded: Mapping[File, str], folder: Path) -> bool:
    """The store gets those of its own that it lacks, and the folder the `stranded`. False if that gets none."""
    client = checkout.client

    async def find_live(head: Head) -> set[str]:
        return await live_files(client, head, await live_tables(client, head.index.snapshots))

    async def copy(key: str) -> None:
        try:
            await client.overwrite(key, files.wrap_piece(key, await read_piece(old, key)))
        except (Missing, DamagedObject) as error:
            logger.warning("Part of a file is lost at both places. %s", error.problem)

    async def save(file: File) -> None:
        try:
            await save_as(checkout, partial(read_piece, old), stranded[file], file, folder / file.id, unreported)
        except (Unavailable, DamagedObject) as error:
            if not isinstance(error, DamagedObject) and not isinstance(error.__cause__, Missing):
                raise
            logger.warning("The stranded file %r is lost. %s", stranded[file], error.problem)

    if live := await replanning(checkout, find_live):
        listed = {entry.key for entry in await client.whole_listing(names.FILES)}
        await run_each([key for id in sorted(live) for key in files.piece_keys(id) if key not in listed], copy)
    if not (left := [file for file in stranded if file.id not in live]):
        return False
    with disk_errors(folder):
        folder.mkdir(exist_ok=True)
        await run_each(left, save, 4)
        for each in folder, folder.parent:
            await checkout.env.offload(partial(sync, each))
    return True
