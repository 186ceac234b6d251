# Benchmarks for storage and the large fleet

The next speed work has targets that no workload measured. The benchmarks' records compress to 20 bytes, where 40 million
in 3 GB need 75. Nothing timed a machine after its checkouts had folded, a runner on an empty disk, or the time after a
fault ends. This adds `--large-records`, `aging`, `large-fleet`, `cold-start`, `recovery`, and an option each for
`everyday` and `shell`. The [README](../src/bucketlog_lab/bench/README.md) says what they do.

## Choices, and wrong guesses

- **Moving only the store's clock does not age a store.** The product drops history only when its own date bears the
  bucket's out, which `behind` never gave it. The writer's date now moves too, in `behind` as well. Followers reopen each
  hour, since their timers for a fold run on real time.
- **A small fleet cannot carry the large one's log by itself.** Each of 100 checkouts would write every 2 s, and see
  commits through the polls for its own verdicts. Scaling the log down would hide the links and the CPU. So stand-ins write
  and run jobs for the rest. This was argued, and not tried both ways.
- **A sampled checkout can become the combiner.** In a tiny trial one made 82 requests a second, which scaled up to
  $85,000 a month. Checkouts that list are now billed once.
- **The first full run would not end,** since far laptops were restoring over a full link. The links now go after the
  timed part. The second sent its old batches over the links just before the start, which put the office's median at 60 s
  where the third gave 3.2.

## Figures

Each is **one run on four cores of a busy host,** some beside each other, at the `s3` profile. Trust the bytes more than
the times. The product is d2eef10, but for `aging`, which ran on the first commits after it. Every check passed.

`aging --large-records --records 2000000 --commits 360` is a twentieth of full size: 158 MB, and 61 MB changed in 30 days.

| | |
|---|---|
| A snapshot after an hour's 0.08 MB | 175 MB, 6.7 s of CPU |
| Snapshots' bytes for each changed; before any history was dropped | 76; 72. Merged log adds 6.1. |
| A far `sync` after 63 hours and the bulk | 6.6 MB, 1.0 times what changed, 2.4 s |
| 20 checkouts against one: disk; CPU; CPU above median hours | 19.9; 16.4; 13.9 times |
| A join beside them | 175 MB, all of the store |
| `get`, p50 and p99 | 46 and 117 µs |

The machine went from 0.56 GB to 3.5 on the 17th day, soon after history was first dropped. The
`sync` replayed the log, so **this size does not show the whole-store download** that was measured at 3 GB.

`large-fleet --share 0.01 --large-records --records 1000000 --lead-in-s 100 --seconds 120` is a scale model. It used 3.6 of
the 4 cores, so the peak and the cold starts are limited by the host too. Floors and the bill are modelled.

| | Measured | Floor |
|---|---|---|
| Visible p99: cloud; throw-away runners | 3.9; 4.3 s | 2.8 s |
| Office; far | 34 s; over 104 s | 2.8; 2.9 s |
| At the peak: cloud; office; far | 10 s; 47 s; over 55 s | 2.8; 7.9; 12.6 s |
| A cold start at 80 MB, p50; six together | 2.8; 3.0 s | 0.16 s |
| A checkout's memory | 80 to 102 MB | 28 MB before it opens |
| The bill | $39,000 | $14,100 |
| Its reads; writes; listings; transfer | $4,100; 4,700; 380; 29,800 | $2,000; 3,800; 65; 8,200 |

**The links bind first.** A laptop was sent 45 kB a second in the office, of the 62 that its link has for it. Far ones
got all 37.5 of theirs and never caught up, so their transfer is understated too. By arithmetic 22 kB of that is batches,
which only dashboards need. **The poll budget binds next:** it alone holds the p99 at 2.8 s. Writes are near their floor,
of which three quarters is heartbeats.

| Other work | |
|---|---|
| `cold-start`, 1 million large records: read; write; `join` and `put`; job | 1.7; 2.5; 1.9; 2.6 s, and 80 MB each |
| The same, far | 5.1; 6.9; 6.5; 8.3 s |
| `recovery`, from the end of 503s to the news, median and most; of expired keys | 2.3 and 5.9 s; 1.7 and 6.6 s |
| The same, to a held-up write's verdict | 0.9 and 2.2 s for both |
| `everyday`, 16 machines with a fifth of requests getting 503: visible p99 and most | 4.9 and 10.7 s |
| `shell --credential-process`, five gets and five puts, near; far | 4.7 s, with 1.9 s of CPU; 9.6 s |

A cold start downloads the whole store. After a fault followers are still backing off, so they return later than writers.
