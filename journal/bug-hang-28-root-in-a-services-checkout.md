# hang-28: root's command leaves files that a service's runner cannot use

State: partly fixed

**Found by:** the `field` tester, a model.

**Showed:** After root had run `doctor` or `status` in its checkout, the runner exited with 1 and ran nothing.

**Cause:** Even a read makes files, and root's were its own.

**Fix:** Root is refused in another user's checkout, unless a file that it makes there belongs to that user, or their
group can write it. Handing each file over was rejected: a kill between the two steps leaves the same state.

**Cost:** An administrator needs `sudo -u`, and a container that mounts a user's checkout needs `--user`.

**Test:** `tests/checkout/test_folder_faults.py`,
`test_root_makes_no_file_in_another_users_checkout_that_its_owner_could_not_use`.

**Still open.** In a checkout that a group shares, a member whose umask is 022 makes folders that the others cannot
write. In `tests/known_issues/`, `test_a_member_of_a_checkouts_group_makes_no_folder_that_the_others_cannot_write` is
expected to fail.
