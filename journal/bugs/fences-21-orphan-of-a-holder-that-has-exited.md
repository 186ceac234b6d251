# fences-21: an orphan loses its way to an outer holder when the inner one exits

State: fixed

Found by: a model, reading the code for [fences-18](fences-18-orphan-after-a-forgotten-loss.md).

Showed: A block's program took a lease of its own, started an orphan with no variables, and exited. The outer lease was then
broken, and the orphan's write was saved.

Cause: The orphan's limit names the inner holder, whose file names the outer one. A holder with nothing held or lost removed
its file as it exited.

Fix: A holder that inherited another's limit leaves its file, which is cleared away as any dead holder's is.

Test: `test_an_orphan_is_refused_by_a_loss_above_its_holder_after_that_has_exited` in `tests/leases/test_lasting_losses.py`.
