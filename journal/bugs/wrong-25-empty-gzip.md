# wrong-25: a `.gz` file of 0 bytes was imported as no records

State: fixed

**Found by** the `leads` tester, a model.

**Showed.** The import exited 0.

**Cause.** Gzip was known only by its first two bytes.

**Fix.** An empty file whose name ends in `.gz` is refused as cut short.

**Cost.** None known.

**Test.** `test_a_gzip_file_cut_to_nothing_is_refused`.
