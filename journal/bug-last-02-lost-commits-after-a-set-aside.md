# last-02: an open program puts lost commits back after `join --set-aside`

State: open

Found by: a tester of the last fixes, a model.

Showed: If `join --set-aside` follows a rollback within seconds, a program that is still open can put the lost commits
into the new copy.

Cause: By reading: the machine's cache still has news from before the rollback, and the new copy takes it.

No fix has been made. Meanwhile: End such programs first.

Test: none. It was shown on real processes, and has not yet been staged in a test.
