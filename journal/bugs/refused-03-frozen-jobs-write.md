# refused-03: the test of a frozen job's handed-off write failed in CI

State: fixed

Found by: CI.

Showed: `test_a_jobs_write_lands_once_if_the_job_is_frozen_for_an_outage` failed once. It was mended as a race in the
test. Neither that output nor the earlier test survives, so a model that had not written it judged the present one.

Cause: By the test's own comment, the outage must begin before the swap takes effect, or a poll may bring the verdict.

Fix: The outage now begins while the swap is held. The test demands one attempt, a printed sum of 5 and a stored sum of 5.
Its six cases passed in each of 20 runs on a busy machine. A command that ignores its host's write and sends its own
fails four of them, with a sum of 10. In the other two the command never takes the write back.

It had one gap: the held swap always landed. A command that reported a cancelled write as saved passed all six. Three new
cases have the swap refused, and that mutant fails the two in which the command takes the write back.

Cost: None.

Test: That one, in `tests/cli/test_cli_hand_off.py`.
