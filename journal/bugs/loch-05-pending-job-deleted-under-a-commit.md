# loch-05: a commit that submits a pending id is saved with no job, if that one is deleted first

State: partly fixed

Found by: the tester `loch`, a model. 0.3.0 has it too.

Showed: A transaction submitted an id that was pending. Before it committed, that job ended and was deleted. Its records
were saved, and no job had that id.

Cause: `submit.add_to` expected an existing job's record only if the job had ended.

Fix: It also expects the records of pending and running jobs, if there are at most 20. That covers transactions,
`commit` and results, under a judge of any release.

Failed attempts: Expecting every one. Each job that ends refuses the commit once. In the simulation, beside three busy
runners and with replies 0.3 s late, a `commit` that submitted 1,000 again took 83 s instead of 1.1 s.

Cost: Such a commit is planned again whenever one of those jobs ends first. With 20, in the
same setting, it took 5 s instead of 0.8 s.

Test: `tests/jobs/test_job_resubmission.py`.

Still open: A commit that submits over 20 ids which are pending. The test of this is in
`tests/known_issues/test_open_submissions.py`.

Left to try: A precondition of presence, which older judges would not know. Or one key that each removal of a job
writes, and that such a commit expects. A steady run of deletions would starve it, and 0.3.0 would not write it.
