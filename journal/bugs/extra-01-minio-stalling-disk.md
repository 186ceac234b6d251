# extra-01: MinIO stalling disk

State: partly fixed

Found by: the project's own check from outside.

Showed: On a disk that stalled for seconds, MinIO 2025-01-20 once accepted two swaps of one version, and saved writes
were lost. Checkouts that were ahead diverged, and the rest went on without those commits.

Cause: Suspected: MinIO frees a key's lock when the client hangs up. See [the account](../promise-check.md#minio-on-a-stalling-disk).
That is the server's fault, and has not been seen again. Ours was to trust one reply, and keep the rounds nowhere else.

Fix: That of [loss-51](loss-51-stale-swap-on-minio.md). Of two successors of one round only one can be reported or
built on, the next writer stops the store, and `recover` keeps every saved write. Until that writer comes, a new checkout
can read the older log. A server that also overwrites a spare in spite of `If-None-Match` would defeat it.

Cost: See loss-51.

Later: Testers found gaps in this fix: spares-03 and spares-04.

Test: `test_a_swap_that_the_server_applies_over_later_ones_loses_no_saved_write` in `tests/replica/test_spares.py`. In
`tests/replica/test_spares_on_minio.py` a proxy applies the swap late, since no real stall has done it again.

Still open: A server that ignores the conditions of both a swap and its spare lets two writers win. Only the virtual
bucket has been made to do that. If its listings are still true, each maker could store a second spare under a name of
its own, and then list that round: of two rivals, at least one would see the other. That was not built, since it adds a
PUT and then a LIST to every round. The test is in `tests/known_issues/test_open_second_stores.py`.
