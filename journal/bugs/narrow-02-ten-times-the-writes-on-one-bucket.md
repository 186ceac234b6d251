# narrow-02: at ten times the large fleet's writes, laptops on one bucket lag by most of a minute

State: open

Found by: the model that [finished channels](../channels-to-the-end.md), in virtual time.

Showed: At 650 commits a second, a quarter of all reads were refused, and laptops' visible p99 was 44 to 51 s. With a mirror it was 0.9 s in the office and 2.1 far away.

Cause: The fleet asks for more reads than the bucket gives. Polls slow down until a section no longer covers them, and each gap costs megabytes on a shared link.

Why it is open: Sections that kept more did not help. The writers' own reads must become fewer.

Test: none, since it is a figure of `python -m bucketlog_lab.virtual_fleet 0.01 0 channel x10`.
