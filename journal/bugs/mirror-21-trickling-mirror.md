# mirror-21: a trickling mirror holds up `sync`

State: fixed

Found by: the measurements of 0.3.0.

Showed: What the title says. Its first entry and test were lost with their branch, so no more is known.

Cause: By that description, it is [hang-34](hang-34-slow-mirror-holds-up-polls.md): polls of `head` waited for a reply
of the mirror that kept arriving.

Fix: That of hang-34.

Test: `test_a_slow_download_from_the_mirror_holds_up_no_read_or_write` in `tests/mirror/test_mirror_polls.py` calls
`sync` beside a trickling mirror.
