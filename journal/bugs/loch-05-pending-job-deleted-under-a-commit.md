# loch-05: a commit that submits a pending id is saved with no job, if that one is deleted first

State: open

Found by: the tester `loch`, a model. 0.3.0 has it too.

Showed: A transaction submitted an id that was pending. Before it committed, that job ended and was deleted. Its records
were saved, and no job had that id.

Cause: `submit.add_to` expects an existing job's record only if the job has ended.

Tried: No fix. A commit can expect a version, but not mere presence. Expecting the versions of pending jobs would let
busy runners starve any commit that submits a backlog again.

Left to try: A precondition of presence, which older judges would not know.

Test: In `tests/known_issues/test_open_submissions.py`.
