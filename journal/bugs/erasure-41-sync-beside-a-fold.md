# erasure-41: `sync` leaves an erased value while a neighbour folds

State: fixed

Found by: a tester, a model, which searched every file after an erasure.

Showed: Two checkouts of one machine ran `bucketlog sync` at once. Both exited 0, and one still held the value.

Cause: A machine's checkouts take turns to fold. One that finds the turn taken tries again 3 s later, but by then `sync` has
exited.

Fix: `sync` waits for the turn, and then usually links the neighbour's fold. After 3 s, and a second for each 5 MB of its
tables, it takes the neighbour to be stopped and folds for itself. Folding at once would cost each checkout a copy of the store.

Test: `test_sync_erases_though_a_stopped_neighbour_has_the_turn_to_fold`.
