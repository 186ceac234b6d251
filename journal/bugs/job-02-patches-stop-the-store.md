# job-02: 300 small patches of one large record stop the store, and end runners

State: fixed

Found by: the tester `earlier`, a model.

Showed: No patch was saved, others' puts failed, jobs stalled for 41 s and a runner exited 2.

Cause: A round was sized by its requests, and not by what they produced.

Fix: The judge counts its work and ends a round at a budget. Both cases fail on 0.1.0 and pass on 0.2.0. An
`InvalidInput` in one of a runner's tasks no longer ends it either.

Cost: None known.

Test: `test_many_small_patches_of_one_big_record` in `tests/writer/test_fairness.py`.
