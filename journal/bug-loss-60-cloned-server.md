# loss-60: cloned server

State: partly fixed

Found by: the `suspects` tester, a model.

Showed: A clone of the server's disk took writes and granted leases beside the original.

Cause: `replica/residence.py` tells a copy by its objects' dates, which a clone keeps. A store must still be usable
through another endpoint, and the clone looks just like that.

Fix: `replica/clones.py`. Before a checkout's first write at a new endpoint, it makes an object there, and looks for it
through the endpoint that it used before. If that server has the store and lacks the object, the write ends with
`NotLive`. The checkout remembers, so a later outage of the original does not open the clone.

Still open: a checkout that has only ever used the clone, or cannot reach the original at that moment. A clone answers
every request as a second name would, so only asking the original can tell. Refusing whenever it is silent would refuse
every writer outside the network in which the store was made. A new checkout could ask the endpoint that `head` names.
That was left out, since bucketlog sends signed requests only to servers that the user has named.

Cost: About eight requests when a checkout changes endpoint, or a wait of up to 3 s if the old one is silent.

Test: `tests/copies/test_clones.py`. The rest is `test_a_checkout_that_knows_only_a_clone_of_the_server_gets_no_lease_there`,
in `tests/known_issues/`, expected to fail.
