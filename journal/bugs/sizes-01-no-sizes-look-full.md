# sizes-01: a file system that reports no sizes looks full

State: fixed

Found by: a model, following a lead.

Showed: `join` on ramfs exited 1, saying that 0 bytes were free.

Cause: Its count of free blocks is 0, as is its count of all blocks.

Fix: With no blocks at all, only a failed write shows it to be full.

Test: `test_a_file_system_that_reports_no_sizes_is_not_full`.
