"""A program that nothing has labelled is under every lease of its ancestors, however it was started."""

import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.unlabelled_programs import ON_LINUX, OPEN
from support.unlabelled_programs import cli as cli
from support.unlabelled_programs import outcomes as outcomes
from support.waiting import until

import bucketlog
from bucketlog.handoff.line import address_of
from bucketlog.leases.fencing import ancestry, holder_files
from bucketlog_lab.store import Fault


def test_a_program_that_is_started_by_a_system_kept_in_an_object_is_fenced(outcomes):
    main = """
    run = functools.partial(os.system, shlex.join(PUT))
    with db.lease("y"):
        run()
    run()
    with lost_block():
        run()
    run()
    """
    assert outcomes(main) == ["saved", "saved", "refused", "refused"]
    assert "lost the lease 'x'" in outcomes.errors and "`db.unfenced()`" in outcomes.errors


def test_a_patched_method_that_was_looked_up_before_gc_freeze_and_the_first_lease_fences_its_work(outcomes):
    main = """
    plain_map = multiprocessing.pool.Pool.map
    multiprocessing.pool.Pool.map = lambda *args: plain_map(*args)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        run = pool.map
        gc.freeze()
        with lost_block():
            run(put, [1])
    """
    assert outcomes(main) == ["refused"]


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_worker_that_an_unwrapped_submit_starts_in_one_block_is_under_the_others_too(outcomes, method):
    main = f"""
    from concurrent.futures import ProcessPoolExecutor
    submit = ProcessPoolExecutor(1, multiprocessing.get_context({method!r})).submit
    with db.lease("outer"):
        submit(int).result()
        with lost_block():
            submit(put).result()
    """
    assert outcomes(main) == ["refused"]


@pytest.mark.parametrize("opens_first", [True, pytest.param(False, marks=ON_LINUX)])
def test_a_worker_that_began_before_the_block_and_is_fed_through_a_pipe_is_fenced(outcomes, opens_first):
    main = """
    worker = subprocess.Popen([*PUT[:2], "serve"], stdin=subprocess.PIPE)
    db = bucketlog.open()
    with lost_block():
        pass
    worker.communicate(b"go")
    """
    assert outcomes(main, OPEN * opens_first) == ["refused"]


def test_a_program_of_a_block_that_has_returned_is_under_the_later_ones(outcomes):
    main = """
    with db.lease("first"):
        worker = subprocess.Popen([*PUT[:2], "serve"], stdin=subprocess.PIPE)
    with lost_block():
        worker.communicate(b"go")
    """
    assert outcomes(main) == ["refused"]


@ON_LINUX
@pytest.mark.parametrize("start", ["os.system", "posix.system"])
@pytest.mark.parametrize(("block", "outcome"), [("lost_block()", "refused"), ("db.lease('x')", "saved")])
def test_an_orphan_with_no_variables_in_a_session_and_checkout_of_its_own_is_fenced(
    outcomes, url, tmp_path, start, block, outcome
):
    bucketlog.join(url, tmp_path / "other")
    main = f"""
    with {block}:
        late = f"cd ../other; while [ -e /proc/{{os.getpid()}}/fd/0 ]; do sleep 0.05; done; exec {{shlex.join(PUT)}}"
        {start}(shlex.join([*CLEARED, "setsid", "sh", "-c", late]) + " &")
    """
    assert outcomes(main) == [outcome]
    assert outcome == "saved" or "lost the lease 'x'" in outcomes.errors


@ON_LINUX
def test_an_orphan_finds_the_holders_above_its_own(outcomes):
    main = """
    if sys.argv[1:]:
        with db.lease("inner"):
            late = f"read line; exec {shlex.join(PUT)}"
            posix.system("exec 3<&0; " + shlex.join([*CLEARED, "sh", "-c", late]) + " <&3 &")
        print("started", flush=True, file=sys.stderr)
        sys.stdin.close()
        open("gate").read()
    else:
        os.mkfifo("gate")
        inner = subprocess.Popen([*PUT[:2], "inner"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        inner.stderr.readline()
        with lost_block():
            inner.stdin.close()
            inner.stderr.readline()
        open("gate", "w").close()
    """
    assert outcomes(main) == ["refused"]


