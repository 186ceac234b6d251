"""Programs that hand work on from a lease's block. Each runs in a process of its own, in a checkout.

The work is to put `k`, once the block has ended.
"""

import asyncio
import multiprocessing.pool
import os
import shlex
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial, partialmethod, wraps
from os import system
from pathlib import Path
from unittest import mock

import bucketlog
import bucketlog.aio

STEP = [sys.executable, __file__, "write"]
CLEARED_STEP = ["env", "-u", "BUCKETLOG_FENCES", sys.executable, __file__, "write_here"]


def until(condition):
    give_up_at = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < give_up_at
        time.sleep(0.05)


def wait_for_the_end():
    Path("waiting").touch()
    until(Path("ended").exists)


def write(_=None, folder="other"):
    wait_for_the_end()
    with suppress(bucketlog.LeaseLost), bucketlog.open(folder, follow=False) as db:
        db.put("k", 1)
    Path("tried").touch()


def write_here():
    write(folder=".")


@contextmanager
def lost_block(db):
    with suppress(bucketlog.LeaseLost), db.lease("x") as lease:
        yield
        until(Path("waiting").exists)
        db.break_lease("x")
        until(lambda: lease.is_lost)


def system_bound_early(db):
    with lost_block(db):
        system(shlex.join(STEP) + " &")


def deadline_file_deleted(db):
    with lost_block(db):
        program = subprocess.Popen(STEP)
    for path in Path(".bucketlog/leases").glob("block-deadline-*"):
        path.unlink()
    return program


def leases_folder_made_again(db):
    with lost_block(db):
        program = subprocess.Popen(STEP)
    shutil.rmtree(".bucketlog/leases")
    with db.lease("y"):
        subprocess.run(["true"])
    return program


def popen_is_a_partial(db):
    subprocess.Popen = partial(subprocess.Popen, stdin=subprocess.DEVNULL)
    with lost_block(db):
        program = subprocess.Popen(STEP)
    return program


def system_was_mocked(db):
    with mock.patch("os.system") as mocked, db.lease("first"):
        os.system("true")
    mocked.assert_called_once_with("true")
    with lost_block(db):
        os.system(shlex.join(STEP) + " &")


def system_is_traced(db):
    os.system = partial(os.system)
    with lost_block(db):
        os.system(shlex.join(STEP) + " &")


def holder_dies_as_it_releases(db):
    with db.lease("x") as lease:
        subprocess.Popen(STEP)
        until(Path("waiting").exists)

        async def die():
            await db._inner.break_lease("x")
            Path("ended").touch()
            os._exit(0)

        lease._lease.finish = die


def unfenced_in_a_program(db):
    with suppress(ValueError), db.lease("x"):
        program = subprocess.Popen([sys.executable, __file__, "start_an_unfenced_step"])
        until(Path("waiting").exists)
        raise ValueError
    return program


def start_an_unfenced_step():
    with bucketlog.open(follow=False) as db, db.unfenced():
        subprocess.run(STEP)


def unfenced_in_a_worker(db):
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with suppress(ValueError), db.lease("x"):
        pool.submit(start_an_unfenced_step)
        until(Path("waiting").exists)
        raise ValueError
    return pool


def forked_initializer(db):
    with lost_block(db):
        pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork"), initializer=write)
        pool.submit(int)
    return pool


def start_a_step_from_a_thread():
    (thread := threading.Thread(target=subprocess.run, args=[STEP])).start()
    thread.join()


def thread_of_a_forked_child(db):
    with db.lease("x"):
        multiprocessing.get_context("fork").Process(target=start_a_step_from_a_thread).start()
        until(Path("waiting").exists)


def spawned_by_a_thread(db):
    with lost_block(db):
        threading.Thread(target=multiprocessing.get_context("spawn").Process(target=write).start).start()


def system_in_a_spawned_worker(db):
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with lost_block(db):
        pool.submit(start_a_step_by_system)
    return pool


