# lead-41: `AWS_SECURITY_TOKEN` is ignored, and a relative `AWS_CONFIG_FILE` is lost at a `chdir`

State: fixed

**Found by** a tester, a model, who left both as leads. Tests then showed them.

**Showed.** Requests went without the token. After a `chdir`, a new handle on the bucket found no `endpoint_url`, and so took AWS
for its server.

**Cause.** Only the token's newer name was read. The AWS files are read again at each refresh, by the path as it was given.

**Fix.** The older name serves if the newer is unset. botocore prefers the older, but that would change the token of a program
that sets both and works today. The variables that name files are made absolute when the bucket is opened.

**Tests.** `test_the_older_name_of_the_session_token_is_read` and `test_a_relative_config_file_outlasts_a_change_of_folder`.
