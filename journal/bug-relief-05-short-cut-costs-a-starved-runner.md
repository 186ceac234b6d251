# relief-05: a short outage of its own can cost a starved runner its jobs

State: open

Found by: a tester, a model.

Showed: At the default TTL, one of a runner's 20 jobs made calls that each kept the GIL for 1.2 s. That runner alone got 503s for
14 s. In three runs of five, 13 to 20 jobs started on a second runner. With 0.2.2 none did.

Cause: Since the fix to [wraps-01](bug-wraps-01-stand-in-beats-own-renewals.md), the stand-in leaves a heartbeat alone for three
quarters of the TTL, in case a slow renewal is on its way. An outage that covers the last quarter is then enough.

Why that fix stays: Both bugs start jobs twice, and a shorter wait trades one for the other. wraps-01 needs no fault, and showed
in every run, though only with calls of 0.5 to 0.8 s. This one needs a runner that is already starved, and a fault that spares the
other runners and covers one particular 7.5 s: once the stand-in has begun, it changes the heartbeat every 5 s, as in 0.2.2.

Fix: None was tried. The wait could go only if a holder's renewal succeeded over the stand-in's change, and a renewal's condition
is what makes a revocation safe. Reading the heartbeat again is what a starved runner is too slow for.

Test: `test_an_outage_shorter_than_the_ttl_costs_a_starved_runner_no_job`, expected to fail.
