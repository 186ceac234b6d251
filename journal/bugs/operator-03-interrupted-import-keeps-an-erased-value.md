# operator-03: an erased value stayed in what an interrupted import had left

State: fixed

**Found by** the `operator` tester, a model.

**Showed.** It was in `.bucketlog/imports/` after `gc --keep-history 0`.

**Cause.** That folder holds parts folded from the whole store, and was swept only after a day.

**Fix.** Any checkout that purges its copy, as history is dropped, deletes it too.

**Cost.** An interrupted import starts afresh if history has been dropped since.

**Test.** `test_what_an_interrupted_import_left_is_erased_too`.
