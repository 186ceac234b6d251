"""A scan's records as Arrow's batches. Only this module and Parquet's export need pyarrow."""

from collections.abc import Callable
from functools import partial
from typing import Any, Final
from weakref import WeakKeyDictionary

from bucketlog.errors import InvalidInput
from bucketlog.queries.arrow_buffers import Buffers, buffers_of
from bucketlog.queries.endings import all_of
from bucketlog.queries.search import Source
from bucketlog.queries.tabular import DECIMAL_DIGITS, ColumnType, Digits, Shape

try:
    import pyarrow as pyarrow
except ImportError as error:
    raise InvalidInput(
        "Arrow and Parquet need pyarrow, which bucketlog's extra `arrow` has: pip install pyarrow"
    ) from error

_ARROW_TYPES: Final = {
    "null": "null",
    "text": "string",
    "bool": "bool",
    "int": "int64",
    "float": "float64",
    "json": "string",
}

_shapes: WeakKeyDictionary[Source, Shape] = WeakKeyDictionary()  # DuckDB asks for a stream several times in a query


def arrow_reader(source: Source, between_batches: Callable[[], object] = bool) -> Any:
    """A `RecordBatchReader`."""
    shape = _shapes[source] = _shapes.get(source) or _shape_of(source, between_batches)
    types = map(_arrow_type, shape.names, shape.types, map(shape.decimals.get, shape.names))
    schema = pyarrow.schema(list(zip(shape.names, types, strict=True)))
    laid_out = source.map(partial(buffers_of, shape))
    batches = (_record_batch(schema, rows, columns) for rows, columns in laid_out if between_batches() or rows)
    return pyarrow.RecordBatchReader.from_batches(schema, all_of([batch] for batch in batches))


def arrow_stream(source: Source, requested_schema: object) -> object:
    """For Arrow's C interface, in which a name ends at its first NUL."""
    reader = arrow_reader(source)
    if cut := next((name for name in reader.schema.names if "\0" in name), None):
        raise InvalidInput(f"Arrow cannot name the field {cut[:80]!r}, which has a NUL. Choose others with fields=.")
    return reader.__arrow_c_stream__(requested_schema)


def _shape_of(source: Source, between_batches: Callable[[], object]) -> Shape:
    shape = Shape.of(source, between_batches)
    return shape._replace(decimals=shape.digits(source, between_batches))


def _arrow_type(name: str, type: ColumnType, digits: Digits | None) -> Any:
    if digits is None:
        return _ARROW_TYPES[type]
    if sum(digits) > DECIMAL_DIGITS:
        raise InvalidInput(
            f"Arrow and Parquet would round the numbers of {name[:80]!r}, which together span over {DECIMAL_DIGITS} "
            "digits. Export as CSV or JSON Lines, or choose other fields with --fields, or fields=."
        )
    return pyarrow.decimal128(DECIMAL_DIGITS, digits.places)


def _record_batch(schema: Any, rows: int, columns: list[Buffers]) -> Any:
    arrays = [
        pyarrow.Array.from_buffers(type, rows, [None if each is None else pyarrow.py_buffer(each) for each in buffers])
        for type, buffers in zip(schema.types, columns, strict=True)
    ]
    return pyarrow.RecordBatch.from_arrays(arrays, schema=schema)
