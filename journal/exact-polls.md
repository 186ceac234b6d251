# A poll that fetches exactly what it lacks

## The problem

Format 1 put the newest round first in `head`, and a poll asked for the first N bytes, where N was a guess. On twenty
machines with c3467f6, a laptop downloaded 4.2 kB a second for 0.9 kB of log, and the far site's p99 was 1.25 s against
the cloud's 0.85. The far tail was a chain of two to four short reads, 0.2 s each, as a peak began. No guess cures that,
since the follower cannot know that a peak has begun.

## The options

| Layout | A poll | Verdict |
|---|---|---|
| Newest first, with a guess (c3467f6) | One request if the guess is long, and it pays for the excess | Above |
| An object for each round | One request for each round, or a listing | Not built. A peak has 14 rounds a second, and a 404 would be the usual answer, which must never be taken for evidence. |
| Oldest first, with the header in front | Two ranges, which S3 does not serve in one request | Not built |
| **Oldest first, with a trailer** | `Range: bytes=N-`, from the follower's own offset | Chosen |

Byte n of the log lies at byte n − origin of the object. The trailer repeats the header but for the position, which the
last frame gives, and its checksum covers the store's id and that frame's chain. So every byte of a reply is checked: the
frames by the chain from the follower's own position, and the trailer by its sum. The zeros between the index and the
frames are read only with the whole object, and must then be zeros.

Old rounds must leave `head`, so the origin moves. A follower that asks at the old offset then gets the wrong bytes, or a
416, and that costs it a second request. Three things keep this out of the p99:

- Each trailer says where the origin will move to, so a follower asks there next, and need not read the whole object.
- With a combiner, the origin moves by 32 kB or more at a time. A lone writer may be uploading `head` from far away, so it
  moves by 8 kB.
- The move is put off until the log has been quiet for 0.6 s, when few commits share the slower poll.

## What it gave

One run of format 2 on the same machines, which also had the [new write path](two-machines.md):

| | c3467f6 | Format 2 |
|---|---|---|
| A laptop's download | 4.2 kB/s | 2.3 kB/s |
| Transfer, a month | $584 | $331 |
| Visible p99 at the far site, and at the office | 1.25 and 0.93 s | 0.70 and 0.68 s |
| A follower's bytes for each commit of a burst | 180 | 93 to 110 |

About half of what is left is the headers of 2.5 replies a second.

## What we did not build

**Ids apart from the records.** Only writers need a round's proposal ids. Leaving them out of a follower's read was
modelled at 8% of the bytes and $6 a month, and needs a second range or a second object for the writers, who are the ones
in a hurry. On a full link they are now [9 bytes of 66](full-links.md).

## Counting the machines

The old census sampled checkouts each minute. It cost $51 a month, and its sampling error moved the pace, and so the
bill. Now each awake *machine* keeps one marker for ten minutes, which is exact (677 counted, for 670 and a few left by
earlier runs), at 1.1 PUTs a second or $14. The price is that a machine that stops is counted for up to ten minutes more.

At first it followed any change as slowly. A marker stated its machine's checkouts as they had been, and counts were drawn at
odds set by the *last* count, so a fleet that had shrunk drew few. With 300 of 2,000 awake, one run cost $963 for 0.62 s, and
another $656 for 1.30 s. Now a machine leaves a newer marker when its checkouts change by a tenth, or when none is awake. The
awake machines count about every 15 s between them, for $2 a month, and once the record is ten minutes old the odds double every 30 s.
Letting a machine count as it fell idle was quicker (95 to 130 s below), but then an idle fleet listed and committed.

| Until the count is right: eight runs in virtual time | Before | After |
|---|---|---|
| Six machines go from one awake checkout to four | 330 to 585 s | 15 to 35 s |
| 16 of 20 are no longer read, which is noticed after 60 s | 695 to 1,040 s | 115 to 220 s |
| 16 of 20 are killed | 615 to 1,040 s | 545 to 645 s |

Shorter markers would follow the dead sooner, at $47 a month for three minutes. A marker on closing would delay every exit,
and a lid that shuts leaves none. The benchmark was also at fault, since it counted the machines of earlier runs. It now
deletes their markers, waits for the count, and reports the pace at both ends.

The pace is copied into `head`, so no follower reads a record to learn it.

A machine's share of the polls grows slightly with its checkouts, and is a quarter larger far away. In virtual time these
weights moved the overall p99 only from 0.576 to 0.573 s, but the far site's from 0.68 to 0.65 s. They have not been
timed by themselves on real processes.

## Wrong guesses

- We let followers treat 50 writers as a burst, and slow down. Once peaks came at random times, two of them overlapped and
  passed that mark. The cloud's p99 was then 0.71 s, *worse* than the office's. At 150 it is 0.54 s. Virtual time had
  promised 0.57 s overall, on seeds where no peaks met.
- Polling three times as often in a peak, or calling a rate a peak sooner, gained nothing in virtual time. Most late
  sightings are of quiet commits, at laptops, and only the poll interval moves those.
