# fetch-01: an awaited scan raises `NotFetched` after a collection

State: fixed

**Found by** the simulation, with checkouts on demand.

**Showed.** `await db.scan()` returned, and reading its records raised `NotFetched`, with the bucket healthy.

**Cause.** It fetches its range first. Half way, it found its parts collected, and its view took a newer snapshot's tables. Nothing
had fetched the start of the range from those.

**Fix.** It goes over the range again if the tables changed.

**Tests.** `test_an_awaited_scan_whose_parts_turn_out_to_be_collected_fetches_its_start_again`.
