# retire-01: the export lacks a rewind whose history the old place has dropped

State: fixed

Found by: a model that tested `retire`, before its release.

Showed: The old place was rewound to before the failover, and then erased its history or was recovered. The export had no sign of that rewind. After a recovery there, the count of stranded commits had 13 digits.

Cause: Dropped commits were found by their records' versions, and a rewind brings back older versions. They were counted by subtraction, and a recovery skips numbers.

Fix: The old place's list of lineages gives a line for each rewind and recovery, and the numbers that were skipped.

Test: `tests/copies/test_retirement.py`.
