# rowan-02: a rehearsal at a former prefix gets the real store's recovery the wrong advice

State: open

Found by: the tester `rowan`, a model.

Showed: `recover` refused, and said to set the real writes aside or to use the rehearsal. 0.3.0 does so too.

Cause: The rehearsal passes for a former place that has opened again.

Tried: No fix.

Test: none. There was no time to write one.
