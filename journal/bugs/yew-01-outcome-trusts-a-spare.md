# yew-01: `outcome` calls a write saved on a `head` that was put back

State: fixed

Found by: a model's review of the code, and then a test in virtual time.

Showed: A far process settled another's write, whose commit then landed on a `head` from before a collection. It said "saved" from the spare alone. It is new in 0.5.0.

Cause: The settler took its own cancellation's `anchor_first` for that of the write's proposal, which had not asked.

Fix: A spare vouches only for a write that this process began under 2 s ago, as for [yew-02](yew-02-late-spare-old-anchor.md).

Test: `test_a_spare_vouches_for_no_verdict_on_anothers_proposal` in `tests/replica/test_shortcuts.py`.
