# other-01: a transaction starved if it read many busy keys, met large values, or was slow

State: partly fixed

**Found by** the `core` and `suspects` testers, both models.

**Showed.** With no fault, it lost every run and raised `Conflict`.

**Cause.** Its right of way covered only the key that had beaten it, and did not see the keys in attachments. A turn
lasts 3 s, and a right of way 10.

**Fix.** The right of way covers all that it read, in up to 16 ranges, and attached writes give way too. A transaction whose
function took 1.5 s or more renews its turn each second while it runs again, for up to twice that time. So one that dies is
passed 3 s later, as before, and one that hangs is passed too. The renewal is a record of its own, since rewriting the ticket
would send it to the back.

The right of way is not renewed. Plain writes are promised a wait of at most 10 s, and a function that takes longer cannot be
serialized around a write to what it read, so one of the two must lose. Nor is it made shorter and renewed up to 10 s: a plain
function under the async API blocks the loop that would renew it, and would lose what it has today.

**Cost.** Past 16 ranges, writes to keys between those that it read also wait, once, for up to 10 s.

**Test.** `tests/writer/test_starved_transactions.py`.

Still open: A transaction whose function takes over 10 s loses every run to a steady plain writer of what it read, and
raises `Conflict` at its timeout. Renewing the right of way would close this, but break the bound for plain writes. It
was not tried. The test of this is in `tests/known_issues/test_open_overruns.py`.
