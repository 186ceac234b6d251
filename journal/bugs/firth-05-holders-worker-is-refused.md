# firth-05: a worker that has held a lease is refused once the script that started it exits

State: fixed

Found by: the tester `firth`, a model. It came with the fix of rows-02, and was in no release.

Showed: With no lost lease, its writes raised `LeaseLost`, for want of its holder's file.

Cause: The worker's own limit had replaced the script's. So the script saw no descendant, and removed its file.

Fix: It also looks in the files of the holders that living processes name.

Test: `tests/leases/test_missing_holder_files.py`.
