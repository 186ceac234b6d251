"""What can go wrong with a mirror: its requests fail, or its objects are changed behind the product's back."""

from random import Random
from typing import Any, Final

from bucketlog_lab.store.control import StoreControl
from bucketlog_lab.store.faults import Fault

FAILURES: Final[dict[str, dict[str, Any]]] = {
    "lost": {"kind": "no_bucket"},
    "unreachable": {"kind": "outage"},
    "silent": {"kind": "hang"},
    "frozen": {"kind": "slow_down", "method": "PUT"},
    "written late": {"kind": "late_write", "method": "PUT", "probability": 0.5, "seconds": 3},
    "garbled": {"kind": "corrupt_body", "probability": 0.4},
    "without sessions": {"kind": "internal", "method": "SESSION"},
    "without listings": {"kind": "hang", "method": "LIST"},
}


class MirrorFaults:
    """For all that the store's directory bucket holds."""

    def __init__(self, store: StoreControl, rng: Random) -> None:
        self._store = store
        self._rng = rng
        self._root = store.express_url("")

    def failure(self, name: str, client: str | None = None) -> Fault:
        return Fault(prefix=self._root, client=client, **FAILURES[name])

    def objects(self) -> dict[str, bytes]:
        return {url: body for url in self._store.list(self._root) if (body := self._store.read(url))}

    def put_back(self, objects: dict[str, bytes]) -> None:
        for url, body in objects.items():
            self._store.write(url, body)

    def wipe(self) -> None:
        for url in self._store.list(self._root):
            self._store.delete(url)

    def damage(self) -> None:
        """Near each object's end, which is the part that polls read."""
        for url, body in self.objects().items():
            damaged = bytearray(body)
            damaged[-self._rng.randint(1, min(len(body), 400))] ^= 1 << self._rng.randrange(8)
            self._store.write(url, bytes(damaged))
