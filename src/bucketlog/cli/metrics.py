"""Prometheus metrics for `follow` and `work`. A scrape reads the local copy from its own thread, and asks no bucket."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from prometheus_client import CollectorRegistry, ProcessCollector, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from bucketlog.checkout import Checkout
from bucketlog.cli import logs
from bucketlog.cli.activity import count_leases, count_unfinished_jobs
from bucketlog.errors import Error, InvalidInput
from bucketlog.jobs.ages import Ages
from bucketlog.jobs.ledger.queues import Survey
from bucketlog.jobs.model import Queue
from bucketlog.local.view import LocalView

_SURVEY_EVERY_S = 10.0
_OUTAGE_S = 10.0
_OUTAGE_IDLE_POLLS = 2.5  # one failure is everyday
_QUEUE_GAUGES = [
    ("ready_jobs", "ready", "Pending jobs that wait only for a runner."),
    ("oldest_wait_seconds", "oldest_wait_s", "How long the first of those has waited."),
    ("failed_jobs", "failed", "Jobs in the ledger that are failed or lost."),
    ("paused", "is_paused", "1 while the queue is paused."),
]


@contextmanager
def serving(address: tuple[str, int], checkout: Checkout, job_events: Mapping[str, int] | None) -> Iterator[None]:
    host, port = address
    registry = CollectorRegistry()
    registry.register(_Checkout(checkout, job_events))
    ProcessCollector(registry=registry)
    try:
        server, _ = start_http_server(port, host, registry)
    except (OSError, UnicodeError) as error:
        raise InvalidInput(f"Cannot serve metrics on {host}:{port}: {error}. Give another address.") from error
    logs.event("serving metrics", url=f"http://{f'[{host}]' if ':' in host else host}:{server.server_port}/metrics")
    try:
        yield
    finally:
        server.shutdown()
        server.server_close()


class _Checkout(Collector):
    def __init__(self, checkout: Checkout, job_events: Mapping[str, int] | None) -> None:
        self._checkout = checkout
        checkout.narrowing.widen(math.inf)  # it counts leases and jobs
        self._job_events = job_events
        self._queues: tuple[float, list[Queue]] = -math.inf, []

    def collect(self) -> Iterator[Metric]:
        checkout = self._checkout
        is_healthy = checkout.health.error is None and not checkout.health.is_damaged and _is_in_touch(checkout)
        try:
            yield from list(self._local_copy())
        except Error:
            is_healthy = False
        yield _gauge(
            "healthy", "0 in an outage, or while the local copy is damaged, diverged or unwritable.", is_healthy
        )
        yield _gauge("awake", "1 while polling at full pace, because the checkout is read.", checkout.health.is_awake)
        yield _gauge("combining", "1 while landing other writers' proposals.", checkout.health.is_combining)
        yield _counter("head_requests", "Reads and swaps of head.", checkout.health.head_requests)
        yield _counter("failed_requests", "Requests for the log that gave no usable answer.", checkout.client.failures)
        if self._job_events is not None:
            events = CounterMetricFamily("bucketlog_job_events", "This runner's attempts.", labels=["event"])
            yield _labelled(events, self._job_events)

    def _local_copy(self) -> Iterator[Metric]:
        checkout = self._checkout
        view = checkout.local.view()
        position, age_s = view.position, view.status.age_s(checkout.env)
        info = GaugeMetricFamily("bucketlog_info", "The store and its lineage.", labels=["url", "lineage"])
        info.add_metric([checkout.url, position.lineage.hex()], 1)
        yield info
        yield _gauge("commit", "The commit that this checkout shows.", position.commit)
        yield _gauge("confirmation_age_seconds", "Since the bucket last confirmed the local copy.", age_s)
        yield _gauge("last_change_timestamp_seconds", "When the log last changed.", position.time)
        yield _gauge("disk_bytes", "The size of the local copy.", checkout.local.disk_bytes())
        leases = GaugeMetricFamily("bucketlog_leases", "Open leases in the store.", labels=["kind"])
        yield _labelled(leases, count_leases(view))
        jobs = GaugeMetricFamily("bucketlog_jobs", "Unfinished jobs in the store.", labels=["state"])
        yield _labelled(jobs, count_unfinished_jobs(view))
        ages = Ages.of(checkout, view)
        yield _gauge("oldest_running_job_seconds", "Since the oldest running job started.", ages.oldest_job_s)
        yield _gauge("oldest_lease_seconds", "Since the oldest lease but a job's was granted.", ages.oldest_lease_s)
        yield _gauge("overdue_schedules", "Schedules whose slot no runner has submitted.", len(ages.overdue_schedules))
        yield from self._by_queue(view)

    def _by_queue(self, view: LocalView) -> Iterator[Metric]:
        """Finding the failures reads the whole ledger, so frequent scrapes share one survey."""
        if (now := self._checkout.env.now()) - self._queues[0] >= _SURVEY_EVERY_S:
            self._queues = now, Survey(view, self._checkout.clock.time()).queues()
        for name, field, help in _QUEUE_GAUGES:
            family = GaugeMetricFamily(f"bucketlog_queue_{name}", help, labels=["queue"])
            yield _labelled(family, {queue.name: getattr(queue, field) for queue in self._queues[1]})


def _is_in_touch(checkout: Checkout) -> bool:
    """It goes by silence and not by errors, since requests may only hang."""
    patience_s = _OUTAGE_S if checkout.health.is_awake else _OUTAGE_IDLE_POLLS * checkout.env.tuning.idle_poll_s
    return checkout.env.now() < checkout.poll_overdue_at + patience_s


def _gauge(name: str, help: str, value: float) -> Metric:
    return GaugeMetricFamily(f"bucketlog_{name}", help, value)


def _counter(name: str, help: str, value: float) -> Metric:
    return CounterMetricFamily(f"bucketlog_{name}", help, value)


def _labelled(family: GaugeMetricFamily | CounterMetricFamily, values: Mapping[str, int]) -> Metric:
    for label, value in values.items():
        family.add_metric([label], value)
    return family
