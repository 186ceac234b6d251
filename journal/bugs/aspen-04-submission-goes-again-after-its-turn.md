# aspen-04: a submission could land after later writes of its line

State: fixed

Found by: the tester `aspen`, a model, by reading the fix of aspen-02. No release has it.

Showed: In `gather(jobs.submit(...), put(...))`, a rival submitted that id first, and deleted its job before the caller had read the
conflict. The put was commit 20, and the caller's job commit 27.

Cause: A conflict at the job's own key counts as the call's last verdict, so the put was decided. But the call planned again, found no job, and sent another write.

Fix: A call that others have followed sends nothing after a last verdict, and raises `Unavailable`. One that nobody has followed goes again, as before.

Test: `test_a_submission_whose_rival_is_deleted_goes_again_only_if_no_write_has_followed_it`, in `tests/writer/test_line.py`.
