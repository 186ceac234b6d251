"""What the store and those who drive it agree on."""

import math
import os
import re
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from bucketlog_lab.store.faults import Fault

BUCKET: Final = "bucketlog"
EXPRESS_BUCKET: Final = "bucketlog--lab1-az1--x-s3"
CONFIGS: Final = "versioning", "lifecycle", "object-lock"  # the documents that a bucket can be given
REGION: Final = "us-east-1"
SECRET_KEY: Final = "bucketlog-lab-dummy-secret"
READ_ONLY_CLIENT: Final = "read-only"
MINIO_VARIABLE: Final = "BUCKETLOG_LAB_LIKE_MINIO"
IS_LIKE_MINIO: Final = bool(os.environ.get(MINIO_VARIABLE))  # then it gives that name, and has `match_missing`

# Requests with this header bypass signatures, faults and counts. A web page cannot send it to another origin.
CONTROL_HEADER: Final = "x-bucketlog-lab"
CONTROL_BUCKET: Final = "_control"  # not a legal bucket name

P99_STANDARD_DEVIATIONS: Final = 2.326
MAX_LINKS: Final = 16
_DIRECTORY_BUCKET: Final = re.compile(r".+--[a-z0-9-]+--x-s3")


def is_directory_bucket(bucket: str) -> bool:
    return _DIRECTORY_BUCKET.fullmatch(bucket) is not None


class Latency(Struct, frozen=True):
    p50_s: float
    p99_s: float

    def lognormal(self) -> tuple[float, float]:
        return math.log(self.p50_s), math.log(self.p99_s / self.p50_s) / P99_STANDARD_DEVIATIONS

    @property
    def mean_s(self) -> float:
        mu, sigma = self.lognormal()
        return math.exp(mu + sigma**2 / 2)


class Handshake(Struct, frozen=True):
    """What TLS 1.3 adds to a new connection, beside one round trip."""

    seconds: float
    bytes_out: int  # mostly certificates


class Profile(Struct, frozen=True):
    read: Latency
    write: Latency
    listing: Latency
    listed_key_s: float
    connection_bytes_per_s: float
    reads_per_s: float
    writes_per_s: float
    conditional_write: Latency | None = None  # where it differs from any other write's
    tls: Handshake | None = None
    requests_a_connection: int | None = None
    idle_close_s: float | None = None
    overlaps_conflict: bool = False  # a conditional write that loses to one under way gets 409, not 412


_S3: Final = Profile(
    read=Latency(0.025, 0.090),
    write=Latency(0.060, 0.160),
    listing=Latency(0.060, 0.180),
    listed_key_s=0.0001,
    connection_bytes_per_s=80e6,
    reads_per_s=5500,
    writes_per_s=3500,
)
_HARSH_CONNECTIONS: Final[dict[str, object]] = {
    "tls": Handshake(seconds=0.010, bytes_out=5000),
    "requests_a_connection": 100,
    "idle_close_s": 20.0,
    "overlaps_conflict": True,
}
PROFILES: Final = {
    "s3": _S3,
    "harsh": replace(
        _S3,
        read=Latency(0.025, 0.113),
        write=Latency(0.070, 0.200),
        listing=Latency(0.070, 0.225),
        **_HARSH_CONNECTIONS,
    ),
}
# What a directory bucket gets under each profile. The limits are documented, and the latencies are assumed.
_EXPRESS: Final = replace(
    _S3,
    read=Latency(0.004, 0.012),
    write=Latency(0.008, 0.020),
    conditional_write=Latency(0.016, 0.037),
    listing=Latency(0.015, 0.050),
    listed_key_s=0.00009,
    reads_per_s=200_000,
    writes_per_s=100_000,
)
EXPRESS_PROFILES: Final = {
    "s3": _EXPRESS,
    "harsh": replace(
        _EXPRESS,
        read=Latency(0.004, 0.050),
        write=Latency(0.008, 0.100),
        conditional_write=Latency(0.022, 0.100),
        listing=Latency(0.015, 0.100),
        **_HARSH_CONNECTIONS,
    ),
}


class SiteLink(Struct, frozen=True, forbid_unknown_fields=True):
    """The network between a site and the store. All the site's clients share `bytes_per_s`, in each direction."""

    round_trip_s: float
    bytes_per_s: float
    is_real: bool = False  # the network makes it, and the store adds only the round trip of a TLS handshake

    def __post_init__(self) -> None:
        if not (0 <= self.round_trip_s <= 60 and 1 <= self.bytes_per_s < math.inf):
            raise ValueError("a link needs a round trip of 0 to 60 s, and a finite rate of at least a byte a second")


def site_of(client: str) -> str:
    """The access key id `far.alice` is at the site `far`. One without a dot is at none."""
    return client.rpartition(".")[0]


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    profile: str | None = None
    seed: int = 0
    idle_close_s: float | None = None
    clock_offset_s: float = 0.0
    links: dict[str, SiteLink] = {}  # by site
    session_s: float = 300.0
    read_weights: dict[str, float] = {}  # by client or else by site: how many reads one counts as, against the limit

    def __post_init__(self) -> None:
        if self.profile is not None and self.profile not in PROFILES:
            raise ValueError(f"there is no profile {self.profile!r}; choose from {', '.join(PROFILES)}")
        if not abs(self.clock_offset_s) < 1e9:
            raise ValueError("the clock can be set off by 30 years at most")
        if not 0 < self.session_s < 1e9:
            raise ValueError("a session lasts more than no time, and 30 years at most")
        if not all(0 <= weight < math.inf for weight in self.read_weights.values()):
            raise ValueError("a read's weight is finite, and not negative")
        if len(self.links) > MAX_LINKS:
            raise ValueError(f"at most {MAX_LINKS} sites can have links")


class FaultChange(Struct, frozen=True):
    faults: list[Fault]
    keep_others: bool


def client_environ(endpoint: str, access_key: str, secret_key: str) -> dict[str, str]:
    """The variables that point an S3 client at `endpoint` and nowhere else."""
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ENDPOINT_URL_S3": endpoint,
        "AWS_REGION": REGION,
        "AWS_DEFAULT_REGION": REGION,
        "AWS_ACCESS_KEY_ID": access_key,
        "AWS_SECRET_ACCESS_KEY": secret_key,
        "AWS_EC2_METADATA_DISABLED": "true",
    }
