# stalls-17: an online scan on demand once raised `NotFetched`

State: open

Found by: the promise check.

Showed: It was awaited, so it should have fetched what it lacked. That happened once, with settings that were shrunk for
the check.

Cause: Unknown.

Tried: No fix.

Left to try: Repeat the check at those settings, and keep the traceback.

Test: none. It was not reproduced: 40 simulated scans with small blocks and parts, beside a writer that took snapshots,
all passed.
