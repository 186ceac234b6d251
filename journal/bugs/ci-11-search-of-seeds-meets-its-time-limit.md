# ci-11: a search for a planted bug can meet the tests' time limit

State: fixed

Found by: a run of the tests on an overloaded machine.

Showed: `test_the_simulation_catches[a_watcher_takes_over_as_soon_as_the_bucket_is_back]` gave "unexpected exception" at
seed 43 without the plant. That seed passed every replay.

Cause: The test's 600 s ran out: its output has pytest-timeout's dump of stacks. The timeout is raised inside whichever
task is running, and the simulation reports it as that task's exception. A short timeout gave the same report three
times in three. The search is long since this plant is first caught by its 44th seed, and a seed takes about 7 s of CPU.
The store itself is not at fault.

Fix: Searches of seeds have no limit of wall time. Each seed is limited by virtual time and by 600 s of CPU, and each
plant's search by 1,200 s of CPU.

Tried: Aiming the plant. With no first reprieve and short TTLs, none of 32 seeds caught it. With half the machines 0.3 s
further away, 1 of 16 did. With `Reprieve.test` taken out too, 2 of 15 did, but that is a larger bug. So a second plant
breaks `left_s` alone, in runs whose watchers test the bucket without a round. 2 of 18 seeds catch it.

Cost: A seed that blocks in a system call would hang until CI's own limit.

Test: none. It would need an overloaded machine.
