"""The schemas that a bucketlog.toml names, and the records that already break one."""

import threading
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from bucketlog.checkout import Checkout
from bucketlog.config_file import read_prefix_setting, read_text
from bucketlog.errors import InvalidInput
from bucketlog.local.view import LocalView
from bucketlog.local.workers import until
from bucketlog.protocol.documents import encode_text
from bucketlog.protocol.expiry import ranges_of
from bucketlog.protocol.schemas import Schema, compiled
from bucketlog.protocol.write_rules import SchemaRef, WriteRules
from bucketlog.snapshots.folding import in_thread

_MOST_BYTES: Final = 1 << 20


class Schemas(NamedTuple):
    refs: dict[str, SchemaRef]  # by prefix
    texts: dict[SchemaRef, bytes]


def read_schemas(path: Path | None) -> Schemas:
    schemas = Schemas({}, {})
    for prefix, (place, file) in (read_prefix_setting(path, "schema") if path else {}).items():
        encode_text(prefix, "prefix")
        if not (path and isinstance(file, str) and file) or "\0" in file:
            raise InvalidInput(f'{place}: `schema` must name a file, as in `schema = "schemas/issue.json"`.')
        source = read_text(path.parent / file, _MOST_BYTES)
        try:
            compiled(text := msgspec.json.format(source.encode(), indent=-1))
        except (ValueError, RecursionError) as error:
            raise InvalidInput(
                f"{place}: {file} is not a JSON Schema that can be used: {error}",
                advice="It must be whole in one file, and its patterns cannot look around, refer back or be huge.",
            ) from None
        schemas.refs[prefix] = ref = SchemaRef.of(file, text)
        schemas.texts[ref] = text
    return schemas


def spell_schema(ref: SchemaRef | None) -> str | None:
    return f"{ref.file} ({ref.hash[:8]})" if ref else None


async def count_misfits(checkout: Checkout, schemas: Schemas, prune: bool) -> dict[str, int]:
    """For each prefix whose schema is new or changed."""

    async def count() -> dict[str, int]:
        view = await checkout.read(lambda view: view, 0)
        before = WriteRules.of(view).schemas
        after = schemas.refs if prune else before | schemas.refs
        return {
            prefix: await in_thread(
                checkout, partial(_misfits, view, compiled(schemas.texts[ref]), ranges_of(after, prefix))
            )
            for prefix, ref in schemas.refs.items()
            if before.get(prefix) != ref
        }

    return await checkout.repairing(count) if schemas.refs else {}


def _misfits(view: LocalView, schema: Schema, ranges: list[tuple[bytes, bytes]], stop: threading.Event) -> int:
    batches = (batch for start, end in ranges for batch in until(stop, view.stream(start, end)))
    return sum(schema.fault(value) is not None for batch in batches for value in batch.values if value)
