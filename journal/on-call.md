# On call

A trial of the product as a new operator would meet it found that hung work was invisible, and that nothing could end it.
With a job stuck for hours `top` said "Errors: none", a hung `lock` renewed for ever, and `bucketlog_healthy` stayed at 1
through an outage.

## Breaking a lease

| Option | Why not, or why |
|---|---|
| Close the grant in a commit | The lease is free at once, while a holder that is cut off works on for up to a TTL. That breaks promise 2. |
| Swap the heartbeat for "revoked" | "Revoked" means that the deadline has passed, so a waiter takes over at once. The same fault. |
| Rewrite the grant, as `job cancel` does | It refuses the holder's writes, and a healthy holder sees it and stops. But a holder whose event loop is blocked reads no commit, and its side loop renews for ever. That is the very holder that one wants to break. |
| **Rewrite the grant, then swap the heartbeat for "broken"** | No renewal can match it, and a watcher times it like any other version. The takeover is the ordinary one, with its ordinary proof. |

Three details came from thinking through who else touches a heartbeat:

- The mark has random bytes. A move replaces heartbeats, so a second break could otherwise bring back an ETag that a watcher
  began to time long ago.
- A holder that finds its grant gone used to delete its heartbeat. After a break that restarted every watcher's count, so it
  now leaves the object to whoever closes the grant.
- The command breaks the generation that it showed when it asked. The hung holder may have let go during the question.

A holder that has stopped could close its broken grant, and free the lease early. We left that out: one rule, "a TTL
later", is easier to act on, and gives work that was handed to a daemon the same time as after a crash.

A job's lease cannot be broken. Its runner would take a new one, and `job cancel` already fences it.

## Ages

They are counted up to the copy's last confirmation, and not to the present. Otherwise an outage would make every job look
hung and every schedule overdue, just when the operator most needs to tell those apart.

`bucketlog_healthy` goes by silence and not by errors, since requests may only hang. An awake checkout is unhealthy 10 s
after a poll was overdue. An idle one polls every 15 s and does not retry, so at 1% of failures a limit of one poll would
raise an alarm every 25 minutes. It gets two and a half.

## Places in line

Tickets for transactions and leases, and runners' idle slots, were removed only by the next contender for the same key,
lease or job. If none came, they stayed.

| Option | Cost |
|---|---|
| An expiry in each, which its owner renews | A commit for each waiter and idle runner in each period, and a renewal loses its place, since order is by version. |
| An hourly roll call | 1,400 PUTs an hour, about $5 a month, and it finds only runners. |
| **Delete whatever has stood for a day** | One mark for each kind gives a version that is a day old. A live owner sees its record gone and puts it back, as it already did after an eviction. |

In the reference fleet a slot turns over every two hours, so the sweep touches no live one. A killed process still holds
its first successor up for a few seconds: nothing tells it from a slow one sooner.

## Deleting a large prefix

What fits in one commit stays atomic. More goes in steps of a quarter of a commit's limit, and the last step is the
prefix deletion itself, which takes whatever was written behind the others. On a shared 32-core host against the test
store, 2,300,000 records took ten commits, 35 s and 545 MB.

## Two things that only the manual can mend

`git clean -ffdx` deletes every untracked folder, whatever is in it. Under `lock` we saw the command's writes refused and
exit 9, so it costs a join and never a wrong answer. A checkout under `.git/` would survive, but most workspaces of runners are no clones.

The bell cannot be written with a condition unless it is read first, which is the round trip that it exists to save. So
`doctor` tries a plain PUT, and says what to exempt.
