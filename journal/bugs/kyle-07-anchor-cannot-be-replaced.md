# kyle-07: no recovery lands if the anchor cannot be replaced

State: fixed

Found by: the tester `kyle`, a model.

Showed: With a 403 for each PUT of `lineages/anchor`, `recover --discard --without URL/lineages/anchor` exited 7. A
store of 0.3.0 also refused this release's writes then, or with keys that may not list, which was seen once each. The
message does not name the anchor. The documented policy for writers allows both requests.

Cause: A regression from the fixes of [buoy-01](buoy-01-head-from-an-earlier-home.md) and
[buoy-02](buoy-02-head-from-before-the-wait.md). Nothing waives `raise_anchor`, in `_Recovery.run` or
`_anchor_earlier_rounds`.

Fix: `--without URL/lineages/anchor` covers the raising too. The recovery ends, and the store can be read and joined.
Writes are refused until a writer can raise the anchor, since an earlier `head` could otherwise take writes too.

Cost: None.

Test: In `tests/copies/test_recovery_evidence.py`.

Later: Such a write's error gave the 403, but not the request that got it. A write that ends in a denial now names the
request that was denied.
