# loss-50: lost head

State: fixed

Found by: the `suspects` tester, a model.

Showed: With `head` deleted and the last writer's checkout lost, `recover` kept 0 of 50 puts, 10 s after they were saved.

Cause: Rounds stayed only in `head` until there were `seal_bytes` of them, even after their writer had closed.

Fix: `replica/spares.py`. Whoever makes a round stores it outside `head` too, as a segment that no index names, where
every release's `recover` finds it. Except on Amazon S3 the write waits for that, which closes the gap. On Amazon S3 the
upload starts as the swap is answered, a closing process waits up to 5 s for it, and the next writer includes what an
earlier one missed.

Left by that: on Amazon S3, a writer that is killed or cut off before that request succeeds, as the workers of
`with multiprocessing.Pool()` are, or that ends with an async database still open, or while that request fails for over
5 s, if `head` and every checkout with the round are then lost before the next write.
`recover` says that writes after its commit are missing.

Tried: Waiting for the spare on Amazon S3 too. It closes the gap, but fails two tests of the write path at S3's latency:
200 writers at once made 4,499 requests where 3,000 are allowed, and a lone writer made 7 commits a second where it must
make over 10.

Tried again: The whole method of the other servers, on every server. No write is then reported without its spare. But of
about 870 tests of the writer, the replica and the promises, 19 more failed, besides the two that expect a report with no
spare. All missed a limit on time, turns or requests, and some were tests of faults. A far writer beside a near one waited
up to 3.5 s where 2.3 s is allowed, one behind a dead combiner waited too long, and a starved combiner kept its role. So the
timetables of posting and of taking over would have to be worked out again, for rounds of two requests. It was not kept.
Over the whole suite, 31 of about 5,500 tests failed.

Two cheaper ways do not work. A spare that is sent beside the swap would let `recover` take a round that lost its race for
a saved one. If only the round's maker waits, a posted write is still reported on the word of `head` alone.

Cost: One more PUT for each round, and an object until collection. A command ends one round trip later. After a rollback
of `head` alone, `recover` now sees more of what it would leave out, and so asks for `--discard` more often.

Later: Testers found gaps in this fix: spares-01, spares-04, tally-01, tally-02, tally-04, owed-03, scribe-02 and
scribe-04.

Closed: Any store can now [choose to wait](../waiting-for-spares.md), and in a versioned bucket `recover` reads the `head` that was
lost. With neither, [no fix can exist](../waiting-for-spares.md#what-no-rule-can-do), and the guarantees say so.

Test: `tests/replica/test_spares.py` and `tests/recovery/test_old_heads.py`.
