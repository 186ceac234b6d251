# tarn-04: a second pass deletes an attachment that only a kept `head` needs

State: fixed

Found by: the tester `tarn`, a model. It came with the fix of ness-08, whose leak was worse.

Showed: After `recover --to` a backup, the backup's older history was no longer whole. No live record was lost.

Cause: `maintenance/spared.py` looks for an attachment's users only in segments.

Fix: It reads the kept `heads/` too.

Cost: One GET for each of them. One that cannot be read stops the pass, which names it.

Test: `test_a_second_pass_keeps_an_attachment_that_only_a_kept_head_needs` in `tests/maintenance/test_second_passes.py`.
