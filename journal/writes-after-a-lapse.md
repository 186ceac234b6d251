# Writing while only a blocked loop could regain the lease

## The problem

An async job makes blocking writes, so its runner's loop stands still. An outage costs its lease. Its next write waits for
a new one, which only that loop can take, so it waits for ever (wraps-05). So does a command that the job runs and waits
for, or a write that it gives to a pool.

## The options

Only the last was built.

| Option | Why or why not |
|---|---|
| Refuse the write | An outage would fail the job, and a retry would start it again. A command cannot know that it blocks the loop. |
| Run the runner on a thread of its own | It needs a second open checkout, so an async runner would follow the log twice. A lease that the job takes would still be its loop's. |
| Have the blocked write take a new lease | That lease would end with the write's own database, which is often open for one call. |
| Revive the lease once the renewer has stored a renewal | *Wrong guess:* that a successful swap proves that nobody revoked it. A takeover deletes the heartbeat, and then a first renewal succeeds, as does `If-Match` on some servers. |
| **Let only writes go on after such a renewal** | Chosen. |

A heartbeat is deleted only once its grant has closed, and a fenced write has the precondition that the grant is open. The
write is sent after the renewal was stored. So if it is saved, the heartbeat had not been deleted, the swap was real, and
every watcher began its count again. The write was then sent within a TTL of a confirmed renewal, as the promise asks.

Nothing else has the log to judge it. So the lease stays lost for `check`, for frozen commands and for writes to another
store, until the loop runs and takes a new one.

## When the write cannot go on

| What is known | The write |
|---|---|
| Nothing has been stored yet, by the renewer or [the thread](bugs/renewer-02-write-waits-for-a-useless-renewer.md) | Waits, as in any outage |
| The loop has run within 2 s | Waits for it to take a new lease |
| The heartbeat was revoked, or the log refused the write | Waits 5 s for the loop to take a new grant, and then raises `LeaseLost` |
| There is no renewer, as on macOS, and the write itself blocks the loop | Raises `LeaseLost` at once |

With no renewer, a command or a pool's write that the loop is waiting for still waits for that loop. Nothing keeps the
runner's heartbeats then, so others take its jobs over.

*Wrong guess:* that a write need look at the heartbeat only once, before it begins the ordinary wait. On a busy machine a
command often began that wait before the renewer had started, or before its deadline file told of the lapse, and hung. It
now looks throughout the wait.
