# hang-28: one user's files shut another out of a checkout

State: fixed

Found by: the `field` tester, a model.

Showed: After root had run `doctor` or `status` in its checkout, the runner exited with 1 and ran nothing. In a checkout
that a group shared, a member whose umask was 022 made folders that the others could not write.

Cause: Even a read makes files, and they took their maker's owner, group and umask.

Fix: A user is refused in another's checkout, unless a file that they make there belongs to its owner, or its group can
write it. Where the group may write, `local/group.py` gives the folders the setgid bit and a default ACL, under which no
umask applies. Handing each file over was rejected: a kill between the two steps leaves the same state.

Cost: An administrator needs `sudo -u`, and a container that mounts a user's checkout needs `--user`. Without ACLs,
members still need a umask of 002.

Test: `test_root_makes_no_file_in_another_users_checkout_that_its_owner_could_not_use` in
`tests/checkout/test_folder_faults.py`, and `tests/checkout/test_group_checkouts.py`.
