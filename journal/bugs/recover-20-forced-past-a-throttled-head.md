# recover-20: `recover --to --force` drops the commits of a `head` that is only throttled

State: fixed

Found by: a developer, a model, from a tester's lead.

Showed: While reads of the old place's `head` failed, `recover --to --force` from a checkout that was behind exited 0
without the commits that only `head` held. It called that `head` damaged.

Cause: `--force` speaks for a place that is lost, and a failed read was taken for that.

Fix: If the place lists a `head` whose ETag is not the checkout's, it exits 7 unless it is given `--discard`. The report
names every `head` that it could not read.

Cost: A `head` that has rotted on MinIO needs both options.

Test: In `tests/copies/test_left_out.py`, `test_a_forced_recovery_takes_the_rest_of_a_place_whose_head_cannot_be_read`
and the next.
