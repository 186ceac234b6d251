# sluice-01: behind a proxy, an upload's own earlier tries can make it fail

State: open

Found by: the developer `sluice`, a model.

Showed: Behind a link of the test store, a put of 500 kB at 15 kB/s raised `Unavailable` after 94 s. So did twenty concurrent
puts of 100 kB at 50 kB/s, after 110 s. Each was run once, and once on 0.3.0, which did the same.

Cause: By reading, a proxy passes on the tries that were given up too. The longest try allows for one copy at 8 KiB/s,
and not for the two that are ahead of it.

Tried: Nothing. A longer last try would make [hazel-03](hazel-03-stalled-upload-outlasts-the-timeout.md) worse.

Test: In `tests/known_issues/test_open_stalled_uploads.py`.
