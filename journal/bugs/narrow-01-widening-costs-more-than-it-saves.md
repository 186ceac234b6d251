# narrow-01: a laptop that widens often downloads more than with no channel

State: open

Found by: the model that built [narrow checkouts](../narrow-checkouts.md), in one run each of `bench large-fleet` at 2%, with and without `--channel`.

Showed: Its laptops read outside their teams every 13 s. Far ones downloaded 34 kB a second in place of 22, and their visible p99 before the peak was 100 s in place of 4.

Cause: Each such read takes the checkout back to the whole log, which it must first catch up with.

Why it is open: The remedy is to write, and read other keys, without widening. That is not yet part of the product.

Test: none, since it is a figure of that benchmark.
