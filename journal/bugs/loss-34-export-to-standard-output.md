# loss-34: `export -o -` gave no records, and `-o /dev/stdout` wiped a file

State: fixed

**Found by** the `clients` and `field` testers, both models.

**Showed.** `-o - > f` made a file named `-`. `-o /dev/stdout >> f` replaced `f`.

**Cause.** Both were taken for ordinary paths, and the second was resolved to the file behind it.

**Fix.** Both mean standard output. Any path that names an open descriptor is added to, and never replaced.

**Cost.** None known.

**Test.** `test_an_export_to_standard_output_by_name_adds_only_the_records`.
