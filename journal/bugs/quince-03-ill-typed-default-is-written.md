# quince-03: a default that does not fit its own field is written

State: open

Found by: the tester `quince`, a model.

Showed: With `n: int = 1e6`, one read and put broke later typed reads. It came with the fix of ivy-04.

Cause: A default is added without regard to its field's type. A default of `None` is never added, even where it fits.

Tried: No fix.

Test: none. There was no time to write one.
