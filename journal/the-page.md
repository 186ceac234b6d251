# The page

**The problem.** In drills, whoever was on call needed `queue list`, `job show`, `runners`, `leases` and `log` to find a paused queue, a held
limit or a failing runner, and nothing named the owner of a flood. `status` said "current" through all four.

## One list

`api/problems.py` makes the list, and `status()` returns it. So `status`, `top`, `serve`, both Python APIs and the page cannot differ, and no new call was needed.
It reads no job that has ended. It counts the waiting lines by their keys, and opens one job for each line's age and at most 50 for its owner.
The `status` command takes 0.6 to 0.8 s with a million ended jobs, and 1.2 s with a million pending. Its time without the list was not measured.

- A sample of a line's first keys would be cheaper, but lines are in the order of ids, so it could name the wrong owner. The sample is spread evenly.
- At first only machines that stand aside were to be listed. Then a lone runner that fails every job would leave "Nothing is wrong", since standing aside needs a sound machine to compare with. That is now "failing jobs".
- An outage is itself in the list, so the list is never empty in one. Offline, a checkout on demand fetches nothing and lists what it could not check.

## A million jobs

The ledger is in the order of ids, and has no index by age or state, since that would cost every checkout a change for each job. The page wants counts by five labels, and three plots, every 2 s.

| Option | Result |
|---|---|
| `jobs.list` and `queues.list` for each request | Not built. A plot needs every record of its window, and decoding a million takes seconds. |
| A private SQLite table | Not built. Each grouping is a pass over the rows, or needs a rollup for each mix of filters. |
| Columns in numpy, read once and then patched from the log's rounds | Chosen. Any filter is a mask, and any total is one `bincount`. |

`tools/page_speed.py` puts every job in the last hour, and lands a commit before each request. Each figure is from one run on a busy machine: the median and the worst of five requests.

| Seconds | Ended | Ended, on demand | Pending |
|---|---|---|---|
| The first view of jobs | 6.5 | 9.2 | 6.5 |
| Health | 0.16, 0.19 | 0.24, 0.28 | 0.38, 0.49 |
| Jobs | 0.19, 0.24 | 0.27, 0.29 | 0.27, 0.69 |
| Pipelines | 0.11, 0.23 | 0.16, 0.17 | 0.16, 0.17 |
| One pipeline | 0.01, 0.03 | 0.01, 0.04 | 0.01, 0.04 |

So the first view of jobs missed the aim of a second. Meanwhile the page counts the jobs that it has read, and shows the problems; Records took 0.34 s.
Columns kept on disk would mend that, but they would be one more place from which an erasure must remove names.

### A quicker first view

Each job was decoded into a whole record, and made into rows by Python. Now a batch is decoded in one call, with only the fields that rows need, and its rows are made a column at a time.
The workers that filters use share the batches. A job's first row is found by bisection, which spares a dictionary of a million ids.

| Reading a million ended jobs, on a busy machine | Seconds, in two runs or more |
|---|---|
| Before | 4.6 to 5.3 |
| By columns, on one core | 3.6 to 3.9 |
| By columns, with eight workers | 0.9 to 1.5 |

The guess was that columns alone would be twice as quick. But reading the tables and decoding take 0.7 s each, and every field still costs a pass.
`tools/page_speed.py` now gives 0.93 s for the first view, 1.23 s if the jobs are pending, and 5.2 s on demand, where only the main process can fetch. Its clock starts once Records has shown, 0.1 to 0.5 s after the server.

## Slow reads and outages

A read outlasts its request. After 0.6 s the page is drawn with the last result and its age, or with "Still reading", and the next refresh collects the rest.
Every empty list goes through one macro, which says "No records" only if the bucket has confirmed that commit in the last 15 s and no outage is known. An outage takes up to the timeout of 5 s to be known.

## The token

It is in the path. A cookie would give shorter addresses, but browsers send a host's cookies to every port, where another user may listen.
So that a teammate's address opens, the refusal's page retries with the token in `localStorage`, which belongs to one port.

## Libraries

aiohttp runs on the checkout's own loop, and Jinja escapes by default. The plots are SVG from a template, and one short script swaps in the new HTML, so nothing is bundled or built.
Only `ui` imports any of it.
