"""A 503, a timeout or a false 404 that is taken for "free" or "absent" would start a job twice."""

from bucketlog_lab.chaos.host import Host
from bucketlog_lab.chaos.scenarios import load
from bucketlog_lab.store import Fault

SIZES = {
    "checkouts": (16, 2000),
    "writers": (12, 1400),
    "seconds": (9, 90),
    "commits_per_s": (5, 20),
    "jobs_per_s": (5, 50),
    "ttl": (4, 30),
}


def play(host: Host) -> None:
    """A calm start, so that leases are held. Then a third of requests fail, half do, and the store's limit falls."""
    options, store = host.options, host.store
    host.begin(dict.fromkeys(range(options["checkouts"]), load.act))
    if host.elapsed_s() >= options["seconds"]:
        host.fail("scenario not reached", "starting the members took the whole run; use more cores or fewer checkouts")
    store.set_profile("s3")
    lies = [
        Fault("hang", probability=0.02, seconds=options["ttl"] / 6),
        Fault("missing", method="GET", prefix=f"{host.url}/leases/", probability=0.2),
        Fault("empty_page", prefix=f"{host.url}/leases/", probability=0.2),
    ]
    throttles = [
        Fault("slow_down", probability=0.3),
        Fault("slow_down", probability=0.5),
        Fault("rate_limit", per_second=max(60, options["checkouts"] / 2)),
    ]
    for number, throttle in enumerate(throttles):
        host.sleep_until(options["seconds"] * (0.1 + 0.3 * number))
        store.set_faults([throttle, *lies])
    host.sleep_until(options["seconds"])
    store.clear_faults()
    stats = store.stats()
    host.life.tallies |= {"requests": stats.requests(), "requests throttled": stats.requests(status=503)}
    if not stats.requests(status=503):
        host.fail("scenario not reached", "no request was throttled")
