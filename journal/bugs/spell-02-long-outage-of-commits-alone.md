# spell-02: a long outage of commits alone fails a job that writes

State: open

Found by: the fix of [spell-01](spell-01-renewals-do-not-prove-commits.md).

Showed: Every PUT of `head` failed for 900 s, while polls and renewals worked. A job's write raised `Unavailable`, and the job failed. It outlasts 300 s.

Cause: The write gets ten timeouts. It cannot tell this from trouble of its runner alone, in which it must give up. By reading, a job's reads and uploads still get only one.

Test: `test_a_jobs_write_sits_out_any_outage_of_commits_alone`, in `tests/known_issues/test_open_sound_jobs.py`.
