# last-03: a feed never starts if each read is cut short

State: fixed

Found by: a tester of the last fixes, a model.

Showed: `watch(after=N)` never started if every read of it timed out sooner than a round trip. Nor did `log` or `show`.

Cause: Each timeout cancelled the request, and the next read began it again.

Fix: Once a read of a stream has been cut short, later ones run as a task, which the next read joins. It is given up
after 10 s with no reader.

Cost: A task for each batch of such a stream.

Later: A tester found a case that this fix missed: dates-06.

Test: `test_a_stream_gets_on_although_each_read_is_cut_short`, in `tests/api/test_interrupted_reads.py`.
