# weir-01: `serve` refused `delay: "1h"`

State: fixed

Found by: a tester, a model, as a lead.

Showed: `jobs.submit` refused a delay given as text, though the manual says that a time may be text.

Cause: Only moments were parsed, and no lengths of time.

Fix: `delay`, `ttl`, `wait`, `timeout` and `max_staleness` may be text with a unit. So may the `delay` of a job in a
`commit`.

Cost: None.

Test: `test_a_length_of_time_may_be_text` in `tests/docs/test_node_client.py`.
