# hazel-05: expiry slept on for as long as an outage had lasted

State: fixed

Found by: the tester `hazel`, a model. 0.3.0 has it too.

Showed: After 240 s of 500s, new records with a `keep` of 30 s went after 92 to 147 s.

Cause: Its rest after each failure doubled up to an hour, whatever the `keep`.

Fix: In an outage it rests for at most a fiftieth of the `keep`.

Cost: With a short `keep`, each open checkout keeps trying through an outage, at the pace of its timeouts.

Test: `test_expiry_is_on_time_again_once_an_outage_is_over`, in `tests/maintenance/test_expiry.py`.
