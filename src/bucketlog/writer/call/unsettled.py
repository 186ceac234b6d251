"""The ids of a checkout's writes that may still land, kept on disk so that later writes can stay behind them."""

from __future__ import annotations

import fcntl
import math
import os
from collections.abc import Callable, Container
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import TYPE_CHECKING
from weakref import WeakSet

from bucketlog.environment import Environment
from bucketlog.errors import DiskError
from bucketlog.local.disk import Descriptor, add_flag, disk_errors, entries, remove_flag, sync, try_lock, unusable
from bucketlog.protocol.frames import ID_BYTES
from bucketlog.protocol.write_state import Stage
from bucketlog.writer.call.interruptions import numbers

if TYPE_CHECKING:
    from bucketlog.writer.call.pending import Write

_NO_ID = bytes(ID_BYTES)
_SERVED = ".served"


class UnsettledWrites:
    """The ids of this checkout's abandoned writes. Each is also an empty file, for a script's next command.

    A write that another process has under way for a client counts too, until that process vouches for the client.
    """

    _last_addition = object()  # by any of this process's databases

    def __init__(self, folder: Path) -> None:
        self.checkout_folder = folder
        self._folder = folder / "doubts"
        self._own: dict[bytes, None] = {}
        self._settled = folder / "settled"  # flags of those that other processes still have under way
        self.under_way = _UnderWay(folder / "sending")
        self._empty_look: tuple[int, object] = (
            0,
            None,
        )  # the number of the last that found none, and the addition before

    def add(self, id: bytes) -> bool:
        """False if the disk could not take it."""
        self._own[id] = None
        add_flag(self._folder, id.hex())
        UnsettledWrites._last_addition = object()
        return os.access(self._folder / id.hex(), os.F_OK)

    def note_end(self, write: Write) -> None:
        if write.stage is Stage.UNKNOWN and not self.add(write.id):
            self.under_way.let_go()  # so that others take its id from there, as if this process had died
            UnsettledWrites._last_addition = object()
        self.under_way.forget(write)

    def has_any(self, since: float = math.inf) -> bool:
        """It may overlook those that other processes abandoned after `since` was drawn from `numbers`."""
        number, addition = self._empty_look
        if not self._own and number > since and addition is self._last_addition:
            return False
        look = next(numbers), self._last_addition
        if self._own or self.ids():
            return True
        self._empty_look = look
        return False

    def ids(self, vouched: Container[bytes] = ()) -> list[bytes]:
        served = self.under_way.take_over(self.add)  # first, since another process that does so adds before it deletes
        ids = self._own | dict.fromkeys(
            id for id in served if id not in vouched and not os.access(self._settled / id.hex(), os.F_OK)
        )
        if not served:
            with suppress(OSError):
                for path in entries(self._settled):
                    remove_flag(self._settled, path.name)
        with disk_errors(self._folder):
            for path in entries(self._folder):
                with suppress(ValueError):
                    ids[bytes.fromhex(path.name)] = None
        return [id for id in ids if len(id) == ID_BYTES]

    def served_elsewhere(self) -> dict[bytes, int]:
        """Each with how often its process has vouched for its clients."""
        return self.under_way.take_over(self.add)

    def remove(self, id: bytes) -> None:
        with suppress(DiskError):
            if id in self.under_way.take_over(self.add):  # or a note that nobody holds would bring it back
                add_flag(self._settled, id.hex())
        self._own.pop(id, None)
        self.under_way.note_settled(id)
        remove_flag(self._folder, id.hex())


