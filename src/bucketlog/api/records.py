"""Reads records by key, as plain values or as a caller's own type."""

from collections.abc import Awaitable, Iterable, Sequence
from functools import lru_cache, partial
from typing import TYPE_CHECKING, Any

import msgspec

from bucketlog.api.results import Record
from bucketlog.api.typed_values import unrounded
from bucketlog.checkout import Checkout
from bucketlog.errors import InvalidInput
from bucketlog.local.view import LocalView
from bucketlog.protocol.documents import MAX_COMMIT_BYTES, decode_value, encode_key
from bucketlog.protocol.numbers import read_fraction
from bucketlog.protocol.records import Entry

if TYPE_CHECKING:
    from bucketlog.history.past import Past


@lru_cache(maxsize=256)
def _decoder_of(type: Any) -> msgspec.json.Decoder[Any]:
    try:
        return msgspec.json.Decoder(type, float_hook=read_fraction)
    except TypeError as error:
        raise InvalidInput(f"No record can be read as {type!r}: {error}.") from None


def decode_as(type: Any, key: str, value: bytes) -> Any:
    try:
        return unrounded(value, _decoder_of(type))
    except (StopIteration, StopAsyncIteration) as error:  # from the type's own code. It would pass for a scan's end
        raise InvalidInput(f"Reading the value of {key!r} as its type raised {error!r}.") from error
    except msgspec.ValidationError as error:
        raise InvalidInput(f"The value of {key!r} does not fit {getattr(type, '__name__', type)}: {error}.") from None


def record_of(key: str, entry: Entry | None, commit: int, lineage: str, type: Any) -> Record:
    if entry is None:
        return Record(key, None, 0, commit, lineage)
    value, version = entry
    return Record(key, decode_value(value) if type is None else decode_as(type, key, value), version, commit, lineage)


def get_record(checkout: Checkout, key: str, max_staleness: float | None, type: Any = None) -> Awaitable[Record]:
    reader = partial(read_record, key=key, encoded_key=encode_key(key), type=type)
    return checkout.read(reader, max_staleness, may_be_thin=True)


def read_record(view: LocalView, key: str, encoded_key: bytes, type: Any = None) -> Record:
    return record_of(key, view.get(encoded_key), view.position.commit, view.position.lineage.hex(), type)


class KeyList:
    """Keys in their caller's order. Each is read once, in key order, so that neighbours share their blocks."""

    def __init__(self, keys: Iterable[str], type: Any) -> None:
        if isinstance(keys, str | bytes) or not isinstance(keys, Iterable):
            raise InvalidInput("`keys` must be a list of keys.")
        self.keys, self._type = list(keys), type
        self._encoded = list(map(encode_key, self.keys))
        self._sorted = sorted(set(self._encoded))

    def read(self, view: LocalView) -> list[Record]:
        return self._records(view.get_many(self._sorted), view.position.commit, view.position.lineage.hex())

    async def read_past(self, past: "Past") -> list[Record]:
        from bucketlog.history.past import TooLarge

        try:
            return self._records(await past.entries(self._sorted), past.commit, past.lineage.hex())
        except TooLarge:
            raise InvalidInput(f"Those records hold over {MAX_COMMIT_BYTES >> 20} MiB. Ask for fewer.") from None

    def _records(self, entries: Sequence[Entry | None], commit: int, lineage: str) -> list[Record]:
        pairs = zip(self._sorted, entries, strict=True)
        found = {key: record_of(key.decode(), entry, commit, lineage, self._type) for key, entry in pairs}
        return [found[key] for key in self._encoded]
