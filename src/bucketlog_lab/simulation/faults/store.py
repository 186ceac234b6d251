"""What goes wrong with the bucket, and with writers just as they use it."""

from bucketlog.protocol import names
from bucketlog_lab.simulation.environment import EPOCH_S
from bucketlog_lab.simulation.faults.fault_phase import PREFIXES, FaultPhase
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.request_faults import KINDS, Fault
from bucketlog_lab.simulation.world import Node

# A bucket that ignores conditions breaks what every promise assumes: `init` and `join` refuse it.
_FALSE_READS = {"stuck_bit": "GET", "false_end": "LIST", "garbled_key": "LIST"}
_STORE_FAULTS = [kind for kind in KINDS if not kind.startswith("ignore_") and kind not in ("wrong_date", *_FALSE_READS)]
_DOUBTFUL_WRITES = ("lost_reply", "applied_500", "resent", "hang_reply", "late_write", "hold", "hold_reply", "latency")
_CUT_OFF = ("outage", "hang", "slow_down", "missing", "denied")


def store_fault(phase: FaultPhase) -> None:
    rng = phase.rng
    kind, method = rng.choice(_STORE_FAULTS), rng.choice((None, None, "GET", "PUT"))
    if kind.endswith("_page"):
        phase.inject(kind, "LIST", "", None, 0.7)
    else:
        phase.inject(kind, method, rng.choice(PREFIXES), phase.some_client(), rng.choice((0.2, 0.6, 1)))


def false_reads(phase: FaultPhase) -> None:
    """They look like answers, and asking again may bring the same."""
    kind, method = phase.rng.choice(list(_FALSE_READS.items()))
    prefix = phase.rng.choice(("", "lineages/", *PREFIXES))
    phase.inject(kind, method, prefix, phase.some_client(), phase.rng.choice((0.5, 1)))


def doubtful_writes(phase: FaultPhase) -> None:
    kind, prefix = phase.rng.choice(_DOUBTFUL_WRITES), phase.rng.choice(("", "head", "leases/", "inbox/"))
    phase.inject(kind, "PUT", prefix, phase.some_client(), phase.rng.choice((0.3, 1)))


def cut_off(phase: FaultPhase) -> None:
    phase.inject(phase.rng.choice(_CUT_OFF), None, "", phase.some_client(), 1)


def whole_outage(phase: FaultPhase) -> None:
    """Nobody can reach the bucket, or nobody can write to it, for longer than a lease lasts. It may cost no job.

    A request that hangs outlasts the outage by more than these short TTLs, so it needs new runners to wait.
    """
    silence = "hang" if phase.plan.tuning.first_reprieve_s else "hold"
    kind, method = phase.rng.choice(("outage", silence, "slow_down")), phase.rng.choice((None, None, "PUT,DELETE"))
    phase.inject_harmless(Fault(kind, method), phase.rng.uniform(3, 12))


def slow_downloads(phase: FaultPhase) -> None:
    """A runner's restore takes longer than a lease lasts, while its small requests go through. It may cost no job."""
    if holder := phase.some_holder():
        seconds = phase.rng.choice((4, 12, 12)) * phase.rng.uniform(0.8, 1.2)
        fault = Fault("drip_body", "GET", "lineages/", holder.name, seconds=seconds, when=lambda key: "/parts/" in key)
        phase.inject_harmless(fault, phase.rng.uniform(3, 12))


def slow_polls(phase: FaultPhase) -> None:
    """Each brings the truth of some seconds ago."""
    phase.inject("slow_reply", "GET", names.HEAD, phase.some_client(), 1)


def hang_on_the_minute(phase: FaultPhase) -> None:
    """One runner's submission of a slot hangs, another steps in, and then the first tries again."""
    client = phase.some_client()
    hang = phase.bucket.inject("hang", "PUT", client=client, when=lambda _: (EPOCH_S + true_time()) % 60 < 3)
    phase.for_a_while(repr(hang), lambda: phase.bucket.heal(hang), 120)