class _UnderWay:
    """A process that is killed notes nothing, so each keeps the ids that it has sent in a file that it holds a lock on.

    The file is a row of slots. A write is sent only once its id would outlast a power cut, and its id stays until it
    can no longer land, since the flags in `doubts` are never synced.
    """

    def __init__(self, folder: Path) -> None:
        self._folder, self._name = folder, str(folder)
        self._file: Descriptor | None = None
        self._file_name = ""
        self._slots: dict[Write, int] = {}
        self._free: list[int] = []
        self._unused = count()
        self._abandoned: dict[bytes, list[int]] = {}  # the slots of ids that are not yet settled
        self._taken_over: dict[str, set[bytes]] = {}  # such ids of dead processes, by their files
        self._suffix = ""
        self._notes = self._synced_notes = 0
        self._synced_name = ""
        self._vouches = 0
        self._vouch_slot: int | None = None

    @property
    def writes(self) -> list[Write]:
        return list(self._slots)

    @property
    def callers_writes(self) -> list[Write]:
        return [write for write in self.writes if not write.is_internal]

    def mark_as_served(self) -> None:
        """From now on this process writes for clients, which may die before it does."""
        if self._file and not self._suffix:
            with disk_errors(self._folder):
                (self._folder / self._file_name).rename(self._folder / (self._file_name + _SERVED))
            self._file_name += _SERVED
        self._suffix = _SERVED

    def vouch(self) -> None:
        """Says that each client with a write under way has just been seen alive."""
        if self._file:
            self._vouch_slot = next(self._unused) if self._vouch_slot is None else self._vouch_slot
            self._vouches = (self._vouches + 1) % 256  # one byte, so that no read is torn
            with suppress(OSError):
                os.pwrite(self._file.number, self._vouches.to_bytes(ID_BYTES), self._vouch_slot * ID_BYTES)

    def _new_slot(self) -> int:
        return self._free.pop() if self._free else next(self._unused)

    def note(self, write: Write, id: bytes) -> None:
        if write not in self._slots:
            self._slots[write] = self._new_slot()
        self._notes += 1
        try:
            os.pwrite((self._file or self._create(id)).number, id, self._slots[write] * ID_BYTES)
        except OSError as error:
            raise self._refusal(error) from error

    async def sync(self, env: Environment) -> None:
        """Afterwards the ids that were noted before the call would outlast a power cut."""
        file, name, notes = self._file, self._file_name, self._notes
        if file is None or notes == self._synced_notes:
            return

        def sync_all() -> None:
            sync(file)
            if name != self._synced_name:
                with suppress(FileNotFoundError):  # the checkout has been deleted
                    sync(self._folder)
                    sync(self._folder.parent)

        try:
            await env.wait_for_disk(sync_all)
        except OSError as error:
            raise self._refusal(error) from error
        self._synced_notes, self._synced_name = notes, name

    def _refusal(self, error: OSError) -> DiskError:
        return DiskError(f"Nothing was written. {unusable(self._folder, error.strerror)}")

    def forget(self, write: Write) -> None:
        if (slot := self._slots.pop(write, None)) is None:
            return
        if write.stage is not Stage.UNKNOWN:
            return self._free_slot(slot)
        self._abandoned.setdefault(write.id, []).append(slot)

    def note_settled(self, id: bytes) -> None:
        for slot in self._abandoned.pop(id, ()):
            self._free_slot(slot)
        for name, ids in list(self._taken_over.items()):
            ids.discard(id)
            self._remove_if_settled(name)

    def _remove_if_settled(self, name: str) -> None:
        if not self._taken_over[name]:
            del self._taken_over[name]
            with suppress(OSError):
                (self._folder / name).unlink()

    def _free_slot(self, slot: int) -> None:
        self._free.append(slot)
        if self._file:
            with suppress(OSError):
                os.pwrite(self._file.number, _NO_ID, slot * ID_BYTES)

    def take_over(self, add: Callable[[bytes], bool]) -> dict[bytes, int]:
        """Hand over the ids of the processes that have died. Gives those that living ones have sent for clients."""
        served: dict[bytes, int] = {}
        with disk_errors(self._folder), suppress(FileNotFoundError, NotADirectoryError):
            for name in os.listdir(self._name):
                if name != self._file_name and name not in self._taken_over and not name.startswith("."):
                    with suppress(FileNotFoundError, IsADirectoryError):
                        served |= self._take_over_file(self._folder / name, add)
        return served

    def _take_over_file(self, path: Path, add: Callable[[bytes], bool]) -> dict[bytes, int]:
        if not try_lock(path, shared=True):
            return _ids_in(path) if path.suffix == _SERVED else {}
        ids = _ids_in(path)
        if all([add(id) for id in ids]):  # noqa: C419
            self._taken_over[path.name] = set(ids)
            self._remove_if_settled(path.name)
        return {}

    def close(self) -> None:
        if self._file and not (self._slots or self._abandoned):
            with suppress(OSError):
                (self._folder / self._file_name).unlink()
        self.let_go()

    def let_go(self) -> None:
        self._file, self._file_name = None, ""

    def let_go_in_child(self) -> None:
        if self._file:
            self._file.close()  # a sync that was under way at the fork holds it for ever
        self.let_go()

    def _create(self, first_id: bytes) -> Descriptor:
        name = first_id.hex() + self._suffix
        self._folder.mkdir(exist_ok=True)
        file = Descriptor(draft := self._folder / f".{name}", os.O_WRONLY | os.O_CREAT)  # nobody may see it unlocked
        fcntl.flock(file.number, fcntl.LOCK_EX | fcntl.LOCK_NB)
        draft.replace(self._folder / name)
        self._file, self._file_name = file, name
        _locking.add(self)
        return file


def _ids_in(path: Path) -> dict[bytes, int]:
    """Each with the count of vouches, which is the last byte of a slot that is otherwise empty."""
    data = path.read_bytes()
    slots = {data[at : at + ID_BYTES] for at in range(0, len(data), ID_BYTES)}
    vouches = max((slot[-1] for slot in slots if not any(slot[:-1])), default=0)
    return dict.fromkeys(sorted(slot for slot in slots if any(slot[:-1])), vouches)


def _in_forked_child() -> None:
    """Lets go of the parent's locks, which the child would otherwise keep after the parent's death."""
    for under_way in _locking:
        under_way.let_go_in_child()


_locking: WeakSet[_UnderWay] = WeakSet()
os.register_at_fork(after_in_child=_in_forked_child)
