# job-52: on a slow link, a runner's own downloads cost its lease

State: open

Found by: a tester, a model.

Showed: On a link of 18 kB/s, beside a writer of three times that rate, a living runner's job started again after 51 s,
at the default TTL.

Cause: What [extra-03](extra-03-overfull-link.md) left: the replies that a lease needs queue behind the holder's own
downloads of the log.

Tried: Nothing since the attempts of extra-03.

Left to try: Have a lagging holder follow only sealed segments.

Test: In `tests/known_issues/test_open_slow_links.py`.
