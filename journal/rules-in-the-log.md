# Rules in the log

The code is `admission.py`, `write_rules.py` and `schemas.py` in `protocol/`.

## The problem

Any writer could put anything anywhere. In a drill one bad runner made 599 commits, and nothing short of revoking everyone's keys could stop it.
A check in the writer's own process would not do: a write may be on its way when a rule lands, and three different paths write keys.

## What was chosen

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the rules are | One small record, with each schema's text under its hash. A round makes one read to see that there are none. | A record for each rule: a scan in every round. The texts inside it: each freeze would rewrite them, in every channel's section. |
| Who checks a small write | The judge alone | Its writer too, as first designed, naming the rules' version. The figures below show no need, and patches must be checked in the round anyway. |
| A commit that is judged ahead | Its writer admits every key, and leaves a refused one open, so the round refuses it in the usual way. | Checking it all in the round: up to a million keys. |
| When that no longer holds | When a hash of the rules that bear on this writer differs | The record's version: a freeze of another author would make an import check every record again. |
| Whose job a write is | The judge finds the job's name from the write's fences. | A name in the request, which a child process with another checkout may not know. A name in each grant, which stores with no rules would pay for. |
| What a job submits | A term of the request | Telling it from the keys: a hook, and a job that an end releases, look just the same. |
| Why it was refused | In the refusal's note, with the value masked | Working it out at the writer, whose copy may be narrow, or past the rule's end |
| A result under a freeze | It watches its own copy until the key thaws. | Retrying, as for an outage: 1,400 runners would send 700 refused commits a second. |

*Wrong guess:* that a result could wait for the record's version to change. The record is deleted with the last rule, so a short freeze takes it from absent to absent.

*Wrong guess:* that a rewind need only check what it was built to change. It also undoes whatever lands while it is built, so its round admits those keys too.

## The validator

`jsonschema-rs` checks JSON text without decoding it, in 0.4 µs for a small record. It has an engine of linear time for patterns, and a switch that forbids fetching.
`jsonschema` and `fastjsonschema` were not tried, since they use Python's backtracking patterns. The price is a library of 20 MB and about 45 ms to load it, which only a process that checks a value pays.

*Wrong guess:* that linear time is enough. `[ab]*a[ab]{5000}c` took 30 µs a byte, which is two minutes for the largest value. That time follows the compiled size, so a schema is compiled under rising limits.
The limit that it needs sets what a round is charged for each byte, and a costly value goes back to its writer.

| Compiled size | Charge | Most in one write of a shared round | The worst pattern that we found, on that much |
|---|---|---|---|
| To 512 bytes, as for `^[A-Z]+-[0-9]+$` | 1 | 5 MB | 0.004 s on 4 MB |
| To 8 KiB | 16 | 620 kB | 0.9 s |
| To 128 KiB, as for an address of mail | 128 | 81 kB | 1.0 s |
| More | `apply` refuses it | | |

A schema with many such patterns on one field would multiply that, and is not guarded against.

## What it costs a crowd

This is `sustained` in virtual time, with 500 near checkouts and three records in a commit. Every record is under a schema with three fields and a pattern. The CPU is real, on a busy machine, and leaves out HTTP.

| Seeds 1, 2 and 3 | No rules | A schema |
|---|---|---|
| The judge's CPU for each commit, µs | 10.8, 11.8, 12.0 | 17.6, 18.5, 23.8 |
| The combiner's whole CPU for each commit, µs | 147, 119, 124 | 110, 121, 161 |
| The judge's share | 7%, 10%, 10% | 16%, 15%, 15% |

The totals are too noisy to compare. By the shares, a combiner that is bound by its CPU keeps about 93% of its rate. That is modelled. The [real benchmark](figures-of-0.5.0.md#a-schemas-cost) kept 98%.

## How it is checked

`simulate --rules` has an operator replace all three kinds of rule about once a second. The checker holds each commit against the rules before it, with a validator of its own.
Its planted bug lets findings stand after the rules have changed, which 6 of the first 9 seeds catch. It forces no write, and gives no job `submits`; the tests in `tests/rules` and `test_job_rules.py` cover those.
