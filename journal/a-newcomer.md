# A newcomer's check of 0.5.0

**The question.** Can someone who has read only the README, and the pages that it leads to, run a pipeline, roll a store out, and find a fault on the page?

The tester was a model, at commit 260e7e31. It used real processes and the test store on loopback, on 32 cores with a load of up to 190. Its times say little about a person's.

| Task | Time | Result |
|---|---|---|
| From the clone to a pipeline with two runners | 4.5 min, of which 1.5 was `./run setup` | As written |
| The rollout plan, with ten checkouts | 1 min | Three stumbles, below. IAM, systemd, channels and a mirror were not tried. |
| The tutorial, the recipes but for Docker's, and the runbook for a lost region | 1 min | As written, with the test store's URLs |

## Four hidden faults

A script shuffled four faults, and planted each in a store of its own, with two runners and four authors. The tester wrote the script, so it knew the four kinds, but not their order or culprits. It looked at screenshots of Health.

**The first try failed.** It showed the pause and the flood, but neither the limit nor the runner, since the runners served no queue but `default` ([fresh-01](bugs/fresh-01-a-queue-that-nobody-serves.md)).
After a new shuffle all four were named rightly. They were looked at together, and took about 35 s in all.

| Fault | Looks | Shown by |
|---|---|---|
| A held limit | 1 | The list of problems, with the holder |
| A failing runner | 1 | The list, with the machine |
| A paused queue | 2 | The list. The first screenshot came before the status, and said "Still asking the bucket". |
| A flood of 700 jobs | 1 | Only the table of submitters. The list said "Nothing is wrong". |

## What misled

| Where | Now |
|---|---|
| A rehearsal blocked the real failover | Mended: [fresh-02](bugs/fresh-02-a-rehearsal-takes-the-failovers-prefix.md) |
| The plan asked for a full checkout, just after making every `join` one on demand | It gives `join --full`. |
| It said to schedule a backup, and no page said how | Recovery has a job for that. |
| A small store's first backup said that 0 objects had been sent | It says "apart from `head`". |
| A flood of under 1,000 jobs is listed only once a job has waited five minutes | Left. An ordinary midnight queues more. |
| While a first status takes over 0.2 s, the page says that it may be out of date | Left. It asks again 0.3 s later. |
| A refused `patch` prints its conditions as JSON, and not as they were typed | Left |
