# leak-17: an error printed part of the proxy's password

State: fixed

**Found by** the `connector` tester, a model.

**Showed.** A password that ends in `#` was shown, but for that character.

**Cause.** botocore's error quotes an address that it cannot parse.

**Fix.** Errors about the proxy, and those that botocore only passes on, are not quoted.

**Cost.** None known.

**Test.** `test_no_message_shows_the_proxys_password`.
