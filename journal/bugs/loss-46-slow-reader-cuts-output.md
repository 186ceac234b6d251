# loss-46: shared output lacks its end when the runner's standard error is read slowly

State: fixed

Found by: the tester `suspects`, a model.

Showed: At 10 kB/s, `job logs` gave 247,000 of 300,011 bytes, with no mark.

Cause: One thread read the job's pipe and wrote to standard error, and the runner waited a second for it.

Fix: `jobs/relay.py` puts a buffer between the two. Once the job has exited its pipe is read to the end, without waiting
for standard error. A runner that is ending writes out the buffer for as long as someone reads.

Cost: Up to 16 MiB of memory in a runner.

Test: `test_output_is_whole_although_nobody_reads_the_runners` in `tests/cli/test_cli_verdicts.py`.
