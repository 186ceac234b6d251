# streams-06: `recover --to` took the store's own server for another

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** It exited 12, for a store that 0.1.0 had made through a profile with `services`.

**Cause.** Since the fix of loss-14 servers are named by address, and the stored home kept its nickname.

**Fix.** `upgrade` gives the home its address. A backup from before that still needs `--force`, since a nickname proves
nothing.

**Cost.** None known.

**Test.** `test_it_names_the_home_by_the_address_that_reached_it`.
