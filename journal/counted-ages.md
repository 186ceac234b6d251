# Counted ages

**Nothing is deleted for its age on the word of one clock, or of two that may be one.**

## The problem

Records, history and ended jobs went when the machine's date and the bucket's agreed that they were old. A server on its
writer's machine shares that machine's clock, and so do two machines that follow one bad time server. Four bugs came of it:
[loss-58](bugs/loss-58-two-dates-ahead.md), [loss-72](bugs/loss-72-two-dates-ahead-expire-records.md),
[loss-73](bugs/loss-73-slow-clock-hides-a-held-write.md) and
[sieve-01](bugs/sieve-01-two-dates-behind-age-earlier-records.md). Six guards had been added, each of which guessed from a
silence or a step whether the dates had leapt. Three of the entries prove that no such guess can be right, since a leap
leaves the same bytes and dates as a silence. The proofs all leave out one thing: a clock that counts, and cannot be set.

## The rule

The dates must say that a thing is old, as before. At an endpoint that the store lists as Amazon's, that is enough, since
Amazon's date is independent of the machine's. Anywhere else, boot clocks must also have counted the age of the commit that
made it: a record's version, an ended job's version, or the commit of the base at which history is to begin. One function,
`Ages.counted_through`, answers for all three.

- A **stamp** says that commit c had been stored by uptime u of this boot. A checkout appends one to a file when its copy
  has moved, at most twice a second, and as a process closes.
- The system record **`ages`** lists pairs (c, a): commit c was at least a seconds old when this record was written.
- So c is at least 0.96 × (now − u) old by a stamp. By the record, whose version is v, it is at least
  a + 0.96 × (now − u) old, where u is this checkout's first stamp of v or a later commit. The largest of these counts.

## Why it is safe

This was written before the code. The count is only ever a further condition, so a mistake in it deletes nothing while one
of the two dates is right. The claim is that it holds by itself.

1. **A stamp is true.** The position is read first and the uptime afterwards, and a copy shows only stored commits. A pause
   between the two makes the stamp later. Commits are stored in order, so it holds for every earlier one too.
2. **A count is true** if the boot clock runs at most 4% fast, as leases already assume.
3. **The record is true,** by induction. Its writer computes ages that are true at that moment, and the commit is later.
4. **The sum is true,** because its two parts do not overlap. The first ended before commit v was stored, and the second
   began after that.
5. **Thinning only drops stamps.** A commit that loses its own takes a later one's, and seems younger.

| Event | Why no age is overstated | What it costs |
|---|---|---|
| Two sweepers at once | Each adds only what it has counted since it saw the version that it read, and expects that version. Even a lost race would only replace one true record by another. | One is refused. |
| A sweeper is paused | Ages only grow. Its deletions expect the lineage, the rules and each version, as before. | |
| A write is held up on its way | Nobody can stamp it until it is stored. That closes loss-73 with no help from the bucket's date. | |
| A reboot | Each stamp's checksum covers the boot's id, so all earlier ones fail it. | What was counted since the record was last written |
| Sleep | A boot clock counts it, as it should, or stands still in it. | Late by the sleep, in the second case |
| A rewind | Commit numbers go on rising, and system records are not taken back, so stamps and the record stay true. Records that it puts back keep old versions, but are spared until the rewind's own commit is old enough, which is now by the count too. | |
| The bucket goes back | It may give a commit's number again. A checkout that saw the first is refused as diverged, and commits nothing. One that did not has stamped only what both histories share. | |
| A checkout starts again from the bucket | The checksum also covers the moment at which its copy began, so stamps do not outlive the copy that they describe. | As a reboot |
| A recovery | It may follow another history than this checkout's. So a stamp names its lineage, and counts only if nothing but rewinds lies between that and the present one. The record is part of the state that was recovered, and true of that history. | As a reboot of every machine |
| A move | Commits keep their numbers and their order. | Nobody stamps at Amazon, so after a move from there all ages start at 0. |
| A disk is cloned to another machine | The boot's id differs. | |
| A disk is cloned within a boot | The stamps are true on that clock, whoever holds them. Counts are compared, and never added. | |
| A disk is put back | Old stamps are still true. Any that are ahead of the copy or of the uptime are ignored. | The stamps that were lost |
| A whole machine is cloned or put back, with its memory | Its uptime goes on from the snapshot, so it counts less than has passed. | Late by the gap |
| The file is torn, damaged or lost | A stamp that fails its checksum is ignored. No decision rests on one that is absent. | Late |

