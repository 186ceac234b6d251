# A mirror in S3 Express

## The problem

On twenty machines, 2,000 checkouts saw a commit after 0.587 s at p99, for $2,752 a month, and 10,000 after 2.15 s. Polls are
the limit. By a [model](lane/model.py), writes that took no time would still leave 0.41 s and 1.3 s, since S3 Standard's price
and its 5,500 reads a second set the pace. A laptop's poll of S3 Express One Zone costs a seventh as much, and such a bucket
takes 200,000 a second. But it lives in one zone.

**Nothing here has run on AWS.** Express's latency is assumed: at p50 and p99, 4 and 12 ms for a GET, 16 and 37 for a
conditional PUT, and 15 and 50 for a listing.

## The designs

Modelled p99 in seconds, with CPU free.

| Design | 2,000 for $1,400 | 10,000 for $4,500 | When a zone is lost |
|---|---|---|---|
| One Standard bucket | 0.99 | 1.41 | Nothing happens. |
| One Express bucket | 0.25 | 0.30 | Saved writes are lost. |
| **A mirror:** Standard orders and saves, and Express has a copy | 0.38 | 0.42 | Polls return to Standard. |
| The order in Express, saved by a copy in Standard | 0.36 | 0.41 | The order must change hands. |
| Two of three zones | 0.27 | 0.32 | No pause, but it needs Paxos. |
| A lane | 0.28 | 0.33 | A pause, and then Standard's speed |

In the **lane**, `head` lends the order to two copies of itself, in two zones. A round is swapped into one and then the other,
and is saved once both have it. It reaches `head` within a second. To close the lane, anyone seals either zone, and swaps `head`
to what that held. Its [checker](lane/check_lane.py) finds no wrong answer in 1,200,825 states, and catches six planted faults. In
a [prototype](lane/prototype.py) with real sockets it gave 0.30 s where a mirror gave 0.40, both for $1,330.

It was passed over. It calls a write saved that is not yet in the store's bucket, which promise 1 forbids. With Express down in
both zones nobody can seal, so writes stop while Standard is well. And no closing was ever timed.

## Choices within the mirror

| Question | Options | Chosen, and why |
|---|---|---|
| Where the setting lives | The index; a system record | A record, and a token in `head`'s trailer. A recovery may have no index, and would then forget a bucket that an erasure must reach. |
| What may replace a version | Only a later round; also a `head` that was read after it was seen | Both. With the first alone, a mirror that is damaged, or ahead of a `head` that was put back, could never be mended. |
| How an erasure stays final | A new key at each collection; one key that is only ever created empty | One key. A late create under an old key would bring records back, and each change of key sends the fleet to `head`. |
| Who vouches | The combiner, each second; whoever's turn it is to check | Each swap does, and a checker if its date is 1.4 s old, or [sooner at a slow pace](bugs/mirror-04-trust-lapses-again-and-again.md). A quiet log has no combiner. In a small fleet each machine's own checks date it, so nothing is written. |
| How versions are named | A count; random ids | Six random ids, for 54 bytes. A count repeats after a rollback. |
| A mirror that replays versions in order | Assume it away; also refuse old labels by the bucket's date | Both. The date can only refuse, and bounds the error at about 5 s. |
| One stamp or two | Let a vouch confirm the copy; keep it apart | Apart. A lease's deadline rests on the confirmation, and must not rest on that assumption. |
| A short command | Leaves its round to checkers; copies it | It copies, and waits about 0.25 s at most. In a small fleet a check may be a second away, which is worse than no mirror. |
| Which inbox takes a post | Both; the mirror's, if `head` says that the combiner hears it | The second. Both would keep Standard's write limit, and a laptop's connections to Standard go cold. |
| The inbox's folder | Under the token; under the store's id | The id. Only the home uses the mirror, and `recover --to` drops it, so no second store shares it unless someone sets it again. |

## Where each request goes

| Request | Goes to |
|---|---|
| The polls of a checkout that is in use, including a writer's polls for its verdict | The mirror |
| A copy of each round | The mirror |
| Posts to a combiner, and rings of the bell, while both sides can reach the mirror | The mirror |
| Swaps of `head`, spares, leases' heartbeats and all stored history | The store's bucket |
| Current reads, and the polls and posts of idle checkouts and short commands | The store's bucket |
| A near writer's poll once the log has stood still, in case the combiner died before copying | The store's bucket |
| Checks that the mirror lacks nothing, of which the whole fleet sends about 20 a second | The store's bucket |

