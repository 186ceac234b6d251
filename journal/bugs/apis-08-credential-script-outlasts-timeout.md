# apis-08: a hung credential script holds up the exit

State: fixed

Found by: the tester of the clients, a model.

Showed: `get --timeout 2` printed its error in time, and exited only after 60 s.

Cause: Only the script was killed. Its tool kept the pipe open, and the process waited for the thread that read it.

Fix: That thread reads in steps, and ends once nobody wants the answer.

Cost: None known.

Test: `test_a_credential_script_whose_tool_hangs_does_not_hold_up_the_exit`, in `tests/cli/test_cli_identity.py`.
