# reader-08: a `credential_process` whose expiry ends in `UTC` is refused

State: fixed

Found by: a tester, a model.

Showed: Every command exited 7, with a program that the AWS CLI and c3467f6 accept.

Cause: The shortcut past botocore read only ISO dates.

Fix: It uses dateutil, as botocore does.

Cost: That import, in commands that use such a program. Not timed. A `Version` of `1.0`, for `1`, is still refused.

Test: `test_a_programs_expiry_may_be_written_as_the_aws_tools_allow`.
