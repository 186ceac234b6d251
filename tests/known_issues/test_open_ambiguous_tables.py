"""Open bugs in which a damaged table is imported, since its bytes are also those of a sound one."""

import io
from contextlib import suppress

from open_bugs import expect, open_bug

from bucketlog import InvalidInput
from bucketlog_lab.simulation import virtual


async def expect_refusal_or(world, table, is_right):
    db = (await world.start("a", follow=False)).db
    with suppress(InvalidInput):
        await db.import_file(io.BytesIO(table), key="id")
        rows = {record.key: record.value async for record in db.scan()}
        expect(is_right(rows), f"it stored {rows}")


@open_bug("lead-21")
@virtual
async def test_a_table_that_is_cut_in_its_last_cell_is_not_imported(world):
    await expect_refusal_or(world, b"id,price\n1,950\n2,1250\n"[:-3], lambda rows: not rows)


@open_bug("lead-10")
@virtual
async def test_a_second_files_header_with_other_names_is_no_record(world):
    await expect_refusal_or(world, b"id,name\na,Ann\n" + b"code,town\nb,Rome\n", lambda rows: "code" not in rows)


@open_bug("wrong-22")
@virtual
async def test_an_unquoted_comma_in_every_row_shifts_no_cell(world):
    table = b"id,price,stock,note\n1,1,950,7,\n2,1,250,4,\n"
    await expect_refusal_or(world, table, lambda rows: str(rows["2"]["stock"]) == "4")


@open_bug("wrong-23")
@virtual
async def test_stray_quotes_swallow_no_rows_that_alone_have_spaces(world):
    table = b'id,item\n0,nail\n1,"pipe\n2, nut\n3, bolt 12"\n4,washer\n'
    await expect_refusal_or(world, table, lambda rows: len(rows) == 5)


@open_bug("local-03")
@virtual
async def test_a_tsv_cell_with_a_comma_keeps_the_quotes_of_its_text(world):
    table = b'id\tnote\na\t"Yes, please"\n'
    await expect_refusal_or(world, table, lambda rows: rows["a"]["note"] == '"Yes, please"')


@open_bug("ivy-03")
@virtual
async def test_a_quoted_carriage_return_is_kept_where_rows_end_in_one(world):
    db = (await world.start("a")).db
    await db.import_file(io.BytesIO(b'id,v\r1,"a\rb"\r'), format="csv", key="id")
    expect((stored := (await db.get("1")).value["v"]) == "a\rb", stored)
