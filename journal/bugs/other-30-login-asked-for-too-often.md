# other-30: after a login ends, a `credential_process` runs eight times a minute

State: fixed

**Found by** a tester, a model, with a program that counts its runs. Real ones open a browser's tab each time.

**Cause.** Any refusal of the keys asked their source again, with 2 s between runs at least.

**Fix.** A run that fails, or repeats the same keys, starts a wait that all of the process's loops share. Its pauses double up
to a minute. After ten minutes they are a tenth of the wait so far, up to five minutes. It ends when the bucket accepts a
request, or the program gives other keys.

The program runs at once at a sign of a login: the AWS files have changed, or another process of the user has got keys for that
profile. That one deletes an empty file, which the waiter left in the machine's cache.

A process with a lease at stake pauses less: see [job-38](job-38-login-pause-costs-a-job.md).

| Option | Runs in ten hours, by arithmetic | A new login is used within |
|---|---|---|
| As before | 4,800 | Seconds |
| Doubling without end | 15 | Hours |
| A pause of a minute | 600 | A minute |
| Chosen | 140 | Seconds with a sign; otherwise one to five minutes |

**Tests.** `test_a_failing_program_is_run_ever_more_rarely`, `test_a_new_login_is_picked_up` and
`test_a_program_that_repeats_refused_keys_is_run_ever_more_rarely`.
