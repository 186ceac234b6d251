"""Erases from the machine's cache. Each user of a checkout has their own, which only they can reach."""

import os
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_hexdigest

from bucketlog.local.disk import add_flag, entries
from bucketlog.local.files import Files
from bucketlog.local.machine_cache import machine_cache, private_folder
from bucketlog.local.shared_tables import SharedTables
from bucketlog.local.state import CopyState


class CachePurges:
    """Whoever purges the checkout leaves a flag for their cache, and so tells the others that theirs are due.

    The cache has a flag too, for a checkout that joins later, and has nothing of its own to purge.
    """

    def __init__(self, files: Files) -> None:
        self._files = files
        self._folder = files.folder / "purged"
        self._done_round = 0

    def is_due(self, state: CopyState) -> bool:
        if self._done_round < (purged_round := state.purged_round):
            with suppress(OSError):
                flags = [path.name for path in entries(self._folder) if path.name.startswith(f"{purged_round}-")]
                if flags and self._flag(purged_round) not in flags:
                    return True
                if folder := self._flags_in_cache(state):
                    rounds = [int(path.name) for path in entries(folder) if path.name.isdecimal()]
                    if max(rounds, default=0) < purged_round:
                        return True
            self._done_round = purged_round
        return False

    def purge(self, round: int) -> None:
        shared = SharedTables(self._files)
        if (offer := shared.offer(self._files.state().position.store_id)) and offer.folded_round < round:
            shared.withdraw(offer)  # it names each table's first and last keys
        for pool in machine_cache(self._files.env, self._files.folder), self._files.shared.pool:
            if pool:
                pool.trim(0)
        self._files.piece_cache(self._files.state()).erase_before(round)
        self._done_round = round
        _replace_flags(self._folder, self._flag(round), round)
        if folder := self._flags_in_cache(self._files.state()):
            _replace_flags(folder, str(round), round)

    def _flags_in_cache(self, state: CopyState) -> Path | None:
        """By lineage, since a rehearsal has the store's id, and later rounds."""
        folder = private_folder(self._files.env, "bucketlog-purged")
        return folder and folder / f"{state.position.store_id.hex()}-{state.position.lineage.hex()}"

    def _flag(self, round: int) -> str:
        cache = os.fsencode(f"{os.geteuid()}:{self._files.env.cache_folder()}")
        return f"{round}-{xxh3_64_hexdigest(cache)}"


def _replace_flags(folder: Path, flag: str, round: int) -> None:
    add_flag(folder, flag)
    with suppress(OSError, ValueError):
        for path in entries(folder):
            if int(path.name.partition("-")[0]) < round:
                path.unlink()
