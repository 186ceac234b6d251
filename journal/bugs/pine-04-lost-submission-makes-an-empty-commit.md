# pine-04: a transaction that lost the race for its job's id made an empty commit

State: fixed

Found by: the tester `pine`, a model. It came with the first fix of larch-02.

Showed: It returned that commit's number, in place of `None`.

Cause: It planned its jobs again and saved the result, though nothing was left to write.

Fix: That change was undone, with the fix of loch-05.

Test: none. The code is gone.
