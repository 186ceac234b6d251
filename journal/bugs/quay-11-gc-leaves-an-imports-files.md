# quay-11: `gc` leaves a killed import's files on the disk

State: fixed

Found by: a tester, a model.

Showed: 41 MB stayed in `.bucketlog/imports`.

Cause: Every collection spared work that was under a day old.

Fix: One that someone asked for removes all but a running import's.

Cost: An import that is run again after `gc` starts afresh.

Test: `test_gc_removes_abandoned_work_at_once`.
