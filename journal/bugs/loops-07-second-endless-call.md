# loops-07: a call that never ends is not withdrawn if an older one is still listed

State: fixed

Found by: a reviewer of the fix for [loops-03](loops-03-endless-call-fails-later-writes.md), a model. No release had it.

Showed: Every later write on a loop raised `Unavailable` at its timeout, behind a second endless transaction. One was enough
if another loop had stopped in a transaction before it.

Cause: A write withdrew only the oldest listed run's calls. A call stays listed after it is withdrawn or overtaken.

Fix: It withdraws those of the oldest run that it had to wait for, if it was still waiting for them.

Test: `test_a_call_that_does_not_end_is_withdrawn_though_an_older_one_is_still_listed`, in
`tests/writer/test_stopped_loops.py`.
