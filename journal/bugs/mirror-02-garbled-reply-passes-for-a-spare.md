# mirror-02: a garbled reply passed for a spare that was missing

It needs no mirror, though the mirror's witness found it in the simulation. In a store that waits for spares, a writer read the start
of a spare and got a proxy's page. That looked like a rival, so it read the whole object, found none, and took the absence for a
spare that had just been collected. The round was called saved with no spare, so losing `head` could have lost it.

A missing object now sends the writer back to store the spare. `test_a_garbled_reply_does_not_pass_for_a_spare_that_is_missing`
tests it.
