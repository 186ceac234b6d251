# A store says where it lives

## The problem

A store knew its URL, the endpoint at which it was made, and the date of one object. Any other endpoint with that date
took writes. A clone of the server's disk keeps dates, so it granted leases beside the original
([loss-60](bugs/loss-60-cloned-server.md)), and an older clone marked sound checkouts as diverged
([local-01](bugs/local-01-refused-join-marks-a-sound-checkout.md)). A first fix tested a new endpoint against the last
one, but went on whenever it had nobody to ask. Both inferred what the operator knows: which names lead to the server.

## Where the list is

| Option | Verdict |
|---|---|
| A new field of the index | The next round of a 0.2 writer drops it. |
| An object beside `head` | A request in each process, and it does not change with `head`. |
| A system record alone | The first plan. But `backup`, `move`, `recover --to` and `doctor` judge places whose records they never load, and `init` makes no commit. |
| **The home's `endpoint` string, with commas** | Chosen. 0.2 writers carry it along, each round's builder already has it, and an existing store's value is its list of one. So nobody has to give a store its list, and a clone has no moment at which to claim it. |

A 0.2 combiner knows no new edit, so the command swaps `head` itself, with a turn, as a large write does. The same commit
copies the list into a system record. A follower seldom reads the index, so without that a recovery in its checkout would
bring back an endpoint that had been removed. The record counts only while it has the home's id.

## True aliases

Refusing every unlisted endpoint would break a laptop that uses a tunnel on some days, though there the fact can be shown.

| How to show it | Verdict |
|---|---|
| Equal objects, dates or ETags | A clone has them. |
| See the log advance there | So does a mirror that keeps up. |
| Write at a listed endpoint, and read at the new one | Such a mirror passes this too. |
| **Write at the new one, and read at a listed one** | Chosen. Only the object's bytes count: silence refuses, where it used to allow. |
| Have a new checkout ask the endpoints that `head` lists | Left out. They would get signed requests, and its user never named them. |
| List an alias for everyone once it is shown | No: `localhost:9000` is a tunnel on one machine and a clone on the next. The checkout remembers it for itself. |

Amazon's endpoints are matched by a pattern of S3's own hosts. All of `amazonaws.com` would have taken in anyone's load
balancer, and China and GovCloud have their own names for buckets.

## What cannot be told

A clone that is served under a listed name. Until one of the two is written to, they hold the same bytes, so the clone
answers any sequence of requests as the original would if everyone else were idle. A checkout that may write to an idle
original must therefore write to the clone. Only a second channel could tell, and the bucket is the only shared thing. The
same holds for a name that a checkout has shown to be an alias, and that is later pointed at a clone.

## Cost

A listed endpoint adds no request to a join or a write, which a test counts. An unlisted alias costs a PUT, a GET and a
DELETE, once for each checkout. `init` no longer waits up to a second for the anchor's date to pass.

That last change shifted the timing of a seeded test of moves under load, whose longest wait became 5.2 s against a limit
of 5. A far mover listed heartbeats and then checked the new place while writes were paused. It now lists them while it
waits for its turn: what was seen before its own closing swap is from before the opening. The shift also showed that a second mover
whose checkout had followed the first ended with a missing object, and not with `Conflict`.
