# clients-07: a prefix delete in steps went on through a rewind

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** It deleted all that the rewind had brought back, and reported 48,112 of 40,000 records.

**Cause.** Each step was a write of its own, in whatever lineage it found.

**Fix.** Every step names the first one's lineage.

**Cost.** None known.

**Test.** `test_a_rewind_stops_the_steps`.
