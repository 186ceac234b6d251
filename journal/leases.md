# Leases: how to renew, who watches, and how to kill on time

S3 cannot check one object while writing another, so ownership is a record in the log and liveness is a heartbeat
object. The rules are in [docs/leases.md](../docs/leases.md). This is about the choices that those rules left open.

Fleet figures are modelled: the product's code on the virtual bucket's `s3` profile, each runner with its own checkout,
a sweeper and one 30 s lease, and CPU free. They come from `python tests/leases/measure_lease_fleet.py SCENARIO RUNNERS
SEED` at b654565 unless another commit is named, with one seed unless a range is given. That script is now only in the
history: the `held-leases`, `takeover` and `outage` workloads of `bucketlog-lab bench` measure the same on real processes.

## Renewing when half of all requests fail

1,400 leases for ten minutes is 84,000 renewals, and none may fail outright. At one failure in two that takes about 27
tries for a one-in-a-thousand chance of any loss, inside the 15 s between a renewal falling due and SIGTERM.

| Pause between tries | Lost in ten minutes | Renewal PUTs a second |
|---|---|---|
| The log's backoff, doubling up to 4 s (`longest_retry_s` returning 4) | 2 of 200 | 41 |
| Doubling up to TTL/60 (chosen) | 0 of 200; 0 of 1,400 | 41; 290 |

Backing off saved nothing there, because a renewal needs two tries on average however they are spaced. The price is
paid in a full outage: 1,400 holders send up to 3,140 PUTs a second, near S3's limit, until their deadlines pass. After
that they send nothing.

**Every try has a new counter**, instead of resending the same bytes. Resent bytes must count from their first send, so
ten seconds of retries would cost ten seconds of the next deadline. With one send for each counter, the bytes in the
bucket say which send to count from, and a hung try can be overtaken by another without waiting for its timeout.

*Wrong guess:* that a lost reply would always show up as a 412 on the next try, which would prompt a read. With every
reply lost, the 412s were lost too, and the holder let a well-renewed lease lapse. It now reads after any failure that
may have landed.

## "A recently confirmed head"

After `recover`, a holder that can write heartbeats but cannot see `head` must still stop. Making each renewal wait for
a read of `head` would put two failing requests in series inside those 15 s. Instead the deadline is the earlier of two
that move independently:

    last confirmed renewal + TTL        last head that showed the grant open + min(2 TTL, the cap)

The second never exceeds the cap, so the wait after `recover` is exactly the cap. The follower's ordinary polls feed it,
and the holder asks by itself only after 20 s of silence, with 37 s left for retries.

The cap is 300 s. A long TTL buys only the survival of long outages, and the cap is what everyone waits after a disaster.

## Who watches

A dead holder must be found within TTL + 5 s, so someone must list heartbeats every couple of seconds. One such watcher
costs $6.50 a month for each 1,000 open leases; 1,400 of them would cost $9,000. Nobody knows how many runners there are.

Rejected on paper:

- **Watching as a lease.** Somebody must then watch the watchers, and a lease is always open, so the bill never stops.
- **Watchers that beat in the log.** Following is free, but a beat quick enough to matter would outnumber real commits.
- **Each runner probing at random.** It needs the fleet's size, and at one probe every 2 s, 13% of gaps exceed 4 s.

Built: random ranks, with the lowest three seated in one advisory object. The third-lowest rank estimates the fleet's
size, so each sweeper knows roughly its place in line, and checks every *place* seconds. The sum of those rates is
logarithmic. Two versions were run:

| | Only the seated list (0c621e4) | Places under 8 also list, every *place* seconds (chosen) |
|---|---|---|
| 30 runners, 8 seeds: all three watchers killed, their grants closed after | 38.6 to 45.2 s | 21.5 to 32.4 s |
| 30 runners: a month, if a lease is always open | $28 to $31 | $34 to $65 |
| 1,400 runners: all three watchers killed | 43.6 s | 24.3 to 27.3 s |
| 1,400 runners: 56 other holders killed | 21.7 to 31.5 s | 20.9 to 30.6 s |
| 1,400 runners and leases: requests a second, and a month | 10.8, $53 | 18.2, $101 |
| The same when half of all requests fail | 20.1 a second | 29.4 a second |

A successor that starts from nothing must wait a whole TTL after it notices the vacancy, which misses the target
whenever a rack or a small fleet dies together. The extra listings are worth their price beside the $1,900 a month that
renewing those 1,400 leases costs. If those next in line die as well, the first column's delay returns, or more.

*Wrong guess:* that a failed check of the seats should be retried sooner, like any request. In an outage 200 sweepers
made 16 requests a second. A sweeper that knows its place now keeps its pace, and 1,400 make 13.

After a 60 s outage, all 1,400 holders had stopped within the TTL, and their grants were closed 0.5 to 30.7 s after it
ended. The late ones renewed after the last listing that worked, so their wait began again.

## Waiting in line

A waiter polls about once a second, and a holder that takes its lease again at once leaves it free for a tenth of that.
In `bench relock` a waiter was passed over up to 17 times, and waited 4.5 s at worst.

