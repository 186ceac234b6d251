# quince-03: a default that does not fit its own field is written

State: fixed

Found by: the tester `quince`, a model.

Showed: With `n: int = 1e6`, one read and put broke later typed reads. It came with the fix of ivy-04.

Cause: A default is added without regard to its field's type. A default of `None` is never added, even where it fits.

Fix: Each class's defaults are tried once against their fields' types. One that is refused is left out if only the class holds it.
A struct, or a dataclass with slots, gets its defaults from the read itself, so its write is refused.

Left as it was: `note: str = None` in a struct is written as `null`. That spelling is common in programs that never read with a
type, and in a patch `null` removes a field, so neither refusing it nor leaving it out is safe.

Test: `test_a_default_that_its_own_field_refuses_is_never_written`.
