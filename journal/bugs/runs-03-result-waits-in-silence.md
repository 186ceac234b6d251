# runs-03: a result that needs a lost file waits with no word

State: fixed

Found by: a developer, a model.

Showed: A runner on demand could not fetch the record that a result replaced. The job stayed `running`, and nothing said
why.

Cause: A completion rides out every `Unavailable` in silence.

Fix: The runner warns after 30 s. It still waits, since `snapshot --full` then saves the result and `job cancel` ends
the job. Failing the job would drop finished work on the evidence of a missing object.

Test: `test_a_result_that_needs_a_lost_file_waits_and_says_so` in `tests/on_demand/test_on_demand_jobs.py`.