def start_a_step_by_system():
    system(shlex.join(STEP))


def generator_given_to_map(db):
    with multiprocessing.pool.ThreadPool(1) as pool, lost_block(db):
        pool.map(abs, (subprocess.Popen(STEP).pid for _ in range(1)))


def generator_given_to_imap(db):
    pool = multiprocessing.pool.ThreadPool(1)
    with lost_block(db):
        pool.imap(bool, map(write, range(1)))
    return pool


def generator_given_by_a_thread(db):
    pool = multiprocessing.pool.ThreadPool(1)
    with lost_block(db):
        threading.Thread(target=lambda: pool.map(bool, map(write, range(1)))).start()


def unfenced_pool_in_a_program(db, method="fork", work="write"):
    with suppress(ValueError), db.lease("x"):
        program = subprocess.Popen([sys.executable, __file__, "feed_an_unfenced_pool", method, work])
        until(Path("waiting").exists)
        raise ValueError
    return program


def unfenced_spawned_pool_in_a_program(db):
    return unfenced_pool_in_a_program(db, "spawn", "start_a_step_from_work")


def start_a_step_from_work():
    subprocess.run(STEP)


def feed_an_unfenced_pool(method, work):
    context = multiprocessing.get_context(method)
    with bucketlog.open(follow=False) as db, db.unfenced(), ProcessPoolExecutor(1, context) as pool:
        pool.submit(globals()[work]).result()


def lease_inside_unfenced(db):
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with db.unfenced(), lost_block(db):
        pool.submit(write)
    return pool


def submit_bound_early(db, pool=None):
    submit = (pool or ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))).submit
    submit(int).result()  # or the block would start the worker
    with lost_block(db):
        submit(write)
    return submit


def thread_pools_submit_bound_early(db):
    return submit_bound_early(db, ThreadPoolExecutor(1))


def map_bound_early(db):
    run = multiprocessing.get_context("spawn").Pool(1).map_async
    with lost_block(db):
        run(write, [1])
    return run


def thread_start_bound_early(db):
    start = threading.Thread(target=write).start
    with lost_block(db):
        start()


def process_start_bound_early(db):
    start = multiprocessing.get_context("spawn").Process(target=write).start
    with lost_block(db):
        start()


def submit_was_mocked(db):
    with mock.patch.object(ThreadPoolExecutor, "submit") as mocked, db.lease("first"):
        ThreadPoolExecutor(1).submit(print, 1)
    mocked.assert_called_once_with(print, 1)
    return thread_pools_submit_bound_early(db)


def submit_is_traced(db):
    submit = ThreadPoolExecutor.submit
    ThreadPoolExecutor.submit = lambda pool, function: submit(pool, function)
    (pool := ThreadPoolExecutor(1)).submit(int).result()
    with lost_block(db):
        pool.submit(write)
    return pool


def traced_submit_bound_early(db):
    submit = ThreadPoolExecutor.submit
    ThreadPoolExecutor.submit = wraps(submit)(lambda pool, function: submit(pool, function))
    return thread_pools_submit_bound_early(db)


def patched_submit_bound_early(db):
    submit = ThreadPoolExecutor.submit
    ThreadPoolExecutor.submit = lambda pool, function: submit(pool, function)
    return thread_pools_submit_bound_early(db)


def patched_map_bound_early(db):
    multiprocessing.pool.Pool.map_async = partialmethod(multiprocessing.pool.Pool.map_async, chunksize=1)
    return map_bound_early(db)


def submit_was_faked(db):
    with mock.patch.object(ThreadPoolExecutor, "submit", lambda *_: None), db.lease("first"):
        pass
    return thread_pools_submit_bound_early(db)


def cleared_by_system(db, line=None):
    with lost_block(db):
        threading.Thread(target=os.system, args=[line or f"exec {shlex.join(CLEARED_STEP)}"]).start()


def cleared_by_system_for_another_checkout(db):
    cleared_by_system(db, f"env -u BUCKETLOG_FENCES {shlex.join(STEP)}; true")


