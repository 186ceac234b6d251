# loss-47: a job that fails in an outage never uploads its output

State: fixed

Found by: the tester `record`, a model.

Showed: After an outage of 40 s, `job logs` elsewhere gave nothing.

Cause: The upload gave up after 30 s, and the completion, which began then, outlasted the outage.

Fix: After a failed upload the runner makes a small commit. If that fails too, all starts over. Output is given up only
after two uploads have failed with a commit after each.

Cost: Where the bucket takes commits and refuses `output/`, a job's end waits for two failed uploads instead of one.

Test: `test_output_is_shared_once_an_outage_is_over` and the one after it, in `tests/jobs/test_job_failures.py`.

Second fix: The runner goes on trying after the job's end, as for runners-03. One that ends by itself first tries once
more. The tests are in `tests/jobs/test_job_late_output.py`.
