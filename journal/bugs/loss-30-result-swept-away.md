# loss-30: a job whose result was cleaned out of the temporary folder is done with nothing saved

State: fixed

Found by: the tester `jobs`, a model.

Showed: One job wrote its result, another emptied `TMPDIR`, and the first was `done`, so its deploy ran.

Cause: The result file was in the temporary folder, and a missing file means that the job has no result.

Fix: It is in `.bucketlog/results/GENERATION/`, beside a file with the job's id. If that has gone too, the attempt
fails. Only noticing the loss was rejected: a job that cleans the temporary folder would then always fail. What a killed
runner leaves is deleted with its job.

Cost: A result needs room on the checkout's disk. The checkout has one more folder.

Test: `test_a_result_outlasts_the_cleaning_of_the_temporary_folder` and the two after it, in
`tests/cli/test_cli_verdicts.py`.
