# leak-17: proxy password

State: open

Found by: the `connector` tester, a model.

Showed: An error can print a proxy's password that holds `#`.

Cause: `bucket/ask_botocore.py` quotes botocore's error, which quotes the address that it could not parse.

No fix has been made. Meanwhile: Percent-encode it in `HTTP_PROXY`.

Test: `test_no_message_shows_the_proxys_password`, in `tests/known_issues/`, expected to fail.
