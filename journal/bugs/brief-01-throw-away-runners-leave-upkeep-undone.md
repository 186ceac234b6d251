# brief-01: throw-away runners leave long upkeep undone for ever

State: fixed

Found by: a developer, a model, by reading.

Showed: On the virtual bucket, brief runners on demand made no snapshot that took over 5 s, expired no large prefix and
pruned no large ledger.

Cause: Each left such work to others for longer than it lived, or gave it up after 5 s. A process that it leaves behind
dies with its machine.

Fix: A runner that ends by itself finishes the upkeep that it has begun, and whatever is overdue. It prunes at once if
the store's mark is three hours old. The first to pass pruning by writes that mark, so that later ones can tell.

Cost: In a fleet with no steady checkout, a runner now and then stays for as long as a snapshot or a sweep takes. A
checkout on demand notes the due time of a large prefix even if that proves empty.

Test: `test_a_throw_away_runner_finishes_an_overdue_snapshot` and
`test_a_throw_away_runner_expires_records_that_it_must_download` in `tests/maintenance/test_overdue_upkeep.py`, and
`test_a_brief_runner_prunes_a_large_ledger_once_nobody_else_has_come` in `tests/on_demand/test_on_demand_jobs.py`.
