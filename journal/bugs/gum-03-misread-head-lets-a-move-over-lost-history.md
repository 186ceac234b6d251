# gum-03: one garbled read lets a move go over a history that a rollback cut off

State: fixed

Found by: the tester `gum`, a model, who looked for the pattern of [opened-01](opened-01-proxys-page-passes-for-an-opening.md).

Showed: `move` went to a former place that held the last copy of saved writes, where it must refuse.

Cause: The `head` that an earlier move kept there was read once, and checked outside the read. A page, a short body or a flipped bit then meant that there was none, and nothing was compared with the log.

Fix: The read checks it, and so is repeated until it is sound, or the server shows that it is damaged.

Test: `test_no_move_goes_over_a_history_that_a_rollback_cut_off_though_its_last_head_is_misread`, in `tests/copies/test_undecoded_reads.py`.
