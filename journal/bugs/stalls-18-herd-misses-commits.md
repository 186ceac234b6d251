# stalls-18: the checker of `chaos herd --full` once never saw 4 of 7,015 commits

State: open

Found by: that scenario.

Showed: The run failed for that.

Cause: Not traced. The scenario reads the log and then calls `gc(keep_history=0)`, which may drop commits that nobody
has read. That would be the scenario's fault and not the store's, but it is not proved.

Tried: No fix.

Left to try: Have the scenario record what its collection drops, and repeat it.

Test: none. It was seen once, in a run of the full fleet, which was not repeated.
