# stalls-13: an object that has gone is never overwritten on a server that answers 412

State: fixed

Found by: a model, reading the code.

Showed: On a simulated server that refuses `If-Match` for a missing key with a 412, as SeaweedFS does,
`BucketClient.overwrite` never stored the object.

Cause: `BucketClient.swap` turns to creating an object only after a 404 for its PUT.

Fix: It does so too when the read after a 412 gives a 404. If that was false, the creation's own condition fails.

Cost: None.

Test: `tests/bucket/test_overwriting.py`.
