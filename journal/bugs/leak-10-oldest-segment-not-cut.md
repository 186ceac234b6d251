# leak-10: after false 404s, an erased value stayed in a segment

State: fixed

**Found by** the `suspects` and `operator` testers, both models.

**Showed.** Two false 404s on the oldest segment, and `gc --keep-history 0` exited 0 without rewriting it.

**Cause.** Any failure to cut that segment to where the history begins was left for next time.

**Fix.** An object is now missing only if a listing agrees, which cured the first case. Damage, a lost race, or a listing
that lied too still passed in silence. So an erasure tries four times, and then checks `head`: if the segment still reaches
past the history, it raises `Unfinished` and says how to finish.

**Cost.** None known.

**Test.** `test_an_erasure_that_cannot_cut_the_oldest_segment_says_so`.
