"""A scan's records as Arrow's batches. Only this module and Parquet's export need pyarrow."""

from collections.abc import Callable
from functools import partial
from typing import Any, Final
from weakref import WeakKeyDictionary

from bucketlog.errors import InvalidInput
from bucketlog.questions.arrow_buffers import Buffers, buffers_of
from bucketlog.questions.endings import all_of
from bucketlog.questions.search import Source
from bucketlog.questions.tabular import Shape

try:
    import pyarrow as pyarrow
except ImportError as error:
    raise InvalidInput(
        "Arrow and Parquet need pyarrow, which bucketlog's extra `arrow` has: pip install pyarrow"
    ) from error

_ARROW_TYPES: Final = {"text": "string", "bool": "bool", "int": "int64", "float": "float64", "json": "string"}

_shapes: WeakKeyDictionary[Source, Shape] = WeakKeyDictionary()  # DuckDB asks for a stream several times in a query


def arrow_reader(source: Source, between_batches: Callable[[], object] = bool) -> Any:
    """A `RecordBatchReader`."""
    shape = _shapes[source] = _shapes.get(source) or Shape.of(source, between_batches)
    laid_out = source.map(partial(buffers_of, shape))
    schema = pyarrow.schema(zip(shape.names, map(_ARROW_TYPES.get, shape.types), strict=True))
    batches = (_record_batch(schema, rows, columns) for rows, columns in laid_out if between_batches() or rows)
    return pyarrow.RecordBatchReader.from_batches(schema, all_of([batch] for batch in batches))


def arrow_stream(source: Source, requested_schema: object) -> object:
    """For Arrow's C interface, in which a name ends at its first NUL."""
    reader = arrow_reader(source)
    if cut := next((name for name in reader.schema.names if "\0" in name), None):
        raise InvalidInput(f"Arrow cannot name the field {cut[:80]!r}, which has a NUL. Choose others with fields=.")
    return reader.__arrow_c_stream__(requested_schema)


def _record_batch(schema: Any, rows: int, columns: list[Buffers]) -> Any:
    arrays = [
        pyarrow.Array.from_buffers(type, rows, [None if each is None else pyarrow.py_buffer(each) for each in buffers])
        for type, buffers in zip(schema.types, columns, strict=True)
    ]
    return pyarrow.RecordBatch.from_arrays(arrays, schema=schema)
