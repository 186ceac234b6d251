# vast-02: a narrow laptop's first write may begin by catching up with the whole log

State: open

Found by: [a run of the whole large fleet](../where-the-time-goes.md#the-whole-large-fleet), at 32a94c38.

Showed: 41% of 795 first writes, and 2% of 724 later ones, fetched segments before they were posted, up to 8 MB. Most were posted 3 to 18 s late. No answer was wrong.

Cause: Not found. The laptop widens within a second of the call. Its site, its teams, a precondition, and whether its last poll was old or refused make no difference. These checkouts had been open for up to five minutes, and had served an earlier run.
Fresh checkouts in a model of 1% did not widen at a write. Two unproved leads both need a reused checkout: ids that the earlier run left unsettled, for which `Settler` reads all of `head`, and the check of a store's home at a process's first write.
On [a new, small store](../where-the-time-goes.md#on-a-new-small-store), 10,000 fresh checkouts saved within 1.9 s at p99 in calm.

Test: none, since it has shown only on thirty machines.
