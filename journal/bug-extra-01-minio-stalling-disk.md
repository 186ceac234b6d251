# extra-01: MinIO stalling disk

State: open

Found by: the project's own check from outside.

Showed: On a disk that stalled for seconds, MinIO 2025-01-20 once accepted two swaps of one version, and saved writes
were lost.

Cause: Suspected: MinIO frees a key's lock when the client hangs up. A swap now keeps its connection until it is
answered, but a process that ends still hangs up. See [the account](promise-check.md#minio-on-a-stalling-disk).

No fix has been made. Meanwhile: Give MinIO a disk of its own. If checkouts diverge, `recover` from the one furthest
ahead.

Test: none. It was seen once, and could not be made to happen again.
