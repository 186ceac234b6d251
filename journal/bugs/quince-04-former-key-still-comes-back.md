# quince-04: a recovery can still take a former place's KMS key

State: open

Found by: the tester `quince`, a model.

Showed: If that place had lost `head` too, it did so silently in two cases of three. This is what is left of nutmeg-06.

Cause: Not traced further.

Tried: No fix.

Test: none. There was no time to write one.
