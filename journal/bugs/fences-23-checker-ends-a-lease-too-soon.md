# fences-23: the checker calls a documented refusal a fault

State: fixed

Found by: the simulation, with seed 105 at 1eca1be.

Showed: `job spent`. A job's unlabelled write was refused for the lease of a cancelled neighbour, whose code had ended 0.6 s before
that job began. The neighbour's grant closed 1.1 s after it began.

Cause: The product was right: a lease fences its process until its grant has closed. The checker went by the end of the code.

Fix: The checker goes by the later of the two. The same history then passes.

Test: `a cancelled job fences its neighbour's pool until its grant closes` in `tests/lab/checker/test_history_checker.py`.
