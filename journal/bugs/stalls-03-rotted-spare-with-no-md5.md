# stalls-03: a rotted last spare stops writes where an ETag is not an MD5

State: open

Found by: a model, reading AWS's documents.

Showed: On a simulated server like MinIO with such ETags, as under KMS, another checkout's write raised `Unavailable`.
With MD5s it was saved.

Cause: `is_spare_listed` knows an unreadable spare only by comparing its listed ETag with an MD5. The refusal is safe,
as in [closer-02](closer-02-spare-with-damaged-metadata.md).

Tried: No fix.

Left to try: The waiver that closer-02 needs, or a record of the ETag that the spare was given.

Test: In `tests/known_issues/test_open_stopped_upkeep.py`.
