# closing-03: the first write after `break` out of an async generator that holds a lease is refused

State: listed with another bug, handed-04, for whose remainder no fix can exist

Found by: a tester of the last fixes, a model.

Showed: A write just after the `break` raised `LeaseLost`, and the next was saved.

Cause: It takes the block's lease as its fence before asyncio has closed the generator.

Test: See handed-04.