def full_link(phase: FaultPhase) -> None:
    """The log comes late while small requests pass it, so writers are told their verdicts ahead of their copies."""
    seconds = phase.rng.uniform(0.5, 3)
    fault = phase.bucket.inject("drip_body", "GET", "", client=phase.some_client(), seconds=seconds, spared_bytes=512)
    fault.when = lambda key: not key.startswith(names.INBOX)
    phase.for_a_while(repr(fault), lambda: phase.bucket.heal(fault), phase.rng.uniform(3, 12))


def doubtful_write_then_cut_off(phase: FaultPhase) -> None:
    def strike(node: Node) -> None:
        kind, seconds = phase.rng.choice(_DOUBTFUL_WRITES), phase.some_seconds()
        fault = phase.bucket.inject(kind, "PUT", client=node.name, count=1, seconds=seconds)
        phase.for_a_while(repr(fault), lambda: phase.bucket.heal(fault), seconds)
        phase.inject(phase.rng.choice(_CUT_OFF), None, "", node.name, 1)

    phase.at_request.append(("PUT", phase.rng.choice(("head", "head", "inbox/")), strike))


def slow_heartbeat_then_cut_off(phase: FaultPhase) -> None:
    def strike(node: Node) -> None:
        seconds = phase.rng.uniform(0.5, 2)
        fault = phase.bucket.inject("slow_reply", "PUT", "leases/", client=node.name, count=1, seconds=seconds)
        phase.for_a_while(repr(fault), lambda: phase.bucket.heal(fault), seconds)
        outage = phase.bucket.inject("outage", None, "leases/", client=node.name)
        phase.for_a_while(repr(outage), lambda: phase.bucket.heal(outage), phase.rng.uniform(2, 8))

    phase.aim_at_a_holder("PUT", "leases/", strike)


def unreadable_heartbeats(phase: FaultPhase) -> None:
    phase.inject(phase.rng.choice((*_CUT_OFF, "html_200", "short_body")), "GET,LIST", "leases/", None, 0.7)


def stall_a_holder(phase: FaultPhase) -> None:
    """For longer than its TTL, just as it sends a write: the write or the whole process, with its clock or not."""

    def strike(node: Node) -> None:
        seconds, how = phase.rng.uniform(4, 10), phase.rng.choice(("write", "process", "machine"))
        hold = phase.bucket.inject("hold", "PUT", client=node.name, count=1)
        phase.for_a_while(f"{node.name}'s write waits", lambda: phase.bucket.heal(hold), seconds)
        if how == "machine":
            phase.freeze(node.machine, seconds)
        elif how == "process":
            phase.pause(node, seconds)

    phase.aim_at_a_holder("PUT", phase.rng.choice(("head", "inbox/", "")), strike)


def echoed_posts(phase: FaultPhase) -> None:
    """Old proposals, whole or damaged, turn up again where a combiner will find them."""
    posts: dict[str, bytes] = {}  # noted over some listings, since they are deleted once decided

    def note(node: Node) -> None:
        posts.update({key: phase.bucket.objects[key].body for key in phase.bucket.keys(names.INBOX)})

    def strike(node: Node) -> None:
        note(node)
        for body in phase.rng.sample(list(posts.values()), min(6, len(posts))):
            echo = names.new_post(phase.stage.round, phase.rng.randbytes(16), 1, phase.rng)
            phase.bucket.write(echo, body[:-1] if phase.rng.random() < 0.1 else body)

    phase.at_request += [("LIST", names.INBOX, step) for step in (strike, *[note] * 8, strike)]


def garbled_names(phase: FaultPhase) -> None:
    """For some listings, new posts lie under names that are cut short or have one wrong character."""
    known, rng = set(phase.bucket.keys(names.INBOX)), phase.rng

    def strike(node: Node) -> None:
        for key in phase.bucket.keys(names.INBOX):
            if len(key) > names.POST_STEM + 1 and key not in known:  # another such fault may have cut it to its dot
                at = rng.randrange(names.POST_STEM + 1, len(key))
                known.add(garbled := key[:at] + rng.choice("aZ09") + key[at + 1 :] * (rng.random() < 0.9))
                phase.bucket.objects[garbled] = phase.bucket.objects.pop(key)

    phase.at_request += [("LIST", names.INBOX, strike)] * 40


