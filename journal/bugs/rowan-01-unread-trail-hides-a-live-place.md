# rowan-01: a live former place whose trail cannot be read is said not to answer

State: open

Found by: the tester `rowan`, a model.

Showed: The advised `--without` then left two live stores. It came with the fix of larch-03, which was worse.

Cause: The new check of its log fails as if the place were silent.

Tried: No fix.

Test: none. There was no time to write one.
