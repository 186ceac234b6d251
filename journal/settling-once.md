# Settling abandoned writes once

## The problem

A checkout's next write first makes sure that none which it abandoned can still land. That was built for one id. Each had a task, which searched the log from the start of
its window, and each later write listed all the ids and waited for all the tasks. A killed burst leaves up to 2,000.
So the downloads grew with ids times rounds ([hang-50](bugs/hang-50-write-after-a-killed-burst.md)), and the CPU with ids times writes ([hang-51](bugs/hang-51-killed-burst-run-again.md)).

## The choice

`writer/settling.py` has at most one *pass* under way. It lists the ids, reads the rounds once for all of them, and cancels the undecided ones together. It holds one batch of rounds at a time.
A write that finds a pass under way waits without listing anything. It goes on once a pass that began after its own call has ended, since an earlier one may lack an id.

If the oldest rounds have been collected, only the ids whose windows begin there are cancelled unsought. The search goes on for the others.

## Not chosen

- Cancelling without a search. A judge looks only at the rounds after the one that a proposal has seen, so an id that was saved could be decided a second time.
- Going on once the checkout has no abandoned id at all. A program that keeps interrupting writes would starve its others.

## Figures

One run each, with the test store imitating S3, on a busy machine. The first row's old figure is of a burst of 500.

| | 0.4.0 | Now |
|---|---|---|
| One put after a killed burst of 200, behind 1,200 records of 16 kB, at 100 Mbit/s | 110 s, 4.3 GB | 2.8 s, with 8 MB downloaded and 95 MB of memory |
| A killed burst of 1,500 puts, run again | None saved | All saved in 4.3 s, with 3.6 s of CPU |
| Ids listed by 200 puts after a killed burst of 200, in the simulation | 80,000 | At most 1,000 |
