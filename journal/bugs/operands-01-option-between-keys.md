# operands-01: an option between two keys is a usage error

State: fixed

Found by: a model, using `get` with several keys.

Showed: On Python 3.11, `get a --json b` exited with 2, for "one word too many". So did `add KEY --json 5` and `show 7 --json PREFIX`.

Cause: argparse fills optional operands from the first run of words, and leaves them empty if it is too short.

Fix: The options are parsed first, and the operands from what is left.

Test: `test_an_option_may_stand_between_operands`, in `tests/cli/test_cli_parsing.py`.
