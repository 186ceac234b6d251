# loss-69: a yes to discarding commits lets 503s drop a job's output

State: fixed

Found by: a tester, a model.

Showed: After the yes, reads under `output/` got 503. `recover --to` exited 0 without the output.

Cause: One flag allowed both discarding commits and doing without any object that could not be read.

Fix: `--discard` and the yes cover only commits. An unread object must be named with `--without`, as the error says.

Cost: A script that used `--discard` for a rotted object must name it.

Test: `test_agreeing_to_discard_commits_drops_no_unread_output`, in `tests/copies/test_waivers.py`.
