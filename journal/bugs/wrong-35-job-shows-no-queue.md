# wrong-35: a job that its definition puts in a queue is shown with none

State: fixed

Found by: a tester, a model.

Showed: `job show` gave the queue `null`, even after the job had run in `gpu`. The priority was `null` likewise. What
`retry` and a second `submit` returned had no `reason`.

Cause: A job was shown from its own record, which holds only what it was submitted with.

Fix: A claim and its attempt record the queue and priority, so a later `apply` does not change where a job is said to have
run. Any other job shows its name's queue. The store has no priority for a name, so a waiting job's stays `null` unless it
was given one.

Test: `test_every_call_shows_a_job_in_the_queue_that_its_definition_gives_it` and the one after it.
