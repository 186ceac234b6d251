# loss-42: after false 404s, `gc` left a hole in the trail

State: fixed

**Found by** the `leads` tester, a model.

**Showed.** Sixteen false 404s on one segment, and an older backup then refused every update.

**Cause.** `gc` drops a lost segment without recording its rounds, and two 404s were enough to call one lost.

**Fix.** An object is missing only if a listing agrees, each time, on eight readings of `head`. See [False reads](../false-reads.md).

**Cost.** One listing after two 404s.

**Test.** `test_gc_leaves_a_whole_trail_whatever_it_fails_to_read`.

Later: The same harm came by another way: admin-06.
