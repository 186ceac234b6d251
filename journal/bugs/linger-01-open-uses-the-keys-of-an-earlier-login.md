# linger-01: an open just after a join uses the keys of an earlier login

For a second, `open` can take over the client of a join on demand. Only the environment variables had to match. A program that joined,
wrote other keys to its credentials file and opened the checkout went on with the join's keys.

The AWS files and logins must now also be as they were when the join began. A `credential_process` is not run again to compare its answer.

Test: `test_an_open_uses_the_keys_that_the_file_has_by_then`.
