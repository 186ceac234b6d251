"""What the search for a write's leases costs, with none and after many losses."""

import asyncio
import gc
import sys
from contextlib import suppress

from support.lease_stage import checkout_of
from support.unlabelled_programs import ON_LINUX, cli, outcomes  # noqa: F401

from bucketlog import LeaseLost
from bucketlog.leases.fencing.blocks import Block
from bucketlog.leases.fencing.fences import ambient_fences
from bucketlog.leases.holding.held_lease import HeldLease
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def calls_in(function, *args):
    events = []
    sys.setprofile(lambda frame, event, _: events.append(event))
    function(*args)
    sys.setprofile(None)
    return events.count("call")


def test_a_process_with_no_holder_in_or_above_it_makes_a_handful_of_calls(outcomes):  # noqa: F811
    main = """
    from bucketlog.leases.fencing import fences
    from bucketlog.leases.fencing import holder_files
    holder_files.FOLDERS, events = [os.getcwd()], []  # the test's own process may be a holder
    db.put("k", 1)
    checkout = db._inner._checkout
    sys.setprofile(lambda frame, event, _: events.append(event))
    fences.ambient_fences(checkout)
    sys.setprofile(None)
    print(events.count("call"))
    """
    assert int(*outcomes(main)) <= 10


@ON_LINUX
def test_a_program_that_has_written_notices_its_parents_first_lease(outcomes):  # noqa: F811
    main = """
    from bucketlog.leases.fencing import holder_files
    holder_files.FOLDERS = [os.getcwd()]  # as above
    if sys.argv[1:]:
        for _ in sys.stdin:
            put()
    else:
        worker = subprocess.Popen([*PUT[:2], "work"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        print(file=worker.stdin, flush=True)
        print(worker.stdout.readline())
        with lost_block():
            print(worker.communicate(os.linesep)[0])
    """
    assert outcomes(main) == ["saved", "refused"]


@virtual
async def test_losses_leave_nothing_behind_and_make_no_write_dearer():
    with World() as world:
        a, costs = await world.start("a"), []
        for number in range(200):
            with suppress(LeaseLost):
                async with a.db.lease(f"x{number}"):
                    await a.db.break_lease(f"x{number}")
            if number in (1, 199):
                async with a.db.lease("later"):
                    costs.append(calls_in(ambient_fences, checkout_of(a)))
                costs.append(calls_in(ambient_fences, checkout_of(a)))
        await asyncio.sleep(60)  # for timers that were set in the blocks
        gc.collect()
        assert costs[:2] == costs[2:]
        assert sum(type(it) is Block and it.scope[0] is a.env.process for it in gc.get_objects()) < 5
        assert sum(type(it) is HeldLease and it.env is a.env for it in gc.get_objects()) < 60
