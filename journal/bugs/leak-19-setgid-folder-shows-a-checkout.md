# leak-19: a checkout in a setgid folder can be read by its whole group

State: fixed

Found by: a tester, a model.

Showed: Under a umask of 022, `.bucketlog/` had the mode 2750.

Cause: It was made with 0770, and the umask took only the group's right to write.

Fix: A group that may not write in a new checkout may not enter it. An export's draft is also private until it has the
mode of the file that it replaces. Existing checkouts are left alone, since their owners may have set that mode on
purpose.

Test: `test_a_setgid_folder_shares_a_checkout_only_under_a_umask_that_lets_the_group_write` in
`tests/checkout/test_group_checkouts.py`.
