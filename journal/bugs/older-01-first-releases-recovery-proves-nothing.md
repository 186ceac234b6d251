# older-01: `recover` refuses a store that the first release had recovered

State: partly fixed

Found by: a model's check of each release's stores. It came with the fix of [ahead-03](ahead-03-date-hides-a-rival.md).

Showed: c3467f6 recovered a store, which then lost `head` again. `recover` exited 10 in a checkout that had every write, even after an upgrade.

Cause: That release left the older segments and snapshots in the bucket, and said what it had gone on from only in `head`. They used to be passed over for their dates.

Fix: `upgrade` names those objects in a record, and no later recovery asks about them: a healthy store had gone on without them. One that is put beside them later is still judged.
We first copied the lineages from `head` to the records. That proved the past of one recovery, but not of two, since the second had forgotten the first one's fork.

Test: `tests/compatibility/test_first_releases_recoveries.py`.

Still open: If `head` is lost before the upgrade, and those objects have not been collected, the refusal stays.
The recovery's chain is random, and its snapshot keeps no chain of its fork. So nothing ties an older object to it, and that of a rival history which was restored beside it looks the same.
Only dates or a comparison of records would pass it over, and each has lost writes. The test of this is in `tests/known_issues/test_open_needless_refusals.py`.
