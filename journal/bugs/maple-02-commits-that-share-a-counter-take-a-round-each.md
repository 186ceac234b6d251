# maple-02: commits with different prefixes that share a key take a round each

State: fixed

Found by: the tester `maple`, a model. It came with the fix of pond-02.

Showed: 200 gathered commits, each replacing its own prefix and adding to one counter, took 47 s in place of 1 s. With 2,300, a put of another key waited 73 s.

Cause: A write with prefixes, or of over 2,000 keys, waited for the end of each earlier one that shared any key.

Fix: No write waits for another's end. All are in [one line](../one-line-of-writes.md), and share rounds whatever their keys.

First fix, in 0.4.0: It does not wait, and is not waited for, on a key that both only add to, with no bound or condition.

Seconds on real processes, with 30 ms added to each request, beside two writers. One run each on a busy machine; the middle column is the tester's.

| | Before pond-02's fix | With it | Now |
|---|---|---|---|
| 200 such commits | 0.8 | 46.8 | 0.8 |
| 200 jobs with such a result | 5.8 | 49.1 | 5.9 |
| 2,300 such commits | 2.7 | over 110 | 6.3 |

Under a heavier load, the last column was 2.3, 10.7 and 13.2.

That let such additions land in either order, and those that put or patched one key still took a round each.

Test: `test_commits_of_different_prefixes_that_change_one_key_share_rounds`, in `tests/writer/test_line.py`.
