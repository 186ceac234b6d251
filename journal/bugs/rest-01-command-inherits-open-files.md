# rest-01: a command inherits the limit on open files that bucketlog raised for itself

State: fixed

Found by: a review by a model.

Showed: Under `ulimit -Sn 1024`, a command of `lock` or of a job had 10,240. A program that uses `select` relies on the lower one. The two limits that mark a command are the only other differences that a comparison of `/proc/self` showed, and are meant.

Cause: Opening a database raises the process's soft limit, and children inherit it.

Fix: The watchdog puts the earlier limit back just before the command starts.

Cost: A command that relied on the higher limit needs `ulimit -n` raised for its runner. A Python program's own children still inherit the raised one.

Test: `test_a_command_has_the_limit_on_open_files_that_lock_was_given`.
