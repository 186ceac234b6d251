# refused-01: the crowd's promise check failed in CI

State: fixed

**Found by** CI, at seed 132792.

**Showed.** No promise was broken: the audit of 30,049 calls and 13,690 commits passed. The test then failed its own check
of coverage, since only two of its six kinds of harm had struck the combiner in 90 s, though 567 of 593 looks saw a crowd.

**Cause.** The test was wrong. It chose its victim among all members but the first, which does the upkeep. That one writes
too, so it can take over from a paused combiner, and nothing then ever unseated it. This is by elimination: with a crowd
present and no member killed, no other branch of `Crowd._strike` skips a strike for more than 5 s.

**Fix.** Any member that combines is struck. The test's limits, timing and workload are the same. A broken promise now ends
the output with the seed and the rule.

**Cost.** None.

**Test.** `test_promises_hold_in_a_crowd_whose_combiner_keeps_failing` passed 22 runs of 22 on new seeds, on a busy
machine. In two of them the first member was the combiner when a strike fell due.
