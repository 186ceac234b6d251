# lead-18: a block writes to another store after its lease is lost

State: open

Found by: a model, as a [lead](../leads.md).

Showed: The write was saved, though the block's own store had already refused one.

Cause: A block's lease fences only its own store.

Fix: Nothing was tried. The write could be refused once the process knows that the lease has ended, as a command's is.
The other store could still not check it.

Test: `tests/known_issues/test_open_untraced_work.py`.
