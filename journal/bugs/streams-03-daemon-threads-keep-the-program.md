# streams-03: a program did not exit while daemon threads kept calling

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** It was still running 15 s later. 300 calls at once also took 83 threads.

**Cause.** The first fix of hang-25 gave every piece of slow work a thread that the interpreter waits for.

**Fix.** They are daemons, and at exit only the work under way is waited for. All but work on users' streams shares 32
threads.

**Cost.** None known.

**Test.** `test_daemon_threads_that_keep_calling_do_not_keep_the_program_alive` and
`test_a_flood_of_slow_work_shares_a_few_threads`.