def test_the_orphan_of_a_killed_holder_writes_only_until_the_grant_closes(outcomes):
    main = """
    if sys.argv[1:]:
        with db.lease("x"):
            posix.system("exec 3<&0; " + shlex.join([*PUT[:2], "serve"]) + " <&3 &")
            os._exit(0)
    holder = subprocess.Popen([*PUT[:2], "hold"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    holder.wait()
    for _ in range(2):
        print(file=holder.stdin, flush=True)
        print(holder.stdout.readline())
        db.break_lease("x")
    holder.stdin.close()
    """
    assert outcomes(main) == ["saved", "refused"] and "lost the lease 'x'" in outcomes.errors


def test_a_program_is_fenced_only_on_the_store_whose_lease_was_lost(outcomes, url, tmp_path):
    bucketlog.init(f"{url}-2", tmp_path / "other")
    main = """
    with lost_block():
        os.chdir("../other")
        unlabelled()
    """
    assert outcomes(main) == ["saved"]


def test_leases_that_come_and_go_refuse_no_write_of_a_program(outcomes):
    main = """
    worker = subprocess.Popen([*PUT[:2], "serve"], stdin=subprocess.PIPE)
    worker.stdin.write(b"go\\n" * 30)
    worker.stdin.close()
    while worker.poll() is None:
        with contextlib.suppress(ValueError), db.lease("x"), db.lease("y"):
            raise ValueError
    """
    assert outcomes(main) == ["saved"] * 30


def test_a_job_that_is_cancelled_refuses_its_own_programs_and_none_of_a_later_job(outcomes):
    main = """
    has_tried = threading.Event()

    def cancelled(job):
        with db.unfenced():
            db.jobs.cancel(job.id)
        unlabelled()
        has_tried.set()

    def later(job):
        has_tried.wait()  # a runner does not wait for the thread of a cancelled job
        subprocess.run(PUT)
        os.system(shlex.join(PUT))
        (thread := threading.Thread(target=subprocess.run, args=[PUT])).start()
        thread.join()

    command = bucketlog.JobDefinition(command=["sh", "-c", shlex.join(PUT) + " > said"])
    for name, job in ("cancelled", cancelled), ("later", later), ("command", command):
        with db.unfenced():
            db.jobs.submit(name)
        db.work({name: job}, until_idle=True)
    print(open("said").read(), flush=True)
    subprocess.run(PUT)
    unlabelled()
    """
    assert outcomes(main) == ["refused", *["saved"] * 4, "refused", "refused"]


def test_a_job_does_not_start_again_because_a_process_above_its_runner_lost_a_lease(outcomes):
    main = """
    def job(_):
        print("started", flush=True)
        sys.stdin.read()
        return {"put": {"result": 1}}

    if sys.argv[1:]:
        sys.stdin.readline()
        db.work({"job": job}, max_jobs=1)
    else:
        runner = subprocess.Popen([*PUT[:2], "run"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        with contextlib.suppress(bucketlog.LeaseLost), db.lease("x"):
            db.jobs.submit("job", id="j")
            print(file=runner.stdin, flush=True)
            runner.stdout.readline()
            db.break_lease("x")
        runner.communicate()
        db.sync()
        print(db.jobs.show("j").state, bool(db.get("result")))
    """
    assert outcomes(main) == ["failed", "False"]


def test_a_program_that_blocks_its_holders_loop_during_a_release_is_saved(outcomes):
    main = """
    async def hold(db, released):
        async with db.lease("x") as lease:
            finish = lease._lease.finish

            async def finish_late():
                await finish()
                released.set()
                await asyncio.Event().wait()

            lease._lease.finish = finish_late

    async def main():
        async with bucketlog.aio.open() as inner:
            holding = asyncio.create_task(hold(inner, released := asyncio.Event()))
            await released.wait()
            subprocess.run(PUT)
            put()

    asyncio.run(main())
    """
    assert outcomes(main) == ["saved", "saved"]


def test_a_write_that_one_release_refuses_does_not_wait_for_another_that_it_blocks(outcomes):
    main = """
    async def hold(db, name, is_sent, stalled):
        async with db.lease(name) as lease:
            finish = lease._lease.finish

            async def finish_late():
                if is_sent:
                    await finish()
                stalled.set()
                await asyncio.Event().wait()

            lease._lease.finish = finish_late

    async def main():
        async with bucketlog.aio.open() as inner:
            holding = []
            for name, is_sent in ("x", False), ("y", True), ("z", False):
                holding.append(asyncio.create_task(hold(inner, name, is_sent, stalled := asyncio.Event())))
                await stalled.wait()
            subprocess.run(PUT, timeout=100)
            put()

    asyncio.run(main())
    """
    assert outcomes(main) == ["saved", "saved"]


