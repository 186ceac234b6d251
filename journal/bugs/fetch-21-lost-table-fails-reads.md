# fetch-21: a lost table of the newest snapshot fails reads on demand

State: open

Found by: its author, a model.

Showed: In the simulation, the newest layer's table was deleted. A new full checkout read its records, and one on demand raised `Unavailable`.

Cause: A fetch knows only the checkout's snapshot. It has no way round by the base and the log, as a full restore has.

Way out: `snapshot --full` in a full checkout made the same read succeed, and so did joining again in full. A plain `snapshot` did not.
With the newest base's parts deleted instead, a new full checkout failed too, and only `snapshot --full` helped.

Test: `test_a_read_on_demand_does_without_a_lost_layer`.
