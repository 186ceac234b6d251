# fifo-01: a process that opens beside many others is not woken for seconds

State: fixed

Found by: a model, in [the table of where the time goes](../where-the-time-goes.md).

Showed: In a burst on separate machines, three of 2,000 followers showed nothing for 2.8 to 3.8 s. Each had opened a few seconds earlier, with 19 others of its machine.

Cause: Between making its FIFO and opening it, a neighbour found no reader and removed it as a dead process's. It is made again only after up to 10 s. The runs fit this, but did not record it.

Fix: The FIFO gets its listed name only once it is open.

Test: `test_a_listener_that_is_just_starting_is_not_taken_for_dead`, in `tests/replica/test_wakeups.py`.
