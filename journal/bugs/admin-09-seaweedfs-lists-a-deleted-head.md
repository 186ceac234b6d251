# admin-09: on SeaweedFS, `recover` cannot mend a deleted `head` that is still listed

State: fixed

Found by: a tester, a model.

Showed: With versioning turned on after `init`, `recover` exited 7 for good.

Cause: The server lists the version from before versioning beneath its delete marker, and `head` counts as missing only
if the listing lacks it.

Fix: After a whole timeout of 404s, `recover --discard` takes it for missing. It creates `head` with `If-None-Match`, so
one that is there after all stays.

Cost: It waits for that timeout.

Test: `test_a_head_that_is_listed_and_never_found_is_replaced_on_request_if_it_is_gone`, in
`tests/copies/test_recovery_surveys.py`.
