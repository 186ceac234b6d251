"""A scan's records as Arrow's batches. Only this module and Parquet's export need pyarrow."""

from collections.abc import Callable
from functools import partial
from typing import Any, Final
from weakref import WeakKeyDictionary

from msgspec import UNSET

from bucketlog.errors import InvalidInput
from bucketlog.local.view import Columns
from bucketlog.questions.fields import encode_decimally
from bucketlog.questions.search import Source
from bucketlog.questions.tabular import ColumnType, Shape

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
    batches = (batch for batch in source.map(partial(_record_batch, shape)) if between_batches() or batch.num_rows)
    return pyarrow.RecordBatchReader.from_batches(_record_batch(shape, ([], [], [])).schema, batches)


def _record_batch(shape: Shape, batch: Columns) -> Any:
    return pyarrow.record_batch(list(map(_array, shape.columns(batch), shape.types)), names=shape.names)


def _array(column: list[Any], type: ColumnType) -> Any:
    if type in ("float", "json"):
        convert = float if type == "float" else encode_decimally
        column = [None if each is UNSET or each is None else convert(each) for each in column]
    else:
        column = [None if each is UNSET else each for each in column]
    return pyarrow.array(column, _ARROW_TYPES[type])
