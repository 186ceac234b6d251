# leak-11: an erased value stayed in the checkout

State: fixed

**Found by** the `local` tester, a model.

**Showed.** `gc` exited 0 and left it, beside an idle program, its forked workers, or on a half-full disk.

**Cause.** A database that does not follow kept the files that it had last read, and a forked child shared that lock.
The rewrite waited for twice the copy's size to be free, and said nothing.

**Fix.** Such a database looks at the local state every 15 s, and a forked child drops what it inherits. The next
command then deletes the files. The rewrite needs the copy's size, and an erasure that lacks it raises `Unfinished`.

**Cost.** None known.

**Test.** `test_an_erasure_reaches_a_checkout_that_an_idle_program_has_open`,
`test_an_idle_forked_worker_keeps_no_erased_record` and
`test_an_erasure_needs_only_the_copys_size_free_and_says_so_if_it_lacks_that`.
