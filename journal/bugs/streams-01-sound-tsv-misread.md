# streams-01: a sound TSV with an empty last column was misread

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** A cell of two lines became two records, with exit 0. The same table as CSV was refused.

**Cause.** The first fixes of wrong-23 and wrong-24. One let a line lack the header's unnamed columns and still look
like a row. The other took the closing quote on a cell's second line for a stray one.

**Fix.** A row's lines are compared with that row's own width, and a quote is stray only outside a quoted cell. Of
30,000 generated tables none is misread, and 75 are refused for wrong-23's rule about spaces.

**Cost.** None known.

**Test.** `test_a_sound_table_with_an_empty_last_column_is_read_as_written`.
