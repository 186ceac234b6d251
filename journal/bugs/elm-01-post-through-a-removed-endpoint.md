# elm-01: a write lands through an endpoint that has been removed

State: open

Found by: the tester `elm`, a model. 0.3.0 has it too.

Showed: A `put` through an endpoint, just after `endpoints --remove --force`, exited 8 and landed later. In the simulation, a
process that stayed open beside two busy writers had all of its six writes saved, over 10 s. Nothing was lost.

Cause: A writer looks at the endpoints only before a round of its own, or when it reads all of `head`. In a busy store it posts
instead, and a post does not say through which endpoint it came. Only the store's own server has a combiner, so a clone takes no
such write.

Tried: No fix. A fresher look before each post would leave a race. To close that, every write would need a precondition on the
endpoints, which is too wide a change for a bug that loses nothing.

Test: In `tests/known_issues/test_open_bugs_of_copies.py`.
