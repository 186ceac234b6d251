# dates-01: a part from a member's cache shuts others out of a shared checkout

State: open

Found by: a tester, a model.

Showed: In a shared checkout, a read by a member who has another checkout of that store can leave files that the others
cannot open.

Cause: Parts come from the cache by hard link, and keep the group and mode of the checkout that downloaded them. Between
two shared checkouts it came with the fix to hang-28.

No fix has been made. Meanwhile: Set `BUCKETLOG_CACHE=off` for a shared checkout.

Test: none. It was shown on real processes, and has not yet been staged in a test.
