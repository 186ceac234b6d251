# oath-01: the manual leaves out four things that make a narrow checkout follow the whole log

State: fixed

Found by: [the check of 0.5.0](../promise-check-0.5.0.md), whose laptops did only what the manual said would keep them narrow.

Showed: One laptop's process in 14 became narrow in 45 s. No answer was wrong.

Cause: Storing a file, settling a write, starting a watch and a turn at upkeep each read all of `head`, which counts as a need for the whole log for a minute.

Fix: The manual lists them. The product is unchanged.

Test: none, since only the manual changed.
