# fetch-20: a checkout on demand holds its large writes in memory until the next snapshot

State: open

A full checkout sorts its tail into a file. One on demand can only move to a newer snapshot, and first leaves the making of that to others.
The only awake checkout of a store wrote 200 values of 4 MB. It held 540 MB, up to 2 GB in the next two minutes,
and 113 MB three minutes after the last write. A full checkout is tested to fall under 400 MB while it writes them.

A fix needs the tail's attachments to be read from disk, or a long tail to call for a snapshot at once. Neither was tried.

Test: `test_a_writer_on_demand_keeps_a_short_tail`.
