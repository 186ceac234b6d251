# Delays between two dates

**A delay counts from the later of the two dates. It ends by the earlier, or once a runner has counted it out.**

## The problem

Delays went by the bucket's date, and each bug added a test of whether to believe it: the log's newest time
([dates-03](bugs/dates-03-submitted-delay-under-a-date-behind.md)), its older times
([job-57](bugs/job-57-wrong-date-in-a-quiet-store.md)), and then a field of the index, `ahead_since`
([cove-08](bugs/cove-08-wrong-date-vouches-for-itself.md)). A quiet log bears nothing out, so a delay of 540 s still
started at once if the bucket's date was ten minutes behind. The last of those fixes made jobs late
([sound-01](bugs/sound-01-only-writers-date-is-behind.md)).

## Options

| Option | A wrong bucket | A wrong machine |
|---|---|---|
| The bucket's date, checked against the log | Early by its error, in a quiet store | On time, or late for an hour |
| Later date to earlier date | Late by its error | Late by its error, which may be years |
| The same, or counted out by a runner (chosen) | Late by 4% and a few seconds, while a runner stays up | The same |

The entry of dates-03 argued that no fix keeps both promises. That holds for dates alone, but a delay is a length, and a
runner can measure one. It began before the runner first saw it, so 96% of what the boot clock has counted since is over.
A runner that has counted a delay out commits that, so all runners take the job. With right dates it is due half a second
sooner, and there is no such commit.

The 4% is new. The count had been used only for delays that were dated in the future. Now that it ends any delay, a boot
clock that runs fast would otherwise cut one short under right dates. On the virtual clock, a delay of 300 s that only the
count can end now takes 315 s, where it took under 305.

## Slots

A slot is a date, and cannot be counted out. Without `ahead_since`, the last hour's rounds cannot show a new runner that
its own date is the wrong one, since a bucket that has jumped ahead dates them too. So they do not count, and a runner
whose date is behind by under an hour leaves slots to others, or is late, for its first hour.

A first try ignored the last hour altogether. In `test_a_fleet_with_wrong_clocks_submits_each_slot_once`, three runners
that were over an hour behind then let their turns pass in a new store, and slots were 3 s late. A date from before the
log's first round is now taken as wrong, as it was before.