@pytest.mark.parametrize(("is_cancelled", "outcome"), [(False, "saved"), (True, "refused")])
def test_a_write_that_blocks_a_runners_loop_in_a_jobs_last_commit_goes_by_that_commit(outcomes, is_cancelled, outcome):
    main = f"""
    from bucketlog.jobs.runner.custody import Custody
    from bucketlog.leases.fencing import releases
    commit_end, cancels, releases._LONGEST_WAIT_S = Custody._commit_end, ["j"] * {is_cancelled}, 3

    async def commit_end_late(*args):
        with db.unfenced():
            cancels and db.jobs.cancel(cancels.pop())
        await commit_end(*args)
        has_ended.set()
        await has_written.wait()

    async def main():
        async with bucketlog.aio.open() as inner:
            await inner.jobs.submit("job", id="j")
            working = asyncio.create_task(inner.work({{"job": lambda job: None}}, until_idle=True))
            await has_ended.wait()
            if not {is_cancelled}:  # it would wait for two minutes
                subprocess.run(PUT, timeout=100)
            put()
            has_written.set()
            await working

    Custody._commit_end, has_ended, has_written = commit_end_late, asyncio.Event(), asyncio.Event()
    asyncio.run(main())
    """
    assert set(outcomes(main)) == {outcome}


@pytest.mark.parametrize(
    ("holding", "is_sent", "later_s", "outcome"),
    [
        ("job", True, 0, "saved"),
        ("job", False, 0, "refused"),
        ("block", True, 0, "saved"),
        ("block", False, 4, "saved"),
        ("block", False, 0, "refused"),  # the dates cannot show that it came after the end
    ],
)
def test_a_write_that_has_blocked_a_release_past_the_deadline_goes_by_the_log(
    outcomes, holding, is_sent, later_s, outcome
):
    """A takeover after a block's end is no loss, unless it is of a job, which then runs again."""
    main = f"""
    import contextvars, time
    from bucketlog.leases.holding import held_lease
    from bucketlog.leases.fencing import releases
    commit, releases._LONGEST_WAIT_S = held_lease._commit_past_rewinds, 120 if {outcome == "saved"} else 3

    async def commit_and_block(checkout, request, *args):
        held_lease._commit_past_rewinds = commit
        # From another context the same changes are not the holder's, as in a takeover.
        context = None if {is_sent} else contextvars.Context()
        await asyncio.sleep({later_s})
        decision = await asyncio.create_task(commit(checkout, request, *args), context=context)
        time.sleep(6)  # the TTL
        put()
        if {outcome == "saved"}:  # it would wait for two minutes
            unlabelled()
        return decision

    def work(job=None):
        held_lease._commit_past_rewinds = commit_and_block

    async def main():
        async with bucketlog.aio.open() as inner:
            if {holding == "job"}:
                await inner.jobs.submit("job", id="j")
                await inner.work({{"job": work}}, until_idle=True, ttl=6)
            else:
                async with inner.lease("x", ttl=6):
                    work()

    asyncio.run(main())
    """
    assert set(outcomes(main)) == {outcome}


def test_a_write_that_has_blocked_a_runners_loop_from_a_jobs_end_until_its_deadline_is_saved(outcomes):
    main = """
    import time
    from bucketlog.jobs.runner.custody import Custody
    from bucketlog.leases.fencing import releases
    commit_end, releases._LONGEST_WAIT_S = Custody._commit_end, 3

    async def commit_end_and_block(*args):
        await commit_end(*args)
        time.sleep(7)  # past the TTL
        put()

    async def main():
        async with bucketlog.aio.open() as inner:
            await inner.jobs.submit("job", id="j")
            await inner.work({"job": lambda job: None}, until_idle=True, ttl=6)

    Custody._commit_end = commit_end_and_block
    asyncio.run(main())
    """
    assert outcomes(main) == ["saved"]


