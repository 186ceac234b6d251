# other-50: a listing that ends by closing its connection is not read

State: fixed

Found by: a tester, a model.

Showed: `init` failed behind a proxy that sent neither a length nor chunks.

Cause: Every such reply was taken to be cut short.

Fix: A successful listing may end so, since its XML shows whether it is whole. Other replies still may not.

Cost: None.

Test: `test_a_listing_that_ends_with_its_connection_is_read_only_if_whole`.
