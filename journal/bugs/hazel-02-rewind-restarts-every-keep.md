# hazel-02: a rewind over a new base restarted the `keep` of every record

State: fixed

Found by: the tester `hazel`, a model. 0.3.0 has it too.

Showed: After a rewind of a 3 MB import, a record that neither had touched went at 104 s, under a `keep` of 60 s.

Cause: Where no layer can make the rewind, it uploads all the records, and noted all of them as put back.

Fix: It notes only those that differ from the current ones.

Cost: Such a rewind also reads the local copy once.

Test: `test_a_rewind_over_a_new_base_delays_only_what_it_puts_back`, in `tests/maintenance/test_expiry_rewinds.py`.