def cleared_by_a_worker(db):
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    with lost_block(db):
        pool.submit(subprocess.run, CLEARED_STEP)
    return pool


def cleared_by_a_process(db, method="spawn"):
    with lost_block(db):
        multiprocessing.get_context(method).Process(target=subprocess.run, args=[CLEARED_STEP]).start()


def cleared_by_a_forked_process(db):
    cleared_by_a_process(db, "fork")


def cleared_by_a_forkservers_process(db):
    cleared_by_a_process(db, "forkserver")


def cleared_by_a_holder_that_dies(db):
    holder = subprocess.Popen([sys.executable, __file__, "start_a_cleared_step_and_die"])
    holder.wait()
    db.break_lease("x")


def start_a_cleared_step_and_die(db):
    with db.lease("x"):
        subprocess.Popen(CLEARED_STEP)
        until(Path("waiting").exists)
        os._exit(0)


def cleared_in_a_block_that_returns(db):
    with db.lease("x"):
        threading.Thread(target=os.system, args=[f"exec {shlex.join(CLEARED_STEP)}"]).start()
        until(Path("waiting").exists)


def thread_around_an_inner_loss(db):
    with suppress(bucketlog.LeaseLost), db.lease("outer"):
        threading.Thread(target=write).start()
        with db.lease("inner"):
            db.break_lease("inner")


def thread_of_a_job_around_an_inner_loss(db):
    def job(_):
        threading.Thread(target=write).start()
        with db.lease("inner"):
            db.break_lease("inner")

    db.commit(submit=[{"name": "job"}])
    db.work({"job": job}, until_idle=True)


def thread_inside_an_inner_loss(db):
    with suppress(bucketlog.LeaseLost), db.lease("outer"), db.lease("inner"):
        threading.Thread(target=write).start()
        db.break_lease("inner")


def thread_of_an_inner_block_of_a_loss(db):
    with suppress(bucketlog.LeaseLost), db.lease("outer"), db.lease("inner"):
        threading.Thread(target=write).start()
        db.break_lease("outer")
        db.put("refused", 1)


def loss_whose_release_is_not_confirmed(db):
    with suppress(bucketlog.LeaseLost), db.lease("x") as lease:
        threading.Thread(target=write).start()

        async def fail(_):
            await db._inner.break_lease("x")
            lease._lease.stop("it was released")
            raise bucketlog.Unavailable

        lease._lease._close = fail
        raise bucketlog.LeaseLost  # as a write does before the holder has noticed


def system_as_a_class_attribute(db):
    with lost_block(db):

        class Deployer:
            run = os.system

        Deployer().run(shlex.join(STEP) + " &")


def thread_that_inherits_the_context(db):
    with db.lease("x"):
        threading.Thread(target=write).start()


def caller_of_a_dropped_generator(_, is_its_task=False):
    tasks, closed = [], asyncio.Event()

    async def write_once_closed(db):
        await closed.wait()
        with suppress(bucketlog.LeaseLost):
            await db.put("k", 1)
        Path("tried").touch()

    async def items(db):
        try:
            async with db.lease("x"):
                if is_its_task:
                    tasks.append(asyncio.create_task(write_once_closed(db)))
                yield
        finally:
            closed.set()

    async def main():
        async with bucketlog.aio.open() as db:
            async for _ in items(db):
                break
            await (tasks[0] if is_its_task else write_once_closed(db))

    asyncio.run(main())


def task_of_a_dropped_generator(db):
    caller_of_a_dropped_generator(db, is_its_task=True)


if __name__ == "__main__":
    if sys.argv[1] in ("write", "write_here", "start_an_unfenced_step", "feed_an_unfenced_pool"):
        globals()[sys.argv[1]](*sys.argv[2:])
    else:
        with bucketlog.open(poll_interval=5) as db:
            kept = globals()[sys.argv[1]](db)
            Path("ended").touch()
            until(Path("tried").exists)
