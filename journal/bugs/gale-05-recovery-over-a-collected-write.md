# gale-05: `recover` misses a write whose spare was collected during its swap

State: fixed

Found by: a tester, a model.

Showed: While the swap was held up, `head` came back, took a write and a collection, and was lost again. `recover`
exited 0 without that write. If it had given up first, it deleted its snapshot, and the swap then left a store that
nobody could join.

Cause: It looked only for the spare after its fork. And it took a refusal for proof that no swap could land.

Fix: It also reads the anchor, after the end mark, as a move does. It keeps its upload if any swap went unanswered.

Cost: A few GETs. Such an upload stays until an erasure.

Test: `tests/copies/test_recovery_evidence.py`.