## Measurements

These are of the first build. [Tuning the mirror](mirror-tuning.md) has later ones, with real processes.

These come from the product's code on the simulation's clock, so **CPU is free and no connection is cold**. There are 200
checkouts in the reference layout, polling at the paces of the larger fleet, for a minute with one peak and 1% of requests
failing. Each cell has three seeds. The bill scales the polls, and has no jobs or upkeep. The same model gives 0.56 s and
$2,540 where twenty machines gave 0.587 s and $2,752. At 10,000 it is lower still, so expect real figures to be worse.

| Visible p99 in seconds, and a month's bill | 2,000 checkouts | 10,000 |
|---|---|---|
| One bucket | 0.56, 0.56, 0.60; $2,540 | 2.11, 2.11, 2.13; $3,170 |
| A mirror | 0.37, 0.38, 0.43; $1,310 | 0.44, 0.44, 0.46; $4,150 |
| With slow tails: p99s of 50 ms for a GET, and 100 for the rest | 0.40, 0.41, 0.41 | 0.43, 0.44, 0.56 |
| The zone refuses connections for 10 s, from the middle of the peak | | 2.51, 2.56, 2.57 |
| It hangs instead | | 2.52, 2.57, 2.60 |

The targets were 0.40 s for $1,500, 0.45 s for $4,500, and 3 s with the zone lost. One seed in three misses each of the first two.

| Change, by itself | Effect |
|---|---|
| Polling the mirror, at four times the store's budget (one seed) | 0.56 to 0.42 s at 2,000, and 2.11 to 0.50 at 10,000 |
| Posting there too (one seed) | 0.42 to 0.36 s, and 0.50 to 0.46 |
| Three times the budget, and not four | $1,590 to $1,310 at 2,000. Its cost in time is within the seeds' scatter. |
| Squaring each machine's share, since the cloud's polls are cheaper (four seeds) | None: 0.38 to 0.40 s became 0.39 to 0.47. It was dropped. |
| Fixed timeouts for polls, and no second post after a hang | 3.1 to 3.9 s became 2.5 to 2.6, with the zone hanging |

With real processes, on four cores of a host that other work had filled:

- `everyday --mirror` with 40 checkouts gave 0.436 s, in one run, before posts went to the mirror.
- A lone `follow` at two commits a second took 1.8% of a core, against 0.7 to 0.8% with no mirror. **That misses the
  target of 1%.** It sends 13 requests a second in place of 3.4.
- Small bursts were no quicker: with 60 checkouts, 6.8 and 7.1 s against 6.4 and 6.8, and with 100, 7.1 against 6.3. The cores
  were full, and the members used 20 to 55% more CPU. With CPU free, 400 writers took 4.3 and 4.4 s against 4.6 and 4.8. A crowd's
  posts are still paced for Standard's write limit.

A later scale model, with real processes and run once, gave these p99s. A lone follower then used 1.4% of a core, against 0.8%.

| Fleet | With no mirror, measured on twenty machines | With a mirror, in a scale model | The lowest p99 that a mirror could give |
|---|---|---|---|
| 2,000 checkouts | 0.587 s, $2,752 | 0.40 s | 0.37 s |
| The same with more slow requests (the test store's `harsh` profile) | 0.66 s | 0.58 s, on an earlier build | 0.42 s |
| 10,000 checkouts | 2.15 s, $4,514 | 0.45 s | 0.41 s |
| The same, while the mirror's zone is lost | | 2.5 s | |

## Wrong guesses

- That a timeout which grows while a bucket is slow would suit the mirror. There is another bucket to turn to, so waiting longer
  only delays that.
- That `recover --to` could just forget the mirror. The simulation's witness found rounds that outlived a later erasure. Now it is
  kept as a former mirror, unless the recovery is forced.
- That waiting writers could always look at the mirror. Under a combiner that could not reach it, they waited up to 1.3 s for a
  checker. They now look at `head` unless the combiner hears the mirror. The figures above are from before this.
- That a fleet would come back by itself. A trial found the mirror well, but did not wake the poller, whose next turn came after the
  trust had run out. So the fleet stayed on `head` for good, with no error anywhere.

## How it is checked

`simulate --mirror` loses, freezes, wipes and damages the mirror, puts old versions back, and cuts machines off from it. A witness
holds every version to the rules, by what truly happened. Sixteen planted bugs each take out one rule: four are found by seeds, and
twelve by stories in `tests/mirror`.
