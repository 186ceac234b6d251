# stalls-19: posts to a mirror have slashes in their names

State: open

Found by: a model, reading AWS's documents.

Showed: Nothing so far. AWS advises against such names in a directory bucket, so they may slow a crowd's writes.

Cause: A mirror's `inbox/` is laid out like the store's.

Tried: No fix.

Left to try: Measure it on S3 Express, and use flat names if they are faster.

Test: none. Only real S3 Express can show it.