@ON_LINUX
def test_a_command_that_is_handed_to_another_process_stays_under_its_ancestors_leases(outcomes, cli):
    cli.start("follow")
    name = address_of(cli.folder / ".bucketlog")[1:]
    until(lambda: name in Path("/proc/net/unix").read_text(errors="replace"))
    main = """
    command = [*CLEARED, sys.executable, "-m", "bucketlog", "-q", "put", "k", "1"]
    for block in db.lease("y"), lost_block():
        with block:
            print(os.waitstatus_to_exitcode(posix.system(shlex.join(command) + " >/dev/null")), flush=True)
    """
    assert outcomes(main) == ["0", "6"]


@pytest.mark.parametrize(("ending", "outcome"), [("raise ValueError", "saved"), ("db.break_lease('x')", "refused")])
def test_a_thread_that_a_blocks_program_starts_unfenced_is_refused_only_after_a_loss(outcomes, ending, outcome):
    main = f"""
    if sys.argv[1:]:
        sys.stdin.read()
        with db.unfenced():
            (thread := threading.Thread(target=put)).start()
            thread.join()
    else:
        with contextlib.suppress(ValueError, bucketlog.LeaseLost), db.lease("x"):
            child = subprocess.Popen([*PUT[:2], "child"], stdin=subprocess.PIPE)
            {ending}
        child.communicate()
    """
    assert outcomes(main) == [outcome]


def test_a_faked_os_system_and_submit_get_their_arguments_as_given(outcomes):
    main = """
    from concurrent.futures import ThreadPoolExecutor
    os.system = lambda command: print(command == "make")
    ThreadPoolExecutor.submit = lambda pool, function: print(function is put)
    with db.lease("x"):
        os.system("make")
        ThreadPoolExecutor().submit(put)
    """
    assert outcomes(main) == ["True", "True"]


def test_joblibs_workers_are_under_the_block_that_gave_them_their_work(outcomes):
    main = """
    import joblib
    with contextlib.suppress(ValueError), db.lease("first"):
        joblib.Parallel(2)(joblib.delayed(abs)(n) for n in range(2))
        raise ValueError
    for block in db.lease("second"), lost_block(), db.lease("third"):
        with block:
            joblib.Parallel(2)([joblib.delayed(put)()])
    """
    assert outcomes(main) == ["saved", "refused", "saved"]


def test_a_lease_is_given_back_if_it_cannot_be_listed(outcomes):
    main = """
    from bucketlog.leases.fencing import holder_files
    folders, holder_files.FOLDERS = holder_files.FOLDERS, ["/dev/null"]
    try:
        with db.lease("x"):
            print("entered")
    except bucketlog.DiskError:
        print("failed", len(db.leases()), flush=True)
    holder_files.FOLDERS = ["/dev/null", folders[-1]]
    put()
    with lost_block():
        unlabelled()
    """
    assert outcomes(main) == ["failed", "0", "saved", "refused"]


def test_a_runner_that_cannot_list_a_lease_leaves_the_job_for_another(outcomes):
    main = """
    from bucketlog.leases.fencing import holder_files
    folders, holder_files.FOLDERS = holder_files.FOLDERS, ["/dev/null"]
    db.jobs.submit("job")
    report = db.work({"job": lambda job: print("ran")}, until_idle=True)
    print(report.failed, *report.cannot_start)
    holder_files.FOLDERS = folders
    db.work({"job": lambda job: print("ran")}, until_idle=True)
    """
    assert outcomes(main) == ["0", "job", "ran"]


@pytest.mark.parametrize("can_remove", [True, False])
def test_a_holders_file_moves_on_when_its_folder_fills_or_is_closed_to_it(tmp_path, monkeypatch, can_remove):
    def replace(draft, path, replace=os.replace):
        if Path(path).parent == folders[0]:
            raise OSError
        replace(draft, path)

    folders = [tmp_path / "first", tmp_path / "second"]
    for folder in folders:
        folder.mkdir()
    monkeypatch.setattr(holder_files, "FOLDERS", folders)
    (file := holder_files.HolderFile("a", [])).write(holder_files.Unlisted(0))
    monkeypatch.setattr(os, "replace", replace)
    if not can_remove:
        monkeypatch.setattr(holder_files, "remove_note", lambda path: None)
    for number in range(1, 200):
        file.write(holder_files.LatestLoss("store", "x", number))
        assert holder_files.read_listing("a").losses["store"].number == number


