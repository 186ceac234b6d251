# reader-04: a second file's byte-order mark becomes part of a key

State: fixed

Found by: a tester, a model.

Showed: Two of Excel's files with no header were joined and imported. The second's first key began with an invisible mark,
so `get` did not find it.

Cause: Only a mark at the start of the stream is removed.

Fix: A CSV row that starts with one is refused, as a line of JSON is. Removing it could change a quoted cell. A first fix
also refused a mark inside quotes, as a tester, a model, found (twice-04).

Cost: Joined files with marks must be imported apart. For a mark under cp1252, see [wrong-59](wrong-59-mark-under-cp1252.md).

Test: `test_a_later_byte_order_mark_becomes_part_of_no_key_or_name`.
