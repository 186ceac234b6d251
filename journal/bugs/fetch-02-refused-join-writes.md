# fetch-02: a refused join writes

State: fixed

Found by: a tester, a model.

Showed: A plain `join` in a checkout on demand that was ahead of a rolled-back bucket downloaded every record, said that nothing was changed, and
exited with 1 in place of 10. And a first join that was refused, since the server ignored conditions, left a `.bucketlog` folder.

Fix: Fetching the rest without catching up is asked for with `--fetch-only`, and no longer follows from a failure. A join that the server's test
refuses removes the folder that it made.

Test: `tests/on_demand/test_on_demand_changes.py` and `tests/on_demand/test_on_demand_interfaces.py`.