What it does not cover:

- Two machines that were resumed from one snapshot share a boot's id. If one's checkout is then copied to the other, whose
  uptime is further on, the count is too high by the difference. Leases make the same assumption.
- After a move to Amazon, the dates that the former server gave to old commits are believed.
- At Amazon, history and ended jobs are dated by its clock alone once a process has seen it hold steady.
- `gc --keep-history`, `gc --by-dates` and `keep_days = 0` wait for no count, since a person has asked for them.

## When the count is committed

A count that is only on one disk is lost at a reboot, and each commit of it costs every checkout a download.

| Option | An idle store | Why not |
|---|---|---|
| Only with a sweep's or a pruning's own commit | No further commit | With a `keep` of 30 days, sweeps are 29 hours apart, so a machine that is switched off at night often hands on nothing. History has no sweep. |
| Every hour | 336 commits in 14 days | Too many |
| When the gain is a share of the youngest age | Few | The share soon exceeds a day, and then machines that reboot daily never reach it. |
| When the gain is a quarter of what this machine has counted (chosen) | At most 25 in a month on one machine, and then none | |

The gain must be 10 minutes, or an hour if the store has had no other commit. Nothing is committed unless a rule has
records, a later base exists, or a runner has pruned, nor once the record has reached every keep. The first three options
were only reasoned about.

A quarter alone was wrong for a busy store. Any checkout may win a sweep, and a new one has only the record, which a
machine that had been up for 100 days would raise every 25. So there a twenty-fifth of the shortest keep is enough too.

## What it costs

On one core of a busy machine, with a file of 51 kB that covered 30 days:

| Step | When | Time |
|---|---|---|
| A stamp | Half a second after the copy moves, in a task of its own, and as a process closes | 9 to 12 µs |
| Thinning the file | After about 1,400 stamps | 3 to 6 ms |
| Asking whether to commit the count | As the last writer exits, if anything waits to grow old | 0.3 ms; 1.4 ms before it skipped the thinning |
| Reading all stamps | Once the dates say that something is old | 1.4 to 3 ms |

The record then had 863 pairs, in 12 kB. No write or poll does any of this, and at Amazon none of it happens.
The 4%, and thinning's 2%, raise the bound on lateness from a tenth of the `keep` to an eighth.

## How it was checked

- The simulation has a fault that sets every date wrong together, and no longer leaves any out beside expiry. All 57 of
  the first 200 mixed seeds that draw it passed. With the count taken out, 13 of 14 aimed seeds expired a record early.
- Seven parts of the argument were broken in turn, and a test of `test_counted_ages.py` failed for each: the count itself,
  the boot's id, the copy's beginning, the lineage, the checksum, the 4%, and counting from the record's version.
- The simulation's jump of a boot clock, by time that has not passed, is left out of seeds with expiry. It breaks step 2.

## Wrong guesses

- **An ended job's keep was to be worked out from its dates,** as `keep_until` less the attempt's end. But an attempt never
  ends before it starts, so two dates that fell back during it would have shortened the keep. The job now stores its
  `keep_days`. One that an older release ended is counted for the default 7 days, and goes by the dates beyond that.
- **`status` first compared only the log's dates with the count.** It then called a store late that had nothing left to
  delete. It now looks for a record or a job that is held back.
- **A round was to be doubted still if the bucket dated it before its own time.** Without `date_lag_s`, that kept the last
  write of a quiet store from ever expiring. The count covers that case, so the test is gone. The bucket's `Last-Modified`
  still records a round that was stored late.
