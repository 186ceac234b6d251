# admin-04: a checkout that is given to a group shuts out its owner

State: fixed

Found by: the tester of the operator's tools, a model.

Showed: After `chgrp` and `chmod`, as the manual said, another member's first write made the owner's commands exit with
1.

Cause: Without the setgid bit, new files take their maker's own group.

Fix: The owner's next command sets that bit. Until then, a member whose files would shut the owner out is refused, and
told what to do.

Cost: Sharing takes one more command.

Test: `tests/checkout/test_group_checkouts.py`.
