# loss-32: a second import of a rewound stream lacked records

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** After a timeout and `seek(0)`, the second import succeeded with 16,132 records missing.

**Cause.** The first import's thread was told to stop, but was not waited for, and read one more block from the caller's
stream.

**Fix.** A cancelled import or export that was lent a seekable stream waits for its thread, for up to the timeout. A
pipe is not waited for, since it can block for ever and cannot be read twice.

**Cost.** Cancelling takes as long as the read under way.

**Test.** `test_a_cancelled_call_has_let_go_of_its_file_when_it_raises`.
