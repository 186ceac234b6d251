# A finished job waits for its runner

## The problem

A job that had done its work ran again if its runner could not save the end within a lease: on a full disk ([hang-15](bugs/hang-15-full-disk-keeps-job.md)),
or when the result's own upload starved the renewals ([wick-02](bugs/wick-02-large-result-on-a-bursty-link.md)). To a watcher, that looked like a runner that had died mid-job.

## The design

The runner cannot commit, so it says so in its heartbeat. Sweepers then leave the grant open for ten TTLs after the lease has ended. The runner
comes back as after any outage. Only a takeover is delayed, so no safety rests on the mark.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does the job wait? | In its open grant, so it keeps its place under a `limit`, and its dependents do not move. | As a pending job with a delay. With `attempts = 1` it would be `lost` at once. |
| How does the mark survive the renewer, breaks and other writers? | It is an entry among the exclusions, which all of them already pass on. | A list of its own, which needs the same code again in each. |
| How is it stored before an upload? | By a renewal ahead of its time. | A plain swap. Each fails the next renewal, so a stream of large results could starve a shared heartbeat. |
| What of the heartbeat's other jobs? | It is revoked on time, and the revocation lists the finished grants. | Holding them all. |
| Who counts the wait? | A watcher's own clock or the bucket's dates, whichever says first that it is over. | Only its own clock. Throw-away runners would never see the end. |

## What it does not do

On the simulated bursty link, at a TTL of 30 s, it saved no run where the link stays too slow, since each new lease starts the upload again.
In one run each of 16 settings (5 to 30 kB/s, 0.3 or 1 MB, with and without MD5 ETags), the same nine ran twice with and without it.

The first version marked up to ten regained leases. Those nine jobs then ended after 440 to 5,430 s, against 131 to 476 s with no wait. So a runner now marks
new leases only for ten TTLs after it first tries to regain one, and they end after 440 to 1,384 s.

## Cost

A job whose runner dies after the mark starts ten TTLs later than it did. A result of over 64 KiB first waits for one renewal.
A small result that is saved within 5 s costs no request.
