# heir-01: after a refusal, a far process polls an offset that it knows to lie among the sections

State: fixed

Found by: a tester, a model, which traced every request of real scale models that lost their combiner in a peak.

Showed: A laptop that followed the whole log showed nothing for 15 s. It downloaded 171, 374, 781 and 1,320 kB from one offset, all in vain. No answer was wrong.

Cause: A peak's sections had grown over that offset. A poll that is cut short is followed by a glance at the header, and then by a read of the rounds. If either was refused, the next poll began again, and its bound had doubled with the vain reply.
A far process also glances before it reads all of `head`, and an answer to that glance made it forget that its polls were in vain.

Fix: Both findings now outlast a refusal. In virtual time, 30 far followers had half of their reads refused for 8 s from the start of a peak. Their longest blind spells, in seconds, were:

| Each one's link | Median before | After | Worst before | After |
|---|---|---|---|---|
| 375 kB/s | 6.2 | 4.4 | 16.2 | 11.4 |
| 12 MB/s | 3.5 | 2.6 | 10.6 | 5.9 |

Test: `test_a_refusal_does_not_send_a_far_process_back_to_an_offset_among_the_sections` and `test_a_far_process_whose_glance_got_through_goes_on_asking_for_all_of_head`, in `tests/replica/test_scarce_reads.py`.
