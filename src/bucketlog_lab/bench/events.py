"""What the probes of one member saw. Times are microseconds from the run's start, on the clock that hosts share."""

from enum import IntEnum

from msgspec import Struct

CLOSELY_WATCHED_EVERY = 11  # one member in so many notes its CPU at each advance. Writers come in patterns of ten


class Kind(IntEnum):
    READ_OF_HEAD = 0
    POST = 1
    RING = 2
    READ_OF_THE_BELL = 3
    LISTING_OF_THE_INBOX = 4
    READ_OF_A_POST = 5
    SWAP = 6
    PUT_OF_A_SPARE_OR_SEGMENT = 7
    READ_OF_A_SPARE = 8
    READ_OF_THE_ANCHOR = 9
    READ_OF_A_SEGMENT = 10
    OTHER_READ = 11
    OTHER_LISTING = 12
    OTHER_WRITE = 13


class Request(Struct, array_like=True, gc=False):
    kind: Kind
    began: int
    took: int
    latency: int  # that the store drew, with the link's round trip
    status: int  # 0 for no reply
    size: int  # of both bodies
    round: int = 0  # in a spare's name
    proposals: list[bytes] = []  # of a post, with those that it carries

    @property
    def effect(self) -> int:
        """A read's transfer comes after it. What else delays a write is taken to fall evenly on both sides."""
        return self.began + (self.latency if self.kind is Kind.READ_OF_HEAD else self.took) // 2

    @property
    def ended(self) -> int:
        return self.began + self.took

    @property
    def has_failed(self) -> bool:
        return self.status >= 500 or not self.status


class Usage(Struct, array_like=True, gc=False):
    """Since the process began."""

    at: int
    cpu: int
    queued: int  # for a core


class Verdict(Struct, array_like=True, gc=False):
    """Of one of its own commits that was saved."""

    commit: int
    proposal: bytes
    round: int


class Build(Struct, array_like=True, gc=False):
    round: int
    began: int
    ended: int
    proposals: int


class Timeline(Struct):
    requests: list[Request] = []  # in the order of their beginnings
    usage: list[Usage] = []
    syncs: list[tuple[int, int]] = []  # waits for the disk
    verdicts: list[Verdict] = []
    seen: list[tuple[int, int]] = []  # each newer round and when, while it had a commit under way
    heard: dict[bytes, int] = {}  # when it first read each of the others' proposals
    builds: list[Build] = []
