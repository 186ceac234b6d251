# job-39: the jobs of a large submission start in the order of their ids

State: fixed

Found by: `test_jobs_that_turn_out_long_do_not_starve_those_behind_them`.

Showed: Of 1,200 jobs in one commit, job 1001 was among the first to start, and job 998 started last, 85 s later.

Cause: A runner that was already running took the order of a commit's jobs from the order of its writes. An attachment with
pages is sorted by key. Only the very largest had pages, until format 3 gave them to each one of over 500 keys.

Wrong guess: That the change had only shifted the test's timing. The order does not depend on the seed.

Fix: Each waiting job already stated its place in its commit, which a starting runner read. A running one now does so too,
for each round that has an attachment.

Test: `test_the_jobs_of_a_large_submission_start_in_its_order`.
