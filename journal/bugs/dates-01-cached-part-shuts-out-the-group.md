# dates-01: a part from a member's cache shuts the group out of a shared checkout

State: fixed

Found by: a tester of the fixes, a model.

Showed: After a restore by a member who had another checkout of the store, the others' commands exited with 1.

Cause: Parts come from the cache by hard link, and keep their group and mode. The default ACL of hang-28's fix made it
commoner, by taking away others' right to read.

Fix: A part that the folder's group could not read is copied.

Cost: Such a part takes its space twice.

Test: `test_a_part_from_a_members_other_checkout_is_open_to_the_group`, in `tests/checkout/test_group_checkouts.py`.
