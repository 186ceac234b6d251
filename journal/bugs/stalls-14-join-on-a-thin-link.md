# stalls-14: a join gives up on a link of 30 kB/s

State: open

Found by: a tester, a model.

Showed: With a snapshot of twelve files of 140 kB, `join` raised `Unavailable` at the default timeout, though the link
was carrying its downloads.

Cause: A join downloads up to twelve files at once, while it tests the server's conditional writes. Requests time out as
they wait for their turn on the link. It was first seen after bbfc307, which let more large files be downloaded at once.

Tried: No fix.

Left to try: Download fewer at once after a timeout, and test the server once the link is free.

Test: In `tests/known_issues/test_open_slow_links.py`.
