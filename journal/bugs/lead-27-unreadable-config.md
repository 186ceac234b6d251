# lead-27: an AWS config that cannot be read is taken for an empty one

State: fixed

**Found by** reading the code. A developer, a model, then showed it in a process that resolves the address and sends nothing.

**Showed.** With `endpoint_url` in a `~/.aws/config` that the user could not read, the store's address came out as AWS.

**Cause.** `configparser` skips a file that it cannot open, as the AWS CLI does.

**Fix.** Before AWS is chosen, the config must be readable or absent. A home that is closed altogether counts as having none,
since containers often run with another user's.

**Cost.** A user of AWS with keys in variables and an unreadable config is now refused, and told to set `AWS_CONFIG_FILE`.

**Test.** `test_an_unreadable_config_is_not_an_empty_one`.
