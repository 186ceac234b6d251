# mirror-20: a crowd exceeds the store's write limit if the mirror throttles only posts

State: open

Found by: a tester, a model, in the simulation.

Showed: In a 1:10 model of 1,400 writers, the mirror throttled PUTs to its inbox and still took copies of `head`. In two runs on different builds,
the store's bucket was sent up to 518 and 464 PUTs in a second, against a limit of 350. The count was right, and no write took 2 s.
With all the mirror's PUTs throttled, that model stayed within the limit, but one of 1:20 sent 389 against 175. Swaps and spares are
not scaled down, so the models overstate the excess, the smaller ones most. It was not run at full size.

Likely cause, from reading: Writers keep the mirror's quicker pace while it serves their polls, though their posts fall back to the store.

Test: `test_a_crowd_whose_posts_the_mirror_throttles_keeps_to_the_stores_write_limit`, at 1:35. It counts posts alone: 125 against 100.
