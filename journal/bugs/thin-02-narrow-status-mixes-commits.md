# thin-02: a narrow checkout's `status` gives old leases and queues as current

State: fixed

Found by: a tester, a model, by reading.

Showed: Offline, or in an outage, `status` named commit 426, confirmed 0.02 s ago. It listed a lease that had ended and a queue that had been resumed 300 commits before, and missed one that was paused.

Cause: The commit was that of the thin rounds. The ages and problems were read from the copy beneath them.

Fix: While thin rounds are ahead and the bucket has not answered, it gives none of those, and lists the problem `unchecked`.

Test: `test_status_without_the_bucket_does_not_give_old_leases_and_queues_for_those_of_its_commit`, in `tests/narrow/test_thin_rounds.py`.
