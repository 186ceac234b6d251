"""An open bug in reading tables."""

import io
from contextlib import suppress

from open_bugs import expect, open_bug

from bucketlog import InvalidInput
from bucketlog_lab.simulation import virtual


@open_bug("local-03")
@virtual
async def test_a_tsv_whose_quoted_cell_looks_like_rows_is_not_split(world):
    a = await world.start("a")
    with suppress(InvalidInput):
        imported = await a.db.import_file(io.BytesIO(b'id\tnote\tz\nb\t"p\tq\nr\ts"\ty\n'), key="id")
        expect(imported.records == 1, "one row became two records")
