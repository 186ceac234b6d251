# stalls-16: a crowd of writers on an overloaded host missed its bounds

State: open

Found by: the [promise check](../promise-check.md).

Showed: 803 of 106,565 writes took longer than promised. When 360 writers started together, the log almost stood still
for 35 s, and about 280 writes ended unknown or refused. Three leases of 20 s took 42 to 72 s to end.

Cause: Not traced. The store shared five cores with the writers, which is the likely cause, and not a proved one.

Tried: No fix.

Left to try: Repeat that run with the store on its own cores, and trace the combiner.

Test: none. It took hundreds of real processes. In virtual time, where the CPU is free, 360 writers that started
together were all saved in 1.1 s.
