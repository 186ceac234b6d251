# vast-01: a large read raises `BufferError` while a profiler keeps the event loop's frame

State: fixed

Found by: [a run of the whole large fleet](../where-the-time-goes.md#the-whole-large-fleet), at 32a94c38.

Showed: One runner's `get` raised `BufferError: Existing exports of data`. No answer was wrong.

Cause: The loop reads a large body into a view of its buffer, which was then truncated. That fails while any view lives. We infer that the benchmark's own note of stacks, taken in a signal handler, had kept the loop's frame. A sampling profiler or a debugger can do the same.

Fix: The body is sliced, which copies it only if a view lives. The benchmark keeps no frames.

Test: `test_a_large_body_arrives_while_a_profiler_keeps_the_loops_views_of_it`, in `tests/bucket/test_s3_replies.py`.
