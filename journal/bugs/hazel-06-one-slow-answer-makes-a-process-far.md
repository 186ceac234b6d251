# hazel-06: one slow answer made a background process sleep for up to an hour

State: fixed

Found by: the tester `hazel`, a model. 0.3.0 has it too.

Showed: Its first request took 0.8 s, on a machine 5 ms from the bucket. After 200 s there was no snapshot, and no other process there could take over.

Cause: It judged its distance once, by that one answer, and then left the work to nearer checkouts.

Fix: It reads `head` again as it waits, at doubling intervals, and stops waiting once it has proved to be near.

Cost: Up to a dozen reads by a process that is far.

Test: `test_only_a_process_whose_answers_stay_slow_waits_for_nearer_ones`, in `tests/maintenance/test_overdue_upkeep.py`.
