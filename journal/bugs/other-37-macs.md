# other-37: four faults on Macs

State: fixed

**Found by** a model, from reading. **Neither the faults nor their fixes have run on a Mac.** The tests use fakes on Linux.

| Fault | Fix |
|---|---|
| `cryptography` has no wheel for Intel Macs after 48.0.1, so installing would need a Rust compiler. | Such a Mac gets 48.0.1 at most. |
| `doctor` read only `/proc/self/mounts`, and so saw no network share. | It reads the output of `mount`. With no list of mounts, the check is `unknown`. |
| A keeper could wait 2 s for `ps` when a freeze was due, against a margin of 1.3 s. | `ps` gets only the time until the next freeze. A freeze or a kill first stops the processes that the last listing showed. |
| Time Machine backed up the copy and the cache, where erased values would last. | `.bucketlog` and the cache's folders get the attribute that `tmutil addexclusion` sets. Backups that exist stay as they are. |

**Left.** A process that left the command's group after the last listing is stopped only when `ps` has answered.

**Tests.** `tests/test_macs.py` and `tests/supervisor/test_slow_ps.py`.
