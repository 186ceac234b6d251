# job-52: on a slow link, a runner's own downloads cost its lease

State: fixed

Found by: a tester, a model.

Showed: On a link of 18 kB/s, beside a writer of three times that rate, a living runner's job started again after 51 s,
at the default TTL.

Cause: The replies that a lease needs queued behind the holder's own downloads. The fix of
[extra-03](extra-03-overfull-link.md) went by slow reads of `head`. But a follower reads that between its batches of
downloads, when the link is idle, so it went on asking for up to 32 at once.

Fix: A holder limits its downloads of segments, attachments and parts by how long they themselves take. It starts with two
at once. That doubles while they are quick, and halves when one takes over 2 s with under 1 MiB/s on the link and no
failure. The rule by `head` is deleted.

Cost: A holder's first long catch-up takes about four more round trips.

Test: `test_a_holders_downloads_of_large_writes_do_not_cost_its_lease` in `tests/replica/test_full_link.py`.
