# alias-03: `doctor` says that an alias takes no writes, though it does

State: fixed

Found by: a tester of the list of endpoints, a model, before any release had the fault.

Showed: In a checkout that was writing through a second name for the server, `doctor` warned of a copy.

Cause: It did not read what the checkout had noted.

Fix: With no URL, it does. It still warns until the checkout's first write or `status` has made the test.

Test: `test_doctor_knows_a_name_that_the_checkout_has_shown_to_be_an_alias`, in `tests/cli/test_cli_copies.py`.
