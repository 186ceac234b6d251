# One schedule for a name

## The problem

In 0.1.0 the store held one number for each name: the time up to which slots had been submitted. Everything else came
from whichever runner looked at it, namely its file, its zone data and its last `Date` header. Each gave a second run or
a silence:

- A daily time that was moved to another time already past ran again at once, as a "missed" slot.
- Two files with different times both fired, and an old branch's `args` were run by everyone.
- `0 2 * * *` in America/Vancouver ran at 09:00Z by zone data 2026f and again at 10:00Z by 2025b.
- One reply dated 30 days ahead ran next month's slot, silenced the schedule until then, and pruned the ledger. Twelve
  seconds of such dates dropped all history.

## Whose schedule counts

| Option | Why or why not |
|---|---|
| The runner that started last | A restart on an old branch is then a change. |
| A revision number in the file | People forget to raise it, and two branches raise it to the same number. |
| Only `schedule apply` ever writes one | Every existing store would fall silent on upgrading. |
| The first runner adds it, and only `apply` changes it | Chosen at first, and [overturned](steering.md): a branch's runner could start a schedule in production. |

A runner that differs still submits the store's slots. If it stood aside, a fleet that deployed a new file and forgot to
apply it would run nothing.

## Zone data

Ids in local time would have made the two Vancouver slots one. But that changes documented ids, and holds only until the
job is pruned. Storing the zone's rules would make us their publisher. So the mark is the **next slot, as an instant and
its offset from UTC**. Everyone submits that instant under one id. The submitter then finds the same *local* time in its
own data, and goes on from there.

0.1.0 reads the mark as a float and ignores its fraction. So the mark is written as the second before the slot, with the
offset in the fraction. That holds old runners back until the store's slot, and through a pause. With real processes and
the two releases of the data, the Vancouver slot ran twice for two old runners in both orders of starting. It ran once
in all six cases with at least one upgraded runner.

It does not stop an old runner from winning a slot that both agree on: beside one upgraded runner, it submitted three of
six with its own `args`. Marking the slot's own second would shut it out. But then one upgraded laptop that ran for a
minute would cost an old fleet a slot of every schedule. We kept the slot, and ask for the upgrade before a change.

Since format 2 stops older runners, the mark is the plain pair `[slot, offset]`, or `null` when no slot is to come. The
float, and the year 3000 that stood for "stopped", are only read, in `jobs/marks.py`.

## Clocks

There are three sources: the bucket's dates, the machine's date, and the time counted since the last reply.

| Option | Why or why not |
|---|---|
| The median of the last few replies | Twelve seconds of wrong dates outvote it, and a short command has one reply. |
| The machine's date | Slots would move with every machine, and an unset clock would stop collection for ever. |
| The log's times | They are written from the same dates, so only an older one is a witness. |
| **The bucket, once a second source agrees or it has kept to its date** | Chosen: 30 s to start work by, and an hour to delete by. |

The two waits differ because the mistakes do. A mark that was moved ahead implies that a time has passed, so a runner
with the right time can see that and move it back. A pruned id or dropped history cannot be restored. A runner that
*starts* inside a spell of wrong dates longer than 30 s does submit one slot early. Waiting an hour there would silence
schedules for an hour after every restart of a machine whose date is a few seconds out.

### A skipped job that was dated behind

Seed 657 forgot an id within two seconds. A new process, which had only heard dates a month old, submitted a job after one
that was cancelled. It was skipped at once and kept for a week from its `submitted_at`. Pruning doubts an expiry that
precedes the submission, but here both came from one reading. A failure skipped its dependents by the same date. Now every
edit of holds counts from the latest that the time can be, as cancelling already did. Waiting for the date to be confirmed
would also do, but could hold a plain submission up for 30 s.

### A delay that was dated ahead

Two seeds in 2,000 of the simulation submitted a job with a delay of 3 s while the dates were a month ahead, and it waited
the month. A retry's back-off could do the same. The job now records what its delay was counted from, and a runner acts if
that is still more than a minute away.

| Option | Why or why not |
|---|---|
| Store the due time again, from now, as marks do | A runner whose dates are all behind would make every recent job early. |
| Start it once a runner has watched it for its whole delay | Never early, but a day's delay outlasts short-lived runners. |
| **Both: store it at once if the runner's date is proven, and otherwise after watching it out** | Chosen. |

Other stored times were looked at and left. Timeouts and leases are counted on a machine, marks, markers and sweeps already
doubt a time that is ahead, and a retention that is dated ahead only keeps a job for longer.

## Wrong guesses

- We first refused a second run in one calendar period, so moving 02:00 to 15:00 at noon waited for tomorrow. That
  needed rules for minutes, hours, days, weeks, months and years, and made a deliberate change drop a slot that was still
  to come. What remains is one rule: time that is past, by the clock or by the last slot's local time, never fires.
- We took `--delay` for a wrong choice of clock. The code did use the bucket's, but fell back on the machine's before
  the first reply, which is exactly when a command prepares its job. Jobs are now dated after that reply.
- The cron library runs a fixed time once through a change of the clocks only if it is given five fields. With seconds,
  01:30:15 ran twice in autumn.

With 1,500 names, the commit for one shared slot takes 69 ms of CPU to plan on one runner. Every other runner spends
about 6 ms following it, where 0.1.0 spent about 1 ms.

## The rules for dates in full

These are as of 0.4.0. [Delays](delays-between-two-dates.md), and [pruning and collection](counted-ages.md), now have rules of their own.

Slots, delays, pruning and the length of the history all follow the bucket's clock, which is read from the `Date` of its
replies. Servers round that up or down, and a slot never starts early. It starts promptly on S3, which rounds up, and on
servers such as MinIO that list the times of writes exactly; elsewhere, a second late. One wrong date could delete
history or skip slots, so a date needs confirming.

| When | Slots and delays | Pruning and collection |
|---|---|---|
| The machine's date agrees with the bucket's, within 3 s | Follow the bucket at once | Follow the bucket at once |
| It disagrees from the start | Follow the bucket after 30 s of steady dates | Use the earlier of the two for an hour |
| The bucket's is ahead, and the log, but for its newest times, has not passed the machine's | Follow the machine for an hour | Use the earlier of the two for an hour |
| They agree, and the log has been silent for over two hours | Follow the bucket at once | Count two hours of the silence, until the log or the process has gone on for an hour |
| They agreed, and then the bucket's date jumps | Ignore the jump for an hour | Ignore the jump for an hour |

If a machine's clock is over a minute wrong, a delayed submission or a change of schedule first checks the bucket's date
against the log. In a quiet store that can take 30 s. If a wrong clock did move a mark ahead, the first runner with the
right time moves it back.

Machines with different releases of the zone data can disagree on when a local time comes. The slot still runs once: the
runner that submitted the previous slot decides when. A runner that does not know the zone says so, and leaves the
schedule to others.
