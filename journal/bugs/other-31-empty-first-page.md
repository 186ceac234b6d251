# other-31: a look-up stops at an empty page

State: fixed

**Found by** a tester, a model, with a proxy that sends such a page. Amazon S3 is reported to, among many delete markers.

**Showed.** `recover` failed, even with `--discard`, when the listing of `head` began with an empty page that had a successor.

**Cause.** Five places each read one page to ask about one key. Four gave up at an empty one, and the date of a heartbeat
took it for absence.

**Fix.** They share `bucket/listing.py`, which follows tokens to the first key or the end. It gives up at a token that it has
seen, or after 100 empty pages. The other listings already followed their tokens. A would-be combiner's glance at the inbox
reads one page, but only to guess at the crowd.

**Tests.** `tests/bucket/test_empty_pages.py`.
