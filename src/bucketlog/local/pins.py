"""Keeps in memory what was fetched for a reader that cannot wait, since any process may drop it from the cache."""

from collections.abc import Callable, Hashable
from contextvars import ContextVar
from typing import Final, TypeVar
from weakref import WeakValueDictionary

T = TypeVar("T")

_MOST_BYTES: Final = 64 << 20
_OVERHEAD_BYTES: Final = 512  # of each pin


class _Pin:
    __slots__ = ("__weakref__", "data")

    def __init__(self, data: bytes) -> None:
        self.data = data


class Pins:
    """One reader's pieces, which stay for as long as this is referenced. Past its bound, only the cache has them."""

    def __init__(self) -> None:
        self._pins: set[_Pin] = set()
        self._room = _MOST_BYTES

    def keeping(self, read: Callable[[], T]) -> T:
        """Pins each piece that `read` reads."""
        token = _pinning.set(self)
        try:
            return read()
        finally:
            _pinning.reset(token)

    def add(self, pin: _Pin) -> None:
        if pin not in self._pins and (size := len(pin.data) + _OVERHEAD_BYTES) <= self._room:
            self._pins.add(pin)
            self._room -= size


_pinning: Final[ContextVar[Pins | None]] = ContextVar("pinning", default=None)


class Pinned:
    """The pieces of one cache that some reader has pinned."""

    def __init__(self) -> None:
        self._pins: WeakValueDictionary[Hashable, _Pin] = WeakValueDictionary()

    def or_read(self, what: Hashable, read: Callable[[], bytes | None]) -> bytes | None:
        pin = self._pins.get(what)
        data = pin.data if pin else read()
        if data is not None and (pins := _pinning.get()):
            pins.add(self._pins.setdefault(what, pin or _Pin(data)))
        return data
