# apis-10: a very large commit that repeats a key corrupts the store's digest

State: fixed

Found by: a tester, a model.

Showed: `put=` was a multi-dict of 50,000 keys that repeated one. `get` gave the first value and a scan gave both. The
next write of that key was saved with a wrong digest, after which `verify` and `snapshot` failed in every checkout.

Cause: `build_request` took a mapping's keys to be distinct. A commit in pages keeps both, and its readers disagree on
which counts.

Fix: `build_request` keeps the last value of each key, as small commits did. A store whose digest 0.2.0 has already
spoilt is not mended: export it, and import it into a new one.

Cost: A set of each commit's keys.

Test: `test_a_very_large_commit_keeps_the_last_value_of_a_key_that_its_mapping_repeats`, in
`tests/api/test_unusual_programs.py`.

Second fix: A reader of an older format's pages keeps the last value of a repeated key, as that commit's digest does. So
such a store gives one value, takes snapshots and verifies. This was checked on a store that 0.2.0 made. It costs one pass
over those pages when a process opens them. The tests are in `tests/compatibility/test_repeated_keys.py`.

Left open in 0.4.0: If an older release has since written that key, it took the first value out of the digest, which is then
wrong for good. Only a new lineage from records that fail their digest could mend that, and such records cannot be told
from damaged ones.

Checked: Stores in which 0.1.0 or 0.2.3 made such a commit upgrade, verify and take snapshots.

Closed by [format 4](../format-4.md): they can be told apart. No base can be made while the digest is wrong, so the log still has the commit,
and each repeated key gives one exact error. `upgrade` recounts the records, and corrects the digest in its own round only if a sum of those errors explains it.
It looks only where the newest base is from before format 3, and only in a checkout that holds every record. It tries every subset of the first 18 repeated keys, and
leaves any other store as it was. The test is in `tests/compatibility/test_repeated_keys.py`, and imitates those releases.
