# Throw-away runners

Runners count every wait on their own clocks, from their own first sight. In a fleet of `work --max-jobs 1 --until-idle`, a duty whose wait was longer than a runner's life was never done.
Testers showed that for leases (job-40, job-42), dead slots (job-41), schedules (job-44 to job-46) and pruning (job-61).

## The choice

| Option | Verdict |
|---|---|
| Count from stored dates | No. A wrong date would end a living holder's lease. |
| Hand sightings on through the bucket | No. The sum of several processes' counts would be a new proof for the takeover. |
| Tell users to keep a steady runner | No fix. |
| A runner that ends by itself first sees through what was needed by then | Chosen. Nothing is stored or trusted anew, and a healthy fleet's runners exit as before. |

The moment is fixed, so that a busy fleet cannot keep a runner for ever, and each wait has a limit, so that an outage cannot. A signal is an order to go, and skips all but a pruning that has begun.

## The other duties

| Duty | Found |
|---|---|
| A job's timeout | Its own runner counts it, and outlives it. |
| The wait after a recovery | A runner with a job to do stays for the 300 s. One with none does not, so the first that needs a lease waits in full. |
| Snapshots, collection and expiry | Cut off after 5 s, or never begun on demand. A runner now finishes them (brief-01). |

A checkout on demand first leaves upkeep to full ones for 80 s, so a brief one that is no runner skips some. It expires no prefix of which it would have to download over 512 KiB,
and makes no base of a store over 64 MiB. A runner prunes a long list of ended jobs once it has been up for a minute, or nobody has done so for three hours.

## Who stays for a dead holder

Each seat says since when its sweeper has been watching. A runner may leave once it has seen a senior one refresh its seat.

*Wrong guess:* that a runner could tell its seniors by who was seated when it arrived. Newcomers with lower ranks kept unseating the one that had stayed, and of eight lanes five stayed for the whole TTL.
Brief runners are now seated in order of seniority, and of five lanes one stays.

## What is left

A runner stays only for a heartbeat that has missed a renewal, which shows a third of the TTL after the last one. To end every lease within the TTL and 5 s, whoever saw a version in its first seconds must still be there
when it proves to be the last. There are two ways, and neither was built:

- Stay for every heartbeat until its next renewal. Beside one healthy lease, each runner of a lane would then last 10 s at the default TTL, and 100 s at the longest. That breaks the promise that `--max-jobs` exits once its jobs have ended, with no fault at all.
- Renew every 3 s, whatever the TTL. That is over three times the documented cost of a lease at the default TTL, and 33 times at the longest.