| Option | Why or why not |
|---|---|
| A holder pauses before it takes the same lease again | Not built. It slows every loop that has no rival, and two such holders still keep a third out. |
| The release hands the lease to a waiter | Not built. A dead waiter would then hold it for a TTL, and a deadline must count from the holder's own send. |
| A ticket only for a waiter that has been passed over | Not built. It saves a commit, but gives no order that could be stated. |
| **A ticket in the log for every waiter** | Chosen. The grant's commit deletes it, so a wait costs one commit more. |

The waiter is now passed over at most 3 times, all before its ticket has landed, and waits 1.5 s at worst. The lease
stands free while the first in line notices, so that run had 180 turns in a minute where it had 227. Tickets have no
heartbeat: whoever sees a free lease left for a poll and 3 s removes those ahead, and a waiter that was only slow takes
a new ticket.

## Killing a command when its parent cannot

That has [an entry of its own](containing-processes.md).

## Do the tests hold the rules?

Each of these was removed in turn, and each time a test aimed at it failed: the counter; counting from the send; counting
from the receipt of a reply; waiting out an absent heartbeat; lost being final; the confirmed head; the boot id on
observations; and keeping a pending grant's heartbeat.

The test of a holder paused between its check and its PUT found a fault in the log. On waking, a write's two timers fired
together, so it ended as unknown without the one read that would have proved the lease lost.

## The rules in full

The log says who holds a lease. A *heartbeat*, one object for each grant under `leases/`, shows that the holder is
alive.

1. A commit **grants** the lease. Each fenced write has the precondition that this grant is still open.
2. The holder **renews** by raising a counter in the heartbeat, with a conditional PUT, even while the grant is still on
   its way. After 2 s it writes a *marker* there, which moves no deadline. A briefer lease writes nothing.
3. The holder's **deadline** is the TTL, less a margin, after it *sent* the grant or its last confirmed renewal. It
   checks this before every request. Once the deadline has passed, the lease is lost for good.
4. To **take over**, a watcher waits for the TTL after *receiving* one version of the heartbeat, and then replaces that
   version with "revoked". If it finds no heartbeat, it first writes a marker. Only then may it
   close or replace the grant.
5. A commit **releases** the lease, and can carry a job's results.

No step compares two machines' clocks, and an error at any step leaves the lease held. A watcher measures time since
boot. Under WSL2 and Docker Desktop that clock stops while the laptop sleeps, so a holder goes by the wall clock if it
has moved further. Setting the date forward can therefore end a lease, but setting it back extends none.

| | Rule | TTL 3 s | TTL 30 s |
|---|---|---|---|
| Renewal | every TTL/3 | 1 s | 10 s |
| Pause between failed renewals | at most TTL/60 | 0.05 s | 0.5 s |
| SIGTERM, after the last confirmed renewal | | 2.3 s | 25.65 s |
| Deadline | TTL less 4%, or less 0.25 s if that is more | 2.75 s | 28.8 s |
| Longest life without a `head` that shows the grant open | 2 TTL, at most 300 s | 6 s | 60 s |

At the default TTL, a lease survives any outage of up to 18 s. Choose a longer TTL to survive more. A job needs none,
since it [goes on under a new lease](../docs/jobs.md).

Renewals have their own thread and connections, so a blocked event loop, a large commit or a slow restore costs no
lease. During a renewal, and while a checkout sorts or restores in a thread, Python's switch interval is lowered to 0.3 ms, so that busy threads cannot starve it. A long
call into an extension that holds the GIL does stop renewals.

### Who notices a dead holder

A process that wants the lease watches the heartbeat, and notes what it saw in `.bucketlog/leases/` until the next boot.
So if cron runs `lock -n` every minute, one run sees a dead holder's heartbeat, and the next finds it unchanged and
takes the lease. `leases` shows such a grant as `abandoned`.

A checkout with no such note asks the bucket when the heartbeat was written. If that was over a TTL ago, it watches for
one TTL, even under `-n` or `wait=0`, and gives up if it sees a renewal.

Runners also *sweep*: they look for dead holders of any lease. Each draws a random rank. The three lowest name
themselves in `leases/watchers` and list the heartbeats every 2 s. The next few list more slowly, and the rest only
check every 2 s that those three are alive. [Brief runners](throw-away-runners.md) come after all others. Nobody sweeps while no lease is open.

A silent heartbeat means a dead runner only if the bucket was working. So while one is overdue, a sweeper tests the
bucket with reads and writes. If over 70% of those fail, or the sweeper is paused, for a quarter of the TTL, it
ends no job's lease until the bucket has worked again for the TTL (at least 15 s and at most 30 s). While holders keep
coming back, it waits up to five minutes. Otherwise a dead holder's lease ends within the TTL and 5 s. While half of all
requests fail, 99 in 100 end within the TTL and 15 s. A runner may have started just after an outage, so it ends no job's lease
in its first 11 s. One that was too far back in line to sweep begins as if an outage had just ended, if the seats stood still for over 3 s in the last minute.

### After `recover`

A recovered store may not know of every grant, so `recover` closes them all. Nothing is granted until some checkout has
watched 300 s pass, by when every earlier holder has stopped. Any runner does that, and so does a checkout that asks for
a lease twice, 300 s apart. Until then, asking raises `LeaseHeld`.

### A damaged lease

A damaged or deleted heartbeat cannot be renewed, so its holder stops. Others get `Unavailable` until the damaged object
is a TTL old, and then take the lease over. `bucketlog lock NAME -- true` waits for that.
