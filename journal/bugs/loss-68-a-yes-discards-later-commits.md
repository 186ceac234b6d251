# loss-68: a yes to `recover` discards commits that were saved after the prompt

State: fixed

Found by: a tester, a model.

Showed: The prompt named the commits since a rollback. Three more were saved while it waited, and the yes discarded
those too, without a word.

Cause: `cli/commands/copies.py` turned the yes into `--discard`, which also skipped the checks for late rounds and for a
place that had opened again.

Fix: The dry run lists its `effects`: each branch that it discards, by place, commit and digest, each place that it
closes, and any deletion. The yes passes that plan on, and any further effect is refused. Neither a yes nor `--discard`
skips those two checks. See [the design](../recovery-waivers.md).

Cost: On a rolled-back store that keeps taking writes, a yes is always refused. Stop the writers, or use `--discard`.

Test: `test_a_plan_discards_no_commit_that_came_after_it`, in `tests/copies/test_waivers.py`.
