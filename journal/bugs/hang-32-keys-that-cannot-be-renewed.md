# hang-32: with expired keys that nothing can renew, a wait never ends

State: fixed

**Found by** a tester, a model. It is a CI step that outlasts the keys in its variables.

**Showed.** `work --until-idle` still waited three timeouts after its only keys had expired. So did `watch`, `follow`,
`job wait`, `lock -w` and the feeds.

**Cause.** Those waits outlast outages, and could not tell this from one.

**Fix.** The source of the keys states whether anything could renew them: only those in variables cannot be. It also counts for
how long the bucket has called them expired, with no request accepted. `BucketClient.keys_error` alone decides that a whole
timeout has passed. The poller gives it as its own lasting error, which already ended the runner and every wait for a round.
Four loops that retry by themselves ask too. The error is `Unavailable`, and one accepted request takes it back.

A server may forget temporary keys when they expire, so "no such key id" counts as expiry for keys with a session token. That
is assumed: no real keys were left to expire.

| Option | Why not |
|---|---|
| End at the first refusal | One wrong reply would stop a runner and its jobs. |
| End after any lasting denial | A policy can be mended, and a login renewed, while the runner waits. |
| Count the poller's failures | A process that hears its machine's news seldom polls, while its writes fail. |

**Tests.** `tests/cli/test_expired_keys.py` and `test_keys_are_given_up_after_a_whole_timeout_with_no_success`.
