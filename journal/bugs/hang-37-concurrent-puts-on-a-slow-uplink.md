# hang-37: concurrent puts do not get through a slow uplink beside other writers

State: open

Found by: a tester, a model.

Showed: On a link of 2 Mbit/s, beside two other writers, 100 concurrent puts of 2 MB in all were undecided after 45 s
and 6 to 13 MB of uploads.

Cause: By reading, `writer/posting.py` bounds a post by its count of writes and not by its bytes, so a large one is late
and is sent again.

Tried: No fix.

Left to try: Bound a post by the bytes that the link has been seen to carry in time.

Test: In `tests/known_issues/test_open_slow_links.py`.
