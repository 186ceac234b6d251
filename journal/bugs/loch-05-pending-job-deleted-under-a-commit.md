# loch-05: a commit that submits a pending id is saved with no job, if that one is deleted first

State: fixed

Found by: the tester `loch`, a model. 0.3.0 has it too.

Showed: A transaction submitted an id that was pending. Before it committed, that job ended and was deleted. Its records
were saved, and no job had that id.

Cause: `submit.add_to` expects an existing job's record only if the job has ended.

Tried: Expecting the versions of pending jobs, since a commit cannot expect mere presence. Each job that changes then refuses
the commit once. In the simulation, beside three busy runners, submitting 1,000 again took 83 s in place of 1.1.

Tried: The same for up to 20 ids (5f3412e). It closed the finder's case, but made slow transactions fail
([larch-02](larch-02-resubmission-starves-a-transaction.md)). The mend of that starved others
([pine-01](pine-01-numbered-jobs-starve-a-transaction.md)). And a far writer that submitted the ids of jobs that kept failing was
still trying after 50 s, with a timeout of 5. Those take only plain use, where this takes a deletion within one commit. So all of it was undone.

Fix: The commit expects the job's record to start with its name and date, which no change of its state alters.

Test: `tests/jobs/test_job_resubmission.py`, which also has what the earlier tries broke.
