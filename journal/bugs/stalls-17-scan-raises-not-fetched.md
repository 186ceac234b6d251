# stalls-17: an awaited scan on demand raised `NotFetched`

State: fixed

Found by: the promise check, once, and later by seed 73 of the simulation on demand at 1481c297.

Showed: It was awaited, so it should have fetched what it lacked. The first sighting left no traceback, so that it had
this cause is likely, but not shown.

Cause: An awaited scan fetched its range into the machine's cache, and then read it from there. Any checkout of the
machine may empty that cache. In seed 73 a neighbour erased it, since history had been dropped, after the scan had
fetched its first pieces. A plain `for` on the event loop cannot fetch them again. The simulation reads with
`async for`, which in a real process fetches again on a thread, but it has no threads, so it stood for a plain `for`.
`view.fetch` had the same fault.

Fix: What is fetched for a reader that cannot wait belongs to that reader. Its view pins the pieces in memory, until the
view is dropped. The bound is 64 MiB, and beyond it only the cache has them, as the manual says. With this change alone,
seed 73 passes at 1481c297, and the erasure still falls within the scan.

Rejected: A second pass, to check that all is still there, leaves the time between the `await` and the last record.
Keeping decoded records costs several times the memory, and does not serve filters or `view.get`.

Left: By reading only, two narrow cases can still raise it: another reader gives a shared view new tables after a
collection, or `view.fetch` finds a key's page already decoded, so that it pins nothing, and both copies are then dropped.

Test: `test_an_awaited_scan_keeps_what_it_has_fetched_though_the_cache_loses_it` and
`test_a_view_keeps_what_it_was_told_to_fetch_until_it_is_dropped`, in `tests/on_demand/test_on_demand_reads.py`.
