# tarn-01: late output that came during a backup failed it

State: fixed

Found by: the tester `tarn`, a model.

Showed: `backup` exited 7, and said that a true listing had left an object out.

Cause: The fix of ness-07 looks for late output by name too, and that can arrive between the listing and the look.

Fix: An object that is found counts as hidden only if a later listing lacks it too.

Test: `test_a_backup_goes_on_if_it_comes_just_after_the_listing`, in `tests/copies/test_late_output.py`.
