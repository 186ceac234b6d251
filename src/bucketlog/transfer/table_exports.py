"""Writes records as a table, in CSV or Parquet. Each function gives the number that it wrote."""

import io
import threading
from functools import partial
from importlib import import_module
from itertools import chain
from typing import IO, Any, Final

from bucketlog.local.view import Columns
from bucketlog.local.workers import raise_if_stopped
from bucketlog.queries.search import Source
from bucketlog.queries.tabular import Shape
from bucketlog.transfer.exported_csv import cell_of, cells_of
from bucketlog.transfer.streams import write_until_stopped

_ROW_GROUP_BYTES: Final = 32 << 20


def write_csv(source: Source, stream: IO[bytes], stop: threading.Event) -> int:
    shape, count = Shape.of(source, partial(raise_if_stopped, stop)), 0
    named = zip([None, *shape.fields], shape.names, strict=True)
    header = ",".join(name if field is None else cell_of(name) for field, name in named)
    write_until_stopped(stream, stop, f"{header}\n".encode())
    for rows, lines in source.map(partial(_csv_lines, shape)):
        raise_if_stopped(stop)
        write_until_stopped(stream, stop, lines)
        count += rows
    stream.flush()
    return count


def _csv_lines(shape: Shape, batch: Columns) -> tuple[int, bytes]:
    columns = [list(map(bytes.decode, batch[0])), *shape.columns(batch[1], for_text=True)]
    rows = zip(*map(cells_of, columns), strict=True)
    return len(batch[0]), "\n".join([*map(",".join, rows), ""]).encode()


def write_parquet(source: Source, stream: IO[bytes], stop: threading.Event) -> int:
    from bucketlog.queries.arrow import arrow_reader, pyarrow

    reader, count, size = arrow_reader(source, partial(raise_if_stopped, stop)), 0, 0
    group: list[Any] = []
    # A writer adds its footer even after a failure, which would make a short file seem whole. So it gets a buffer.
    buffer = io.BytesIO()

    def drain() -> None:
        write_until_stopped(stream, stop, buffer.getvalue())
        buffer.truncate(buffer.seek(0))

    # Readers give a folder the types of its first file, and can cast nothing to null.
    schema = pyarrow.schema([(it.name, "string" if it.type == "null" else it.type) for it in reader.schema])
    with import_module("pyarrow.parquet").ParquetWriter(buffer, schema, compression="zstd") as writer:
        for batch in chain(reader, [None]):
            if batch is not None:
                group.append(batch)
                count, size = count + batch.num_rows, size + batch.nbytes
            if group and (batch is None or size >= _ROW_GROUP_BYTES):
                writer.write_table(pyarrow.Table.from_batches(group))
                group, size = [], 0
                drain()
    drain()
    stream.flush()
    return count
