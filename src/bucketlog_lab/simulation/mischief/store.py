"""What goes wrong with the bucket, and with writers just as they use it."""

from bucketlog.protocol import names
from bucketlog_lab.simulation.faults import KINDS, Fault
from bucketlog_lab.simulation.mischief.storm import PREFIXES, Storm
from bucketlog_lab.simulation.world import Node

# A bucket that ignores conditions breaks what every promise assumes: `init` and `join` refuse it.
_STORE_FAULTS = [kind for kind in KINDS if not kind.startswith("ignore_") and kind != "wrong_date"]
_DOUBTFUL_WRITES = ("lost_reply", "applied_500", "resent", "hang_reply", "late_write", "hold", "hold_reply", "latency")
_CUT_OFF = ("outage", "hang", "slow_down", "missing", "denied")


def store_fault(storm: Storm) -> None:
    rng = storm.rng
    kind, method = rng.choice(_STORE_FAULTS), rng.choice((None, None, "GET", "PUT"))
    if kind.endswith("_page"):
        storm.inject(kind, "LIST", "", None, 0.7)
    else:
        storm.inject(kind, method, rng.choice(PREFIXES), storm.some_client(), rng.choice((0.2, 0.6, 1)))


def doubtful_writes(storm: Storm) -> None:
    kind, prefix = storm.rng.choice(_DOUBTFUL_WRITES), storm.rng.choice(("", "head", "leases/", "inbox/"))
    storm.inject(kind, "PUT", prefix, storm.some_client(), storm.rng.choice((0.3, 1)))


def cut_off(storm: Storm) -> None:
    storm.inject(storm.rng.choice(_CUT_OFF), None, "", storm.some_client(), 1)


def whole_outage(storm: Storm) -> None:
    """Nobody can reach the bucket, or nobody can write to it, for longer than a lease lasts. It may cost no job.

    Silence is a hold. A request that hangs outlasts the outage by more than these short TTLs, and so is one sender's.
    """
    kind, method = storm.rng.choice(("outage", "hold", "slow_down")), storm.rng.choice((None, None, "PUT,DELETE"))
    storm.inject_harmless(Fault(kind, method), storm.rng.uniform(3, 12))


def slow_downloads(storm: Storm) -> None:
    """A runner's restore takes longer than a lease lasts, while its small requests go through. It may cost no job."""
    client, seconds = storm.some_client(), storm.rng.uniform(3, 8)
    fault = Fault("drip_body", "GET", "lineages/", client, seconds=seconds, when=lambda key: "/parts/" in key)
    storm.inject_harmless(fault, storm.rng.uniform(3, 12))


def doubtful_write_then_cut_off(storm: Storm) -> None:
    def strike(node: Node) -> None:
        kind, seconds = storm.rng.choice(_DOUBTFUL_WRITES), storm.some_seconds()
        fault = storm.bucket.inject(kind, "PUT", client=node.name, count=1, seconds=seconds)
        storm.for_a_while(repr(fault), lambda: storm.bucket.heal(fault), seconds)
        storm.inject(storm.rng.choice(_CUT_OFF), None, "", node.name, 1)

    storm.at_request.append(("PUT", storm.rng.choice(("head", "head", "inbox/")), strike))


def slow_heartbeat_then_cut_off(storm: Storm) -> None:
    def strike(node: Node) -> None:
        seconds = storm.rng.uniform(0.5, 2)
        fault = storm.bucket.inject("slow_reply", "PUT", "leases/", client=node.name, count=1, seconds=seconds)
        storm.for_a_while(repr(fault), lambda: storm.bucket.heal(fault), seconds)
        outage = storm.bucket.inject("outage", None, "leases/", client=node.name)
        storm.for_a_while(repr(outage), lambda: storm.bucket.heal(outage), storm.rng.uniform(2, 8))

    storm.at_request.append(("PUT", "leases/", strike))


def unreadable_heartbeats(storm: Storm) -> None:
    storm.inject(storm.rng.choice((*_CUT_OFF, "html_200", "short_body")), "GET,LIST", "leases/", None, 0.7)


def stall_a_holder(storm: Storm) -> None:
    """For longer than its TTL, just as it sends a write: the write or the whole process, with its clock or not."""

    def strike(node: Node) -> None:
        if not storm.stage.grants_held[node.name]:
            storm.at_request.append(aim)
            return
        seconds, how = storm.rng.uniform(4, 10), storm.rng.choice(("write", "process", "machine"))
        hold = storm.bucket.inject("hold", "PUT", client=node.name, count=1)
        storm.for_a_while(f"{node.name}'s write waits", lambda: storm.bucket.heal(hold), seconds)
        if how == "machine":
            storm.freeze(node.machine, seconds)
        elif how == "process":
            storm.pause(node, seconds)

    storm.at_request.append(aim := ("PUT", storm.rng.choice(("head", "inbox/", "")), strike))


def echoed_posts(storm: Storm) -> None:
    """Old proposals, whole or damaged, turn up again where a combiner will find them."""

    def strike(node: Node) -> None:
        posts = storm.bucket.keys(names.INBOX)
        for key in storm.rng.sample(posts, min(6, len(posts))):
            body = storm.bucket.objects[key].body
            echo = names.new_post(storm.stage.round, storm.rng.randbytes(16), 1, storm.rng)
            storm.bucket.write(echo, body[:-1] if storm.rng.random() < 0.1 else body)

    storm.at_request.append(("LIST", names.INBOX, strike))


def stall_the_combiner(storm: Storm) -> None:
    """Another takes over, and for a while there are two."""

    def strike(node: Node) -> None:
        seconds, how = storm.rng.uniform(0.5, 4), storm.rng.choice(("pause", "slow", "deaf", "crash"))
        if how == "pause":
            storm.hold_request(node, seconds)
            storm.pause(node, seconds)
        elif how == "crash":
            storm.stage.note(f"{node.name} crashes")
            node.crash()
        else:
            kind, method = ("latency", "PUT") if how == "slow" else ("hang", "LIST")
            storm.inject(kind, method, "", node.name, 1)

    storm.at_request.append(("GET", names.INBOX, strike))


def bucket_clock_jump(storm: Storm) -> None:
    storm.bucket.clock_error_s += storm.rng.choice((-60, -5, 5, 60, 3600))
    storm.stage.note(f"the bucket's clock is out by {storm.bucket.clock_error_s} s")


def wrong_date(storm: Storm) -> None:
    """In one reply, or in all of them for some seconds."""
    error_s, count = storm.rng.choice((30, 30, -30)) * 86400, storm.rng.choice((1, None))
    storm.inject_harmless(Fault("wrong_date", seconds=error_s, count=count), storm.rng.uniform(2, 15))


def noise(storm: Storm) -> None:
    for kind in storm.rng.sample(_STORE_FAULTS, 6):
        storm.inject(kind, None, "", None, 0.05)


def stalled_writes(storm: Storm) -> None:
    """Reads go on, so writers give up and ask for their outcome before the first of the writes lands."""
    hold = storm.bucket.inject("hold", "PUT", names.HEAD)
    storm.for_a_while(repr(hold), lambda: storm.bucket.heal(hold), storm.rng.uniform(3, 8))
