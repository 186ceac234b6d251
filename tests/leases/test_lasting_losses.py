"""What a loss still refuses once it has been forgotten, or its process has called `exec`."""

import pytest
from leases.test_unlabelled_programs import ON_LINUX, OPEN, cli, outcomes  # noqa: F401

from bucketlog.leases import holder_files

pytestmark = ON_LINUX

# `orphan` gives a shell command that leaves a program waiting. `ask` has that program write, and prints how it ended.
ORPHANS = f"""{OPEN}
def orphan(name, prefix=CLEARED):
    os.mkfifo(name), os.mkfifo(name + ".out")
    return f"({{shlex.join([*prefix, *PUT[:2], 'serve'])}} <{{name}} >{{name}}.out &)"

def ask(name):
    with open(name, "w") as gate:
        gate.write("go")
    print(open(name + ".out").read(), flush=True)

def again():
    os.execv(sys.executable, [*PUT[:2], *sys.argv[1:], "again"])
"""


@pytest.fixture
def run(outcomes):  # noqa: F811
    return lambda main: outcomes(main, ORPHANS)


def test_a_lost_blocks_orphan_with_no_variables_stays_refused_once_the_loss_is_forgotten(outcomes):  # noqa: F811
    main = """
    os.mkfifo("gate")
    with lost_block():
        os.system(f"({shlex.join([*CLEARED, *PUT[:2], 'serve'])} <gate &)")
    db.forget_lost_leases()
    with open("gate", "w") as gate:
        gate.write("go")
    """
    assert outcomes(main) == ["refused"]


def test_a_lost_blocks_program_stays_refused_once_its_holder_calls_exec_and_takes_a_lease(outcomes):  # noqa: F811
    main = """
    if sys.argv[1:]:
        with db.lease("y"), open("gate", "w") as gate:
            gate.write("go")
        sys.exit()
    os.mkfifo("gate")
    with lost_block():
        posix.system(f"{shlex.join([*PUT[:2], 'serve'])} <gate &")
    os.execv(sys.executable, [*PUT[:2], "again"])
    """
    assert outcomes(main) == ["refused"]


@pytest.mark.parametrize("prefix", ["CLEARED", "CLEARED[:3]"])
def test_a_forgotten_loss_refuses_only_the_orphans_that_its_block_may_have_started(run, prefix):
    main = f"""
    with db.lease("x"):
        os.system(orphan("before", {prefix}))
    with contextlib.suppress(bucketlog.LeaseLost), db.lease("x"):
        os.system(orphan("during", {prefix}))
        with db.lease("inner"):
            pass
        os.system(orphan("late", {prefix}))
        db.break_lease("x")
    db.forget_lost_leases()
    os.system(orphan("after", {prefix}))
    with lost_block("y"):
        pass
    db.forget_lost_leases()
    for name in "before", "during", "late", "after":
        ask(name)
    """
    assert run(main) == ["saved", "refused", "refused", "saved"]


def test_a_forgotten_loss_spares_the_programs_that_are_known_to_be_none_of_its_blocks(run):
    main = """
    import contextvars
    with lost_block():
        pool = multiprocessing.get_context("spawn").Pool(1)
        with db.unfenced():
            os.system(orphan("unfenced", []))
    os.system(orphan("after", []))
    db.forget_lost_leases()
    ask("unfenced"), ask("after")
    with pool:
        contextvars.Context().run(pool.apply, put)
    """
    assert run(main) == ["saved"] * 3


def test_the_orphan_of_a_job_that_was_forgotten_while_it_ran_stays_refused(run):
    main = """
    threads, is_forgotten = [], threading.Event()

    def job(job):
        threads.append(threading.current_thread())
        os.system(orphan("gate"))
        with db.unfenced():
            db.jobs.cancel(job.id)
        is_forgotten.wait()

    db.jobs.submit("job")
    db.work({"job": job}, until_idle=True)
    db.forget_lost_leases()
    is_forgotten.set()
    while bucketlog.leases.blocks.held_blocks:
        threads[0].join(0.01)
    ask("gate")
    unlabelled()
    """
    assert run(main) == ["refused", "saved"]


def test_an_orphan_is_refused_by_a_forgotten_loss_of_the_holder_above_its_own(run):
    main = """
    if sys.argv[1:]:
        with db.lease("inner"):
            os.system(orphan("gate"))
        print(flush=True)
        sys.stdin.read()
    else:
        with contextlib.suppress(bucketlog.LeaseLost), db.lease("x"):
            inner = subprocess.Popen([*PUT[:2], "inner"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            inner.stdout.readline()
            db.break_lease("x")
        db.forget_lost_leases()
        ask("gate")
    """
    assert run(main) == ["refused"]


def test_an_orphan_is_refused_by_a_loss_above_its_holder_after_that_has_exited(run):
    main = """
    with contextlib.suppress(bucketlog.LeaseLost), db.lease(name := f"x{len(sys.argv)}"):
        if sys.argv[1:]:
            os.system(orphan("gate"))
        else:
            subprocess.run([*PUT[:2], "inner"])
            db.break_lease(name)
            ask("gate")
    """
    assert run(main) == ["refused"]


def test_a_child_that_is_forked_after_an_exec_does_not_take_the_earlier_losses_for_its_own(run):
    main = """
    if not sys.argv[1:]:
        with lost_block():
            pass
        again()
    db.forget_lost_leases()
    if not os.fork():
        with bucketlog.open() as own, own.lease("y"):
            unlabelled()
        os._exit(0)
    os.wait()
    """
    assert run(main) == ["saved"]


def test_a_loss_refuses_descendants_through_any_number_of_execs_until_it_is_forgotten(run):
    main = """
    if not sys.argv[1:]:
        with lost_block():
            os.system(orphan("during"))
        again()
    with db.lease("y"):
        pass
    if not sys.argv[2:]:
        again()
    put(), unlabelled()
    db.forget_lost_leases()
    os.system(orphan("after"))
    unlabelled(), ask("during"), ask("after")
    """
    assert run(main) == ["saved", "refused", "saved", "refused", "saved"]


def test_a_program_that_is_clear_of_the_losses_before_an_exec_is_refused_by_one_after_it(run):
    main = """
    with lost_block(f"x{len(sys.argv)}"):
        pass
    if not sys.argv[1:]:
        db.forget_lost_leases()
        os.system(orphan("gate", []))
        again()
    ask("gate")
    """
    assert run(main) == ["refused"]


def test_a_lease_that_is_held_at_an_exec_counts_as_lost(run):
    main = """
    if not sys.argv[1:]:
        with lost_block():
            again()
    put()
    with db.lease("y"):
        put(), unlabelled()
    db.forget_lost_leases()
    put(), unlabelled()
    """
    assert run(main) == ["refused", "saved", "refused", "saved", "saved"]


def test_a_holders_file_stays_small_and_keeps_every_forgotten_period():
    lines = [holder_files.Forgotten("store", "x", n + 1, 3 * n, 3 * n + 1) for n in range(1000)]
    kept = holder_files.Listing.of("", lines).forgotten["store"]
    assert len(kept) <= 200
    assert all(any(it.since <= line.since < it.until and it.number >= line.number for it in kept) for line in lines)
