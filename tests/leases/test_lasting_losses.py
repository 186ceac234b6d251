"""A loss refuses a process's programs for good, even as orphans or after `exec`."""

import pytest
from support.unlabelled_programs import ON_LINUX, OPEN, cli, outcomes  # noqa: F401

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


def test_a_lost_blocks_orphan_with_no_variables_is_refused(outcomes):  # noqa: F811
    main = """
    os.mkfifo("gate")
    with lost_block():
        os.system(f"({shlex.join([*CLEARED, *PUT[:2], 'serve'])} <gate &)")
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
def test_a_loss_refuses_orphans_whenever_they_were_started(run, prefix):
    main = f"""
    with db.lease("x"):
        os.system(orphan("before", {prefix}))
    with lost_block():
        os.system(orphan("during", {prefix}))
    os.system(orphan("after", {prefix}))
    for name in "before", "during", "after":
        ask(name)
    """
    assert run(main) == ["refused"] * 3


def test_a_loss_spares_the_programs_that_are_known_to_be_none_of_its_blocks(run):
    main = """
    with lost_block():
        pool = multiprocessing.get_context("spawn").Pool(1)
        with db.unfenced():
            os.system(orphan("unfenced", []))
    with pool, db.lease("y"):
        os.system(orphan("later", []))
        pool.apply(put)
    ask("unfenced"), ask("later")
    """
    assert run(main) == ["saved"] * 3


@pytest.mark.parametrize("prefix", ["CLEARED", "CLEARED[:3]", "[]"])
def test_the_orphan_that_a_cancelled_job_starts_as_it_runs_on_is_refused(run, prefix):
    main = f"""
    has_ended, has_started = threading.Event(), threading.Event()

    def job(job):
        with db.unfenced():
            db.jobs.cancel(job.id)
        has_ended.wait()
        os.system(orphan("gate", {prefix}))
        has_started.set()

    db.jobs.submit("job")
    db.work({{"job": job}}, until_idle=True)
    has_ended.set()
    has_started.wait()
    ask("gate")
    """
    assert run(main) == ["refused"]


def test_an_orphan_is_refused_by_a_loss_of_the_holder_above_its_own(run):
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


def test_a_forked_child_is_under_its_parents_losses_unless_a_later_block_forked_it(run):
    main = """
    with lost_block():
        pass
    for block in contextlib.nullcontext(), db.lease("y"):
        with block:
            if not os.fork():
                put()
                os._exit(0)
            os.wait()
    """
    assert run(main) == ["refused", "saved"]


def test_a_loss_refuses_descendants_through_any_number_of_execs(run):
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
    ask("during")
    """
    assert run(main) == ["refused"] * 3


def test_a_program_that_is_clear_of_the_losses_before_an_exec_is_refused_by_one_after_it(run):
    main = """
    with lost_block(f"x{len(sys.argv)}"):
        pass
    if not sys.argv[1:]:
        with db.lease("y"):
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
    """
    assert run(main) == ["refused", "saved", "refused"]
