# kauri-01: in a slow spell, a lease's holder waits minutes to send a lost upload again

State: open

Found by: the tester `kauri`, a model. It came with the fix of [wick-02](wick-02-large-result-on-a-bursty-link.md).

Showed: With 1.2 s more on each request and one lost PUT, a write of 5 MB took 617 s, against 15 s before.

Cause: `_wait_for_free_link` takes late answers to mean that its last try is still on its way. A slow server gives those too.

Tried: On a copy, waiting no longer than the next try's timeout. 1 MB then took 34 s in place of 150. But 3 MB at 30 kB/s was
unsaved after 300 s, where it had taken 119. The fix of wick-02 stays, since without it a job runs twice.

Test: In `tests/known_issues/test_open_bursty_links.py`.
