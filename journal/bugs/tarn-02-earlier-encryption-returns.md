# tarn-02: a store takes an earlier encryption at a place that it had used before

State: fixed

Found by: the tester `tarn`, a model. 0.3.0 has it too. The tester `fir`, a model, showed it for a recovery in a checkout of
the backup.

Showed: After a change of encryption, a move back to a former place, or a recovery onto an older backup, silently undid
that change. With bare ETags the store could end with none.

Cause: The fix of [ness-05](ness-05-backup-keeps-its-first-traits.md) applied only where a backup or a move found a backup. A
recovery asked only its checkout's own place, and only if the target had no `traits`.

Fix: Every place that was used before takes the store's encryption, unless a person uploaded its `traits`. A recovery reads
that at the place that lost its `head`. Failing that it takes the stronger of the target's and the checkout's note, since
either may be the older. The PUT is tried with a condition too, which a bucket's policy may demand.

Tried: A first attempt lacked the move back, and was undone. Stopping every move whose target refuses the store's key would
stop a return from another region, so a former place with a KMS key keeps it, with a warning.

Cost: `recover --to` reads `traits` at the target and at the store's last place. A move back stops if the place refuses the
store's encryption and has no KMS key, until `traits` are uploaded there.

Test: `test_a_store_that_goes_back_keeps_its_newer_encryption`, and those after it, in `tests/bucket/test_traits.py`.

Left open by 0.4.0: If the store's `traits` were lost too, nothing said whether the note or the target was newer. So a change
from one key to another, or from KMS to AES256, could be undone, with a warning.

Closed in 0.5.0: A recovery takes no [used place](../used-places.md), and asks for `--sse` if the settings that it finds
disagree. The test is `test_a_recovery_asks_if_its_checkout_and_the_backup_disagree_on_the_encryption`.
