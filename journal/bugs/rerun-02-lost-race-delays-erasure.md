# rerun-02: a recovery that was throttled, and lost a race, holds up erasure for ten minutes

State: open

Found by: the case of leak-14, run again.

Showed: `gc --keep-history 0` exited 1, and said to run it again in ten minutes.

Cause: From reading: since gale-05, a refused recovery keeps its upload if one of its swaps got no answer, since that
swap may yet land.

Fix: None was tried. It could take the upload back once `head` has another lineage, if that is safe on a server like
MinIO.

Test: none. It was found too late for one to be written.
