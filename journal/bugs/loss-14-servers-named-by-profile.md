# loss-14: a store and its copy both took writes, behind profiles of one name

State: fixed

**Found by** the `connector` and `operator` testers, both models.

**Showed.** Two machines named different servers in their default profile's `services`. Both `put --if-absent` were
saved.

**Cause.** Any profile that was not plain gave the server the name "the server of profile default", and equal names skip
the check of the anchor.

**Fix.** A server is named by its address, found in the AWS tools' order of precedence. A nickname that an earlier
release stored equals no address, so the anchor is asked. Two servers at one address, such as `localhost`, are still
taken for one.

**Cost.** A checkout of a store with such a nickname lists the anchor once.

**Test.** `test_a_copy_that_the_same_profile_leads_to_takes_no_write` and `test_a_server_is_named_by_its_address`.
