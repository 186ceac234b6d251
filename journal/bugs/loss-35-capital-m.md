# loss-35: `--keep-history 6M` kept six minutes

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** With `--remember --yes`, six months of history became six minutes.

**Cause.** Units were read in either case.

**Fix.** A time that ends in `M` is refused, in every option.

**Cost.** A script that meant minutes must write `m`.

**Test.** `test_a_capital_m_is_not_taken_for_minutes`.
