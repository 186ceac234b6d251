# fir-01: a writer that stood still through an erasure leaves its late upload

State: fixed

Found by: a tester, a model, in making a loosened test strict again.

Showed: A large commit's attachment reached the bucket after an erasure, with the erased value. Its process was alive, and did not delete it, so it stayed until the second pass.

Cause: The upload was taken back only after a round's refusal. A write whose round had been collected, or whose preparation was overtaken, passed that by.

Fix: Those are taken back too. A write that ends by its timeout is still left to the second pass.

Test: `test_a_writer_that_stood_still_through_an_erasure_deletes_its_late_upload`, in `tests/maintenance/test_erasure_of_posts.py`.
