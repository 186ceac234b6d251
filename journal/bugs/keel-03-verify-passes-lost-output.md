# keel-03: `verify --bucket` passed a bucket with damaged or missing output

State: fixed

Found by: a tester, a model.

Showed: It called the bucket sound while `job logs` failed. A damaged trail or spare passed too.

Cause: It read only what `head` names.

Fix: It also reads each output that the ledger calls shared, the trail, and the spares of the rounds that no segment
holds. Lost output has its own advice, since dropping the history would not help.

Cost: Those reads, and a look for each spare.

Test: `tests/snapshots/test_verifying_more_than_head.py`.
