# other-36: decided posts gather in the inbox, and hung listings stall a crowd

State: fixed

**Found by** a tester, a model. On MinIO a crowd slowed from 307 to 122 writes a second as 300,000 posts gathered. When its
combiner's listings hung, a write once took 15 s.

**Cause.** Only the hourly collection deleted posts. And a combiner that heard nothing counted its crowd down to a few, so all rang one
bell, and it took two seconds to find itself deaf.

**Fix.** The combiner deletes decided posts. If no listing has ended for 0.35 s, it keeps its count and hands the crowd to its deputy.
[The entry](../shared-posts-and-a-deputy.md) has the options and figures. Neither the 300,000 posts nor the 15 s were made again.

**Tests.** `test_decided_posts_are_deleted_while_a_crowd_writes` and `test_the_deputy_takes_over_with_a_round_that_decides_the_crowd`.
