# brook-04: a recovery's prompt offers to discard commits that `--set-aside` would keep

State: fixed

Found by: the tester `brook`, a model.

Showed: In an old checkout with no trail, the dry run and the prompt said only that the bucket's commits would be discarded.

Cause: Only the refusal named `--set-aside`, and a terminal gets the prompt in its stead.

Fix: The report names it too.

Test: `test_the_prompt_to_discard_the_buckets_commits_names_the_way_to_keep_them`, in `tests/copies/test_gaps.py`.