@ON_LINUX
def test_another_users_file_counts_unless_a_living_holder_shows_it_to_be_forged(tmp_path, monkeypatch):
    monkeypatch.setattr(holder_files, "FOLDERS", [str(tmp_path)])
    living = ancestry.own_id()
    dead = f"{int(living, 16) ^ 1:x}"  # whose process id has been given again
    for holder in living, dead:
        holder_files.HolderFile(holder, []).write(holder_files.LatestLoss("store", "x", 1))
    stat = os.stat

    def as_another_users(path, **options):
        status = stat(path, **options)
        return os.stat_result((*status[:4], 54321, *status[5:])) if str(tmp_path) in str(path) else status

    monkeypatch.setattr(os, "stat", as_another_users)
    assert holder_files.read_listing(dead).losses and not holder_files.read_listing(living)


@ON_LINUX
def test_processes_that_start_together_in_pid_namespaces_of_their_own_have_different_names():
    sandbox = "unshare --user --map-root-user --pid --fork --mount-proc"
    if subprocess.run(f"{sandbox} true", shell=True).returncode:
        pytest.skip("no PID namespace can be made here")
    program = "from bucketlog.leases.fencing import ancestry as it; print(it._id(1, 100), flush=True); open(0).read()"
    command, pipe = [*sandbox.split(), sys.executable, "-c", program], subprocess.PIPE
    with ExitStack() as stack:
        twins = [stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe)) for _ in range(2)]
        assert len({twin.stdout.readline() for twin in twins}) == 2


def test_a_holder_keeps_one_small_file_and_removes_it_as_it_exits(outcomes):
    main = """
    from bucketlog.leases.fencing import ancestry
    from bucketlog.leases.fencing import holder_files
    for _ in range(60):
        with db.lease("x"):
            path = holder_files.read_listing(ancestry.own_id()).path
    print(path, len(open(path).readlines()), len(list(db._inner._checkout.folder.glob("leases/block-*"))))
    """
    path, lines, deadline_files = outcomes(main)
    assert int(lines) < 60 and deadline_files == "0" and not os.path.exists(path)


def test_a_new_holder_clears_away_only_the_files_of_dead_ones_and_the_empty_ones_first(tmp_path, monkeypatch):
    monkeypatch.setattr(holder_files, "FOLDERS", [str(tmp_path)])
    monkeypatch.setattr(holder_files, "_MOST_FILES", 4)
    loss, nothing = holder_files.LatestLoss("store", "x", 1), holder_files.Unlisted(0)
    lines = {"a": nothing, "b": loss, "c": loss, "d": nothing, "e": nothing, "f": nothing}
    files = {holder: holder_files.HolderFile(holder, []) for holder in lines}
    for holder, line in lines.items():
        files[holder].write(line)
        if holder in "bcde":
            files[holder].disown()
    assert [holder for holder in lines if holder_files.read_listing(holder)] == list("abcf")


CLOSED_IN_ITS_RELEASE = """
import signal, subprocess, sys, bucketlog
db = bucketlog.open(follow=False)
signal.signal(signal.SIGTERM, lambda *_: db.close())
with db.lease("x"):
    late = "import bucketlog; open('gate').read(); bucketlog.open().put('k', 'old holder')"
    subprocess.Popen([sys.executable, "-c", late])
    print("held", flush=True)
    sys.stdin.read()
"""


def test_a_release_that_close_overtakes_does_not_let_the_program_of_a_broken_lease_go(cli, store, url, tmp_path):
    os.mkfifo(gate := cli.folder / "gate")
    bucketlog.join(url, tmp_path / "other")
    unaware = store.environ("holder") | {"BUCKETLOG_CACHE": "off"}  # news of the break would spare it the release
    options = {"command": [sys.executable], "stdin": subprocess.PIPE, "env": unaware}
    holder = cli.start("-c", CLOSED_IN_ITS_RELEASE, **options)
    holder.stdout.readline()
    with bucketlog.open(tmp_path / "other", max_staleness=0) as other:
        store.set_faults([Fault("hang", client="holder")])
        other.break_lease("x")
        holder.stdin.close()
        until(lambda: any(store.fired()))
        holder.terminate()
        holder.wait(120)
        store.clear_faults()
        gate.write_text("")
        assert b"LeaseLost" in holder.stderr.read()  # once the program has ended too
        assert not other.get("k")
