# loss-85: a rule that is applied during a rewind expires what the rewind puts back

State: fixed

Found by: a tester, a model.

Showed: A `keep` of 30 s was applied while a rewind uploaded. A record expired 1 s after the rewind had put it back. So
it did if the rule was applied, or its prefix corrected, just after the rewind.

Cause: A rewind noted the versions that it put back only under the rules that it had read at its start.

Not chosen: Refusing a rewind whose rules have changed. That leaves the rule which comes a moment later.

Fix: `resets/restored.py` also notes the keys under no rule, as the prefix `""`. So the note covers every key, and holds
under any later rules.

Cost: Each rewind that puts a record back leaves a small system record, and reads all that it puts back once more. Under
a later rule, a record whose version lies between two that were put back counts from the rewind. 0.3.0 reads the new
note, and can only expire later for it. A rewind that 0.3.0 makes still notes only the rules that it saw.

Test: `test_a_rule_that_comes_during_or_after_a_rewind_counts_from_it` in `tests/maintenance/test_expiry_rewinds.py`.
