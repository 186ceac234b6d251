# other-50: a listing that ends by closing its connection is not read

State: fixed

Found by: a tester, a model.

Showed: `init` failed behind a proxy that sent neither a length nor chunks.

Cause: Every such reply was taken to be cut short.

Fix: Any of the server's own documents may end so, if its XML is whole: a listing, a setting, a deletion's result or a refusal. An object's bytes still may not. The first fix covered only listings.

Cost: None.

Test: `test_a_listing_that_ends_with_its_connection_is_read_only_if_whole`, and the three after it.
