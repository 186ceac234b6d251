"""Run each workload from several processes, and print what the store served and the CPU it used."""

import asyncio
import multiprocessing
import os
import random
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from bucketlog.bucket.s3 import S3Bucket
from bucketlog.environment import Environment
from bucketlog_lab.machine import allow_many_files, process_cpu_s
from bucketlog_lab.store.limits.workloads import WORKLOADS, Client, Samples, new_head
from bucketlog_lab.store.local import LocalStore

Workload = Callable[[Client], Awaitable[None]]
PREFIX = "limits"


def measure(folder: Path, workers: int, processes: int, seconds: float) -> None:
    allow_many_files()
    spawning = multiprocessing.get_context("spawn")
    with LocalStore(folder, workers=workers) as store, ProcessPoolExecutor(processes, spawning) as pool:

        def run_everywhere(workload: Workload) -> list[Samples]:
            run = partial(run_client, store.url(PREFIX), store.environ(), workload, processes, seconds)
            return list(pool.map(run, range(processes)))

        print(f"{workers} workers, {processes} client processes, {seconds:g} s a workload, {os.cpu_count()} cores")
        store.write(f"{PREFIX}/head", new_head(random.Random()))
        run_everywhere(Client.seed)
        for name, workload in WORKLOADS.items():
            started, cpu_before_s = time.monotonic(), cpu_s(store)
            samples = run_everywhere(workload)
            report(name, samples, time.monotonic() - started, cpu_s(store) - cpu_before_s)


def run_client(
    url: str, environ: dict[str, str], workload: Workload, count: int, seconds: float, index: int
) -> Samples:
    async def run() -> Samples:
        bucket = S3Bucket(url, Environment(), environ)
        try:
            await workload(client := Client(bucket, index, count, seconds))
        finally:
            await bucket.close()
        return client.samples

    return asyncio.run(run())


def cpu_s(store: LocalStore) -> float:
    return sum(map(process_cpu_s, store.pids()))


def report(name: str, samples: list[Samples], elapsed_s: float, store_cpu_s: float) -> None:
    latencies_s: dict[str, list[float]] = {}
    for sample in samples:
        for kind, values in sample.latencies_s.items():
            latencies_s.setdefault(kind, []).extend(values)
    requests = sum(map(len, latencies_s.values()))
    gigabytes = sum(sample.body_bytes for sample in samples) / 1e9
    print(
        f"\n{name}: {requests / elapsed_s:,.0f} requests/s, {gigabytes / elapsed_s:.2f} GB/s; the store used "
        f"{store_cpu_s / elapsed_s:.1f} cores, {1e6 * store_cpu_s / requests:,.0f} µs a request"
    )
    for kind, values in sorted(latencies_s.items()):
        values.sort()
        p50_ms, p99_ms = (1000 * values[int(share * len(values))] for share in (0.5, 0.99))
        print(f"  {kind:<13}{len(values) / elapsed_s:>9,.0f}/s   p50 {p50_ms:.1f} ms   p99 {p99_ms:.1f} ms")
