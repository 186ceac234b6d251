# other-18: the manual's way to share a checkout with a group does not work

State: fixed

Found by: the `connector` and `local` testers, all models.

Showed: A second member of the group could not use a checkout in a folder with the setgid bit.

Cause: By reading: SQLite makes its files without the group's right to write, whatever the umask.

Fix: The state file that replaced SQLite follows the umask.

Cost: None known.

Test: `test_a_checkout_in_a_groups_folder_is_open_to_that_group` in `tests/api/test_opening.py`.
