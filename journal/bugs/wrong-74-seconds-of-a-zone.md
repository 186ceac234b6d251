# wrong-74: a time moves if its zone's offset has seconds

State: fixed

Found by: a tester, a model, on real processes.

Showed: A time in Dublin's zone of 1900 was read back 21 s off.

Cause: RFC 3339 has no seconds in an offset, so msgspec rounds it.

Fix: The write is refused. Converting it to UTC would keep the moment, but change its hour.

Test: `test_a_time_is_not_moved_by_the_seconds_of_its_zone`.
