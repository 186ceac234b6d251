# tide-06: a cancelled job's thread goes on saving with `lease.put`

State: fixed

Found by: a tester, a model.

Showed: A job took a lock, and its bare thread wrote with `lease.put`. A write made 5 s after `job cancel` was saved.

Cause: Such a write had the lease and the calling thread's blocks as its fences, and not the blocks that the lease was
taken in.

Fix: A lease keeps its `Surroundings`, which fence any write through it from outside its own block. Each lets go once
its block has ended with its lease held, since blocks need not end in order. `db.unfenced()` still lifts them.

Cost: None.

Test: `test_any_threads_write_through_a_lease_is_fenced_by_the_blocks_around_it` in
`tests/leases/test_work_of_lost_blocks.py`.
