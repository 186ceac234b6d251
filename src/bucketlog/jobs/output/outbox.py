"""Shared output that was not in the bucket when its attempt ended. It waits in the checkout for any of its runners."""

import asyncio
import math
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt, Error
from bucketlog.history.outputs import checked_output
from bucketlog.jobs.ledger import ledger
from bucketlog.jobs.output import output
from bucketlog.local.disk import entries, replace_file
from bucketlog.local.view import LocalView
from bucketlog.tasks import Flag

_RETRY_S: Final = 30.0


class Unsent(Struct, frozen=True):
    id: str
    generation: int
    runner: str  # a recovery may give a generation again
    objects: dict[str, bytes]  # by the last part of the key, with the end last

    def is_wanted(self, view: LocalView) -> bool:
        attempts = entry.show(0).attempts if (entry := ledger.load(view, self.id)) else []
        return any((it.generation, it.runner) == (self.generation, self.runner) for it in attempts)


class Outbox:
    """One runner's. Two that send the same file store the same bytes."""

    def __init__(self, checkout: Checkout) -> None:
        self._checkout, self._folder = checkout, output.unsent_folder(checkout)
        self._added, self._has_tried = Flag(), asyncio.Event()

    async def add(self, unsent: Unsent) -> None:
        def write() -> None:
            self._folder.mkdir(exist_ok=True)
            replace_file(self._folder / str(unsent.generation), msgspec.msgpack.encode(unsent), "draft")

        await self._checkout.env.offload(write)
        self._has_tried.clear()
        self._added.set()

    async def keep_sending(self) -> None:
        while True:
            self._added.clear()
            is_empty = await self._send_all()
            if not await self._added.wait(0):
                self._has_tried.set()
                await self._added.wait(math.inf if is_empty else _RETRY_S)

    async def wait_until_tried(self) -> None:
        """A throw-away checkout has no next runner."""
        await self._has_tried.wait()

    async def _send_all(self) -> bool:
        """False at the first failure. The order varies, so that one file cannot keep the rest back."""
        with suppress(Error, OSError):
            paths = [path for path in entries(self._folder) if not path.suffix]
            for path in self._checkout.env.random.sample(paths, len(paths)):
                if unsent := await self._checkout.env.offload(partial(_read, path)):
                    await self._send(unsent)
                path.unlink(missing_ok=True)
            return True
        return False

    async def _send(self, unsent: Unsent) -> None:
        """It looks after the last upload too, so that it puts back nothing of a job that has been deleted."""
        checkout, prefix = self._checkout, output.prefix_of(unsent.id, unsent.generation)
        stored = {entry.key for entry in await checkout.client.whole_listing(prefix)}
        left = [name for name in unsent.objects if prefix + name not in stored]
        while await checkout.read(unsent.is_wanted, 0):
            if not left:
                return
            await output.upload(checkout, prefix + left[0], unsent.objects[left.pop(0)])
        await output.delete_shared_of_pruned(checkout, output.folder_of(unsent.id))


def _read(path: Path) -> Unsent | None:
    """None if another runner has sent it, or if it is damaged, in which case readers keep their mark."""
    with suppress(FileNotFoundError, ValueError, Corrupt):
        unsent = msgspec.msgpack.decode(path.read_bytes(), type=Unsent)
        for name, body in unsent.objects.items():
            checked_output(name, body)
        return unsent
    return None
