"""Each scenario is a module with `SIZES`, a small and a full one for each option, and `play(host)`."""

SCENARIOS = {
    "mixed": "every kind of operation, through store faults, kills, pauses, lost disks, rewinds and collection",
    "mirror": "the same work, while the store's mirror is lost, wiped, damaged, rolled back and unreachable",
    "on-demand": "the same work, by checkouts that fetch their records on demand, while fetches fail too",
    "throttle": "a fleet runs jobs and takes locks while the store throttles",
    "pause": "holders are stopped past the 30-second TTL, then wake and go on writing",
    "herd": "checkouts catch up or restore together, through failures, kills, a rewind and a collection",
    "commands": "scripts run commands beside a `follow` that takes them over, and is stopped and killed",
    "load": "peak load on one host or many, for faults that you inject from outside",
}
