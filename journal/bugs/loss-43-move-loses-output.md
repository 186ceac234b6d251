# loss-43: jobs that end around a move lose their shared output

State: fixed

**Found by** the testers of suspected bugs and of the operator's tools, both models.

**Showed.** 6 to 10 of 160 jobs had none at the new place.

**Cause.** Output was copied after the opening, and a runner could upload to the old place later still.

**Fix.** It came with format 2. The mover copies it before the opening, and a runner sends an upload again if the store
has moved meanwhile.

**Cost.** A runner reads `head` after each upload, and a far mover's pause is longer: see [One live
store](../one-live-store.md).

**Test.** In `tests/copies/test_job_output.py`,
`test_a_move_takes_the_output_of_a_job_that_ends_just_before_the_closing` and
`test_an_output_that_lands_at_the_old_place_after_a_move_is_sent_again`.
