# seed-01: slow downloads can fail a job whose renewals get through

State: open

Found by: a fresh seed of the simulation: 830404 at 97efe7d, on demand and like MinIO.

Showed: While downloads dripped, and others imported without pause, a job's write raised `Unavailable` after 14 s. Its
timeout was 5 s.

Cause: Not traced. Its renewals showed the bucket to be working, so its time ran while its copy caught up.

Fix: None was tried.

Test: none. Any change of timing gives that seed other faults, and no smaller case was made.
