# inlet-05: under heavy throttling, `lock -w 1` gives up on a free lease and leaves its grant open

State: open

Found by: the tester `inlet`, a model.

Showed: With 60% of requests refused, 14 of 77 commands exited 7, and 11 grants stayed open. Before the fix of
stalls-01, none did.

Cause: From reading, that fix cancels the grant's commit at the end of the wait, though it may have landed.

Fix: None yet. The limit could be lifted once a grant has been sent.

Test: none. It was found too late for one to be written.
