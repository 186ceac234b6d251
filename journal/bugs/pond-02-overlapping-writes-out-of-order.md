# pond-02: overlapping writes of one process land out of order

State: partly fixed

Found by: the tester `pond`, a model.

Showed: Of 600 concurrent puts on a narrow uplink, one or two landed before an earlier put of the same key.

Cause: Each post is an object of its own, and the combiner takes them as it finds them. So a later post overtakes one
that is slow or missed. In the simulation, delaying one PUT by 0.8 s is enough.

Fix: A write is posted only together with every undecided earlier write that names one of its keys, or after their
verdicts. Three runs on real processes showed no inversion, though only one in three had before.

Cost: Overlapping writes of one key wait for a verdict. In one simulated run with 50 a second, beside two other writers,
the median went from 0.03 s to 0.16 s, and p99 from 0.11 s to 0.22 s.

Test: `test_a_put_does_not_overtake_a_slow_post_of_its_key` in `tests/writer/test_windows.py`.

Still open: A post overtakes one of other keys. A write of 64 KiB or more is uploaded before it joins the line, so even a
put of its own key passes it, on any link. `tests/known_issues/test_open_windows.py` shows both. By reading, the same holds
for a write of 16 KiB in a series, a deletion by prefix, and a write that the combiner puts off.

Failed attempt: On the branch `order-of-one-key`, a write waits for each earlier one that changes its keys. Of 35 new cases,
28 failed before, and 34 pass there. But mixed seed 18 then fails, with a lease refused in calm, and the cause is unknown. A
`delete_prefix` also still deletes a put that is gathered after it, since it reads before it takes its place.

Left to try: Each write could name the one before it in `follows`, as those of a stopped loop do. Every
write would then wait for earlier uploads, and be sent again after an earlier one's conflict.