def bell_trouble(phase: FaultPhase) -> None:
    kind, method = phase.rng.choice(_STORE_FAULTS), phase.rng.choice((None, "GET", "PUT"))
    phase.inject(kind, method, names.BELL, phase.some_client(), phase.rng.choice((0.5, 1)))


def unsent_posts(phase: FaultPhase) -> None:
    """A request certainly never left, but the ring that copies it did, or an earlier post or swap of its write."""
    phase.inject("unsent", "PUT", phase.rng.choice((names.inbox_shard(0), "")), phase.some_client(), 0.7)


def echoed_rings(phase: FaultPhase) -> None:
    """A ring, whole or damaged, lands again after later ones, as it does when a proxy repeats a request."""

    def strike(node: Node) -> None:
        if body := phase.bucket.read(names.BELL):
            echo = body[:-1] if phase.rng.random() < 0.1 else body
            for seconds in 0.2, 0.5, 1.5, 4:
                phase.for_a_while("a ring waits", lambda: phase.bucket.write(names.BELL, echo), seconds)

    phase.at_request.append(("GET", names.BELL, strike))


def stall_a_turn(phase: FaultPhase) -> None:
    """A writer that has been given a round of its own is stopped as it uses it."""

    def strike(node: Node) -> None:
        if not phase.stage.is_turn:
            phase.at_request.append(aim)
            return
        phase.hold_request(node, seconds := phase.rng.uniform(0.5, 4))
        phase.pause(node, seconds)

    phase.at_request.append(aim := ("PUT", names.HEAD, strike))


def stall_the_combiner(phase: FaultPhase) -> None:
    """Another takes over, and for a while there are two."""

    def strike(node: Node) -> None:
        seconds, how = phase.rng.uniform(0.5, 4), phase.rng.choice(("pause", "slow", "deaf", "crash", "starve"))
        if how == "pause":
            phase.hold_request(node, seconds)
            phase.pause(node, seconds)
        elif how == "starve":
            pauses = iter(range(6))

            def stall() -> None:
                if node in phase.live_nodes() and next(pauses, None) is not None:
                    phase.pause(node, 0.2)
                    phase.for_a_while(f"{node.name} is starved", stall, 0.21)

            stall()
        elif how == "crash":
            phase.stage.note(f"{node.name} crashes")
            node.crash()
        else:
            kind, method = ("latency", "PUT") if how == "slow" else ("hang", "LIST")
            phase.inject(kind, method, "", node.name, 1)

    phase.at_request.append(("GET", names.INBOX, strike))


def bucket_clock_jump(phase: FaultPhase) -> None:
    phase.bucket.clock_error_s += phase.rng.choice((-60, -5, 5, 60, 3600))
    phase.stage.note(f"the bucket's clock is out by {phase.bucket.clock_error_s} s")


def wrong_date(phase: FaultPhase) -> None:
    """In one reply, or in all of them for some seconds."""
    error_s, count = phase.rng.choice((30, 30, -30)) * 86400, phase.rng.choice((1, None))
    phase.inject_harmless(Fault("wrong_date", seconds=error_s, count=count), phase.rng.uniform(2, 15))


def noise(phase: FaultPhase) -> None:
    for kind in phase.rng.sample(_STORE_FAULTS, 6):
        phase.inject(kind, None, "", None, 0.05)


def stalled_writes(phase: FaultPhase) -> None:
    """Reads go on, so writers give up and ask for their outcome before the first of the writes lands."""
    hold = phase.bucket.inject("hold", "PUT", names.HEAD)
    phase.for_a_while(repr(hold), lambda: phase.bucket.heal(hold), phase.rng.uniform(3, 8))


def both_dates_wrong(phase: FaultPhase) -> None:
    """Every machine's and the bucket's, as if one time server set them all. They stay so until the next such step."""
    phase.bucket.clock_error_s = error_s = phase.rng.choice((-30 * 86400, -3600, -20, 0, 0, 20, 3600, 30 * 86400))
    for machine in phase.stage.world.machines.values():
        machine.clock.wall_error_s = error_s
        phase.stage.note_trouble_on(machine)
    phase.stage.note(f"all dates are out by {error_s} s")
