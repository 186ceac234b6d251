# loss-57: an export to a non-blocking pipe was cut short

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** `db.export` reported 20,000 records, having written 1,984.

**Cause.** An unbuffered stream's `None`, which means that nothing was written, was taken for an object that gives no
count.

**Fix.** For a raw stream it waits until the pipe has room.

**Cost.** None known.

**Test.** `test_non_blocking_pipes_carry_every_record`.
