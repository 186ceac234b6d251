# ness-07: `recover --output-from` leaves out output that was late or cut short

State: fixed

Found by: the tester `ness`, a model.

Showed: The backup had the output of a killed runner's attempt, or output that was sent late. The recovered store had none,
and the report counted nothing as missing. `verify --bucket` never read such output.

Cause: All three went by `is_output_shared`, which is set only if the output was whole when the attempt ended.

Fix: A recovery takes the output of every attempt in the ledger. It counts a late attempt of which it finds nothing.
`verify --bucket` reads whatever has come of a late one, and a copy checks that its listing hides none of that.

Cost: For each late attempt, a listing in `verify --bucket`, and up to two GETs in a backup or a move. The report also
counts a killed attempt that had sent nothing.

Test: `tests/copies/test_late_output.py`.
