# bend-01: a program that exits with no free descriptor can die of SIGABRT

State: fixed

Found by: CI.

Showed: hang-46's test failed once, with "libgcc_s.so.1 must be installed for pthread_exit to work".

Cause: A daemon thread that wakes while Python exits is ended with `pthread_exit`, and a database has such threads. glibc
loads libgcc_s at the first such call, and aborts if it cannot open the file.

Fix: On Linux, the library is loaded with the process's first client of a bucket.

Cost: An import of `ctypes`, which took 2.5 ms.

Test: `test_a_program_with_no_free_descriptor_does_not_abort_if_a_thread_wakes_as_it_exits` in `tests/api/test_raw_errors.py`
wakes a thread at that moment. Without the fix it gives the same message.
