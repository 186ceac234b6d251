# wrong-49: after SIGTERM, `serve` leaves calls unanswered

State: fixed

Found by: a tester, a model.

Showed: 92 of 200 adds got no reply, one of them was saved, and `serve` exited 0.

Cause: At the timeout it cancelled whatever was left.

Fix: At the timeout it refuses the calls that have not begun. The others end in their own time, with their own answers.
It gives up only on a client that does not read, and `--stdio` then exits 141.

Cost: Ending can take a second timeout.

Test: `test_an_ending_server_refuses_what_it_has_no_time_for` in `tests/cli/test_rpc.py`.
