# A machine follows the log once

On the [reference fleet](reference-fleet.md), 1,400 of 2,000 checkouts sit on 70 machines, and each polled, downloaded
and sorted for itself. Seven polls in ten asked a question that a neighbour had just had answered. Spending the same
requests on 670 machines lets each poll nearly three times as often.

## The options

| Option | Verdict |
|---|---|
| A daemon for each machine | Not built. It must be started and upgraded, and is a server in all but name. |
| A leader that holds a lock | Not built. A stopped process keeps its lock, and the rest would need a timeout anyway. |
| One local copy for all checkouts | Not built. Damage, a rollback or a set-aside would reach all twenty. |
| **A file of news, a note of who polls next, and a FIFO for each listener** | Chosen |

FIFOs won over Unix datagrams because a socket's path may have only about 100 bytes. The files are written in place under
one checksum, since ext4 flushes a file that is renamed over another. Runs are copied and not linked, so that nothing
done to the cache can damage a checkout's newest records.

## Why the news can be trusted

It is a reply with the time at which its request was sent, which is what the processes of one checkout already shared.
Its name covers the store, the bucket's endpoint and URL, and the boot. A read that must be current still sends its own
request, so "current" depends on no clock. News can only add rounds that chain from the copy, and can never fault it.

## What went wrong on the way

- **A fresh checkout diverged.** The bucket was rolled back, a checkout joined, and it then took a neighbour's news from
  before the rollback. News that was heard before the copy's own last confirmation is now ignored.
- **A throttled machine did not slow down.** Each process that failed handed the poll to one that had not failed yet, so
  twenty sent 7.4 requests a second into a full outage. They now share the failure rate, and send under 1.2.
- **One process with bad credentials slowed the rest,** by up to 1.8 s. A process whose last poll failed now stands back.
- **A quiet store was never shared,** in the first draft: a 304 gives no header to pass on.
- **The faster polls starved a far writer** for 3.5 s. It skipped its post whenever a poll had ended during its swap.

The simulation puts several checkouts on one machine in half of its seeds, and deletes, garbles, swaps and puts back the
cache's files. It catches three planted bugs: news dated when it is read, news taken for a current read, and a run
named by its end alone. The chaos runs delete and garble the cache under real processes.

## The cost that remains

We wanted twenty checkouts to cost four times one. With all of them watching and running jobs, `everyday` at 1a63841
took 25.5 ms a commit against a laptop's 2.0, which is 13 times. Release 0.1.0 took 14.3 and 0.5 ms, at a third of the
pace. With three of the twenty awake it is 6.0 ms.

We had guessed that decoding was the cost. It is waking: a process that only listens spent 2.1 ms a second on about
three wake-ups, against 6.4 for one that polls, and no function stood out in its profile. A watcher must be woken to
show a commit, so only fewer wake-ups would help. In a burst every waiting writer's poll woke the whole machine, so a
crowd's news now wakes it at most four times a second.
