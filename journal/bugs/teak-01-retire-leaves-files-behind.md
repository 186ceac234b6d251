# teak-01: `retire` leaves the bytes of saved files at the old place

State: fixed

Found by: a model that tested [files](../files.md).

Showed: After a failover and `retire`, the manual says to delete the old place's objects. They held the only bytes of the stranded files, and of those whose records the failover had kept but whose bytes it could not reach.

Cause: `retire` exported only records.

Fix: It copies to the store each live piece that the store lacks, and writes the stranded files beside the export, before it records the closing.

Test: `tests/files/test_copied_files.py`.
