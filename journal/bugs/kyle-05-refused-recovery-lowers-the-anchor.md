# kyle-05: a refused recovery lowers the anchor

State: fixed

Found by: a tester, a model.

Showed: `recover` said that nothing was changed. A `head` from before a collection was then put back, and two writers
won one key. The fix of holm-08 caused this.

Cause: That of kyle-01.

Fix: That of kyle-01.

Cost: None.

Test: `tests/copies/test_heads_without_spares.py`.
