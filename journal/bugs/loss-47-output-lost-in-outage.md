# loss-47: a job that fails in an outage never uploads its output

State: partly fixed

Found by: the tester `record`, a model.

Showed: After an outage of 40 s, `job logs` elsewhere gave nothing.

Cause: The upload gave up after 30 s, and the completion, which began then, outlasted the outage.

Fix: After a failed upload the runner makes a small commit. If that fails too, all starts over. Output is given up only
after two uploads have failed with a commit after each.

Cost: Where the bucket takes commits and refuses `output/`, a job's end waits for two failed uploads instead of one.

Test: `test_output_is_shared_once_an_outage_is_over` and the one after it, in `tests/jobs/test_job_failures.py`.

Still open: Output is given up for good if the bucket takes commits, and refuses `output/`, through two uploads. Nothing
more was tried. The runner could go on trying after the job's end. The test of this is in
`tests/known_issues/test_open_job_output.py`.
