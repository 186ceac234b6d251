# layers-01: a recovery stops at an import or rewind if a layer beneath it is lost or wrong

State: fixed

**Found by** a tester, a model, on real processes.

**Showed.** `head` was lost, with a layer that had been made from the log. In a checkout that was behind a layered import or rewind,
`recover` refused and offered `--discard`, though the bucket still held every write. A wrong layer made it fail too.

**Cause.** A recovery passed a reset by restoring its whole snapshot, so it replaced its checked records with unchecked layers.

**Fix.** It lays the reset's own layer over the local copy, as a follower does.

**Test.** `test_a_recovery_needs_only_a_resets_own_layer`.
