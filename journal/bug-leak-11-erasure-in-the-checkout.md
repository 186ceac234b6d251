# leak-11: erasure in the checkout

State: open

Found by: the `local` tester, a model.

Showed: An erased value stays in a checkout that an idle program has open, or whose disk is over half full, and `gc`
exits 0.

Cause: `local/compaction.py` puts off the purge while another process has the old files open, or while less than twice
the copy's size is free, and nothing reports that.

No fix has been made. Meanwhile: Close the program or free space, then `sync`.

Test: `test_an_erasure_reaches_a_checkout_that_an_idle_program_has_open`,
`test_an_erasure_reaches_a_checkout_on_a_disk_that_is_short_of_room`, in `tests/known_issues/`, expected to fail.
