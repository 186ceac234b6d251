"""Drive a running test store, on this host or another."""

import http.client
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from typing import NamedTuple
from urllib.parse import quote, unquote_plus, urlencode, urlsplit
from xml.etree import ElementTree

import msgspec

from bucketlog_lab.store.faults import Fault, bucket_in, key_in_bucket
from bucketlog_lab.store.settings import (
    BUCKET,
    CONFIGS,
    CONTROL_BUCKET,
    CONTROL_HEADER,
    EXPRESS_BUCKET,
    SECRET_KEY,
    FaultChange,
    Settings,
    SiteLink,
    client_environ,
)
from bucketlog_lab.store.stats import Row, Stats

CLOCK_SAMPLES = 10


class StoreError(Exception):
    """The test store could not be started or reached, or refused a control request."""


class Clock(NamedTuple):
    """How the monotonic clock of the store's host stands to others."""

    offset_s: float  # add this to `time.monotonic()` here
    error_s: float
    epoch_s: float  # add this to it for the store's Unix time


class StoreControl:
    """Every change is in force in all workers when its call returns. Safe to share between threads."""

    bucket = BUCKET
    express_bucket = EXPRESS_BUCKET
    timeout_s = 60.0  # for each call

    def __init__(self, endpoint: str) -> None:
        self.endpoint = endpoint

    def url(self, prefix: str) -> str:
        return f"s3://{self.bucket}/{prefix}"

    def express_url(self, prefix: str) -> str:
        return f"s3://{self.express_bucket}/{prefix}"

    def environ(self, client: str = "lab") -> dict[str, str]:
        """Variables for a client process. Faults and counts know it as `client`."""
        return client_environ(self.endpoint, client, SECRET_KEY)

    def set_faults(self, faults: Sequence[Fault], seed: int | None = None) -> None:
        if seed is not None:
            self._call("configure", {"seed": seed})
        self._call("change_faults", FaultChange(list(faults), keep_others=False))

    def add_fault(self, fault: Fault) -> None:
        self._call("change_faults", FaultChange([fault], keep_others=True))

    def clear_faults(self) -> None:
        self.set_faults([])

    def fired(self) -> list[int]:
        """How many times each fault in force has struck."""
        return msgspec.json.decode(self._call("fired"), type=list[int])

    def held(self) -> int:
        """How many requests are waiting in a `hold` or `hold_reply`."""
        return msgspec.json.decode(self._call("held"), type=int)

    def wait_until_held(self, count: int = 1, timeout_s: float = 30) -> None:
        deadline = time.monotonic() + timeout_s
        while (held := self.held()) < count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the store holds {held} requests after {timeout_s} s, not {count}")
            time.sleep(0.005)

    def release(self) -> None:
        """Let go of the requests now held. The faults that held them stay in force."""
        self._call("release")

    def set_profile(self, profile: str | None) -> None:
        self._call("configure", {"profile": profile})

    def set_links(self, links: Mapping[str, SiteLink]) -> None:
        """Put each of these sites behind its link, and no other. The client `far.alice` is at the site `far`."""
        self._call("configure", {"links": links})

    def set_read_weights(self, weights: Mapping[str, float]) -> None:
        """By client or site. Against the profile's limit, each of its reads counts as that many."""
        self._call("configure", {"read_weights": weights})

    def set_idle_close(self, seconds: float | None) -> None:
        self._call("configure", {"idle_close_s": seconds})

    def set_session_lifetime(self, seconds: float) -> None:
        """For the sessions of directory buckets that are made from now on."""
        self._call("configure", {"session_s": seconds})

    def set_clock_offset(self, seconds: float) -> None:
        """Move the clock behind Date headers, LastModified and the check on signatures' age."""
        self._call("configure", {"clock_offset_s": seconds})

    def set_bucket_config(self, name: str, xml: str | None) -> None:
        """`versioning` takes effect. `lifecycle` and `object-lock` are only shown."""
        self._request("DELETE" if xml is None else "PUT", f"/{self.bucket}?{name}", (xml or "").encode())

    def stats(self, client: str | None = None) -> Stats:
        return Stats(msgspec.json.decode(self._call("stats", client), type=list[Row]))

    def stats_by_client(self) -> defaultdict[str, Stats]:
        stats = defaultdict[str, Stats](lambda: Stats([]))
        for client, row in msgspec.json.decode(self._call("clients"), type=list[tuple[str, Row]]):
            stats[client] = Stats([*stats[client].rows, row])
        return stats

    def requests_by_client(self) -> Counter[str]:
        return Counter({client: stats.requests() for client, stats in self.stats_by_client().items()})

    def lag_s(self, share: float = 0.99) -> float:
        """How late the workers' timers have run since the counts began. If it is large, so is the store's error."""
        counts = msgspec.json.decode(self._call("lags"), type=list[tuple[int, int]])
        remaining = share * sum(count for _, count in counts)
        for lag_ms, count in sorted(counts):
            if (remaining := remaining - count) <= 0:
                return lag_ms / 1000
        return 0.0

    def reset_stats(self) -> None:
        self._call("reset_stats")

    def reset(self) -> None:
        """Drop every fault, setting and count, the profile too. Objects stay."""
        self.clear_faults()
        self._call("configure", Settings())
        for name in CONFIGS:
            self.set_bucket_config(name, None)
        self.reset_stats()

    def pids(self) -> list[int]:
        """The coordinator's process id, then the workers'."""
        return msgspec.json.decode(self._call("pids"), type=list[int])

    def clock(self) -> Clock:
        """From the fastest of several round trips, on one connection: a handshake would make a trip lopsided."""
        readings = []
        with self._connected() as connection:
            for _ in range(CLOCK_SAMPLES):
                sent = time.monotonic()
                _, answer = self._ask(connection, "POST", f"/{CONTROL_BUCKET}/clock")
                half_trip_s = (time.monotonic() - sent) / 2
                theirs, unix_time = msgspec.json.decode(answer)
                readings.append(Clock(theirs - sent - half_trip_s, half_trip_s, unix_time - theirs))
        return min(readings, key=lambda reading: reading.error_s)

    def read(self, key: str) -> bytes | None:
        """Like `write`, `delete` and `list`, this takes a key or an s3:// URL, meets no fault and is not counted."""
        status, body = self._request("GET", self._path(key), allowed=404)
        return None if status == 404 else body

    def write(self, key: str, body: bytes) -> None:
        self._request("PUT", self._path(key), body)

    def delete(self, key: str) -> None:
        self._request("DELETE", self._path(key))

    def list(self, prefix: str = "") -> list[str]:
        bucket, key_prefix = self._bucket_of(prefix), key_in_bucket(prefix)
        url_start = f"s3://{bucket}/" if prefix.startswith("s3://") else ""
        query = {"list-type": "2", "encoding-type": "url", "prefix": key_prefix}
        keys = []
        while True:
            page = ElementTree.fromstring(self._request("GET", f"/{bucket}?{urlencode(query)}")[1])
            keys += [url_start + unquote_plus(key.text or "") for key in page.iterfind("{*}Contents/{*}Key")]
            if not (token := page.findtext("{*}NextContinuationToken")):
                return sorted(keys)
            query["continuation-token"] = token

    def _bucket_of(self, key_or_url: str) -> str:
        return bucket_in(key_or_url) or self.bucket

    def _path(self, key: str) -> str:
        return f"/{self._bucket_of(key)}/{quote(key_in_bucket(key))}"

    def _call(self, name: str, argument: object = None) -> bytes:
        return self._request("POST", f"/{CONTROL_BUCKET}/{name}", msgspec.json.encode(argument))[1]

    def _request(self, method: str, path: str, body: bytes = b"", allowed: int = 200) -> tuple[int, bytes]:
        with self._connected() as connection:
            return self._ask(connection, method, path, body, allowed)

    @contextmanager
    def _connected(self) -> Iterator[http.client.HTTPConnection]:
        address = urlsplit(self.endpoint)
        if address.scheme != "http" or not address.netloc:
            raise StoreError(f"{self.endpoint!r} is not a test store's endpoint; give one like http://127.0.0.1:9000")
        try:
            with closing(http.client.HTTPConnection(address.netloc, timeout=self.timeout_s)) as connection:
                connection.connect()
                yield connection
        except (OSError, http.client.HTTPException) as error:
            raise StoreError(f"no test store answers at {self.endpoint} ({error}); is it running?") from None

    def _ask(
        self, connection: http.client.HTTPConnection, method: str, path: str, body: bytes = b"", allowed: int = 200
    ) -> tuple[int, bytes]:
        connection.request(method, path, body, {CONTROL_HEADER: "1"})
        reply = connection.getresponse()
        answer = reply.read()
        if reply.status >= 300 and reply.status != allowed:
            raise StoreError(f"{self.endpoint} refused {method} {path}: {answer.decode(errors='replace')[:500]}")
        return reply.status, answer
