# other-53: a burst of small puts fails behind a proxy that limits uploads, and `doctor` finds nothing

State: fixed

Found by: a tester, a model, on real processes.

Showed: Behind a proxy that answered 413 above 1 MiB, most of 1,000 puts of 4 kB that were made at once timed out.

Cause: A 413 counted as a passing fault, so the same oversized `head` or post was sent again.

Fix: For ten minutes after such a refusal, a process fills a round or a post only to an eighth of the refused size, keeps as little of the sealed rounds in `head`, and seals before it swaps. A further refusal lowers that again. `doctor` tries growing uploads, and halves the first that is refused.

Cost: Rounds wait for sealing meanwhile. `doctor` uploads up to 18 MiB. A limit is not stored, so each new process learns it from a refusal. A proxy that hangs up with no 413 still looks like an outage.

Test: `test_small_writes_are_saved_however_many_are_made_at_once` and `test_a_limit_on_uploads_is_found`.
