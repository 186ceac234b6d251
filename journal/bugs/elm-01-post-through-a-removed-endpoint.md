# elm-01: a write lands through an endpoint that has been removed

State: fixed

Found by: the tester `elm`, a model. 0.3.0 has it too.

Showed: A `put` through an endpoint, just after `endpoints --remove --force`, exited 8 and landed later. In the simulation, a
process that stayed open beside two busy writers had all of its six writes saved, over 10 s. Nothing was lost.

Cause: A writer looks at the endpoints only before a round of its own, or when it reads all of `head`. In a busy store it posts
instead, and a post does not say through which endpoint it came. Only the store's own server has a combiner, so a clone takes no
such write.

Fix: A post names its writer's endpoint, and the judge refuses its writes unless the store lists that. A fresher look before
each post would have left a race.

Test: `test_a_busy_store_takes_no_write_through_a_removed_endpoint`, in `tests/copies/test_endpoints.py`.
