"""One module a workload. Each has `add_arguments(parser)`, `measure(harness)` and `report(results)`.

`measure` runs on every host and leaves its findings in `harness.record`. `report` sees the records of all hosts.
"""

WORKLOADS = {
    "everyday": "2 commits a second with peaks of 50, seen by every checkout, with 1 request in 100 failing",
    "burst": "1,400 writers make 5,000 commits",
    "sustained": "1,400 writers commit for a minute",
    "lone": "one writer, beside a plain swap loop",
    "writers": "64 writers, beside a plain swap loop, delta-rs and SlateDB",
    "tasks": "64 async tasks in one process, beside SlateDB",
    "reader-lag": "from the commit call to showing on eight readers, beside SlateDB at the same polling rates",
    "counter": "200 writers add to one key",
    "transact": "writers read and rewrite one key in transactions",
    "one-shot": "a burst of `bucketlog put` commands",
    "transfers": "200 writers move money between Zipf accounts, in transactions or under a bound",
    "relock": "a waiter beside a holder that takes its lease again at once",
    "guests": "far, slow or exiting writers join near ones that are already busy",
    "big-commit": "a write of 200,000 records, alone and then beside 50 commits a second",
    "gathered": "one process gathers 100,000 puts",
    "many-leases": "one process holds 10,000 leases, and writes under each",
    "herd": "800 checkouts, each 5,000 commits behind, catch up together",
    "jobs": "1,400 runners do 15,000 trivial jobs, with or without faults",
    "idle-start": "single jobs are submitted to an idle fleet",
    "pipeline": "each job waits for the last, and then a report for 1,000 shards",
    "midnight": "1,500 scheduled jobs fall due at once",
    "ledger": "ten jobs are listed, and a runner starts, with a million in the ledger",
    "takeover": "runners die while they hold jobs",
    "held-leases": "1,400 leases are held while half of all requests get 503, and watching them is counted",
    "outage": "the store is down for longer than the TTL while 1,400 jobs run",
    "import": "unsorted lines go into a new store, which is then joined; at several sizes it shows growth",
    "join": "from nothing to the first read, with and without the part cache, beside Litestream",
    "reads": "local gets, a prefix scan and an export, with a million changes since the snapshot",
    "snapshot": "a snapshot after a million changes, beside other writers",
    "rewind": "what a follower downloads after a rewind of a few commits",
    "behind": "checkouts that are an hour, a day and 14 days behind catch up",
    "idle-follower": "the memory and CPU of one `bucketlog follow`",
}
