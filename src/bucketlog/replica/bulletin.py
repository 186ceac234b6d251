"""What the processes of one machine tell each other about `head`, so that the machine follows the log once.

The news is the last reply that any of them had, with the moment at which its request was sent. It is as good as a
reply of one's own that is as old, because its checksum covers everything that could make it mean something else:
the store, the bucket's address, and the boot whose clock dated it. The folder is one user's alone.

The rota only saves requests. It says who polled last, and who will look soonest if that process stops.
No lock is held and no file is waited for. Whatever is missing, torn or damaged reads as no news.
"""

import math
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final, TypeVar

from msgspec import Struct
from xxhash import xxh3_128_hexdigest, xxh32_hexdigest

from bucketlog.bucket.client import BucketClient
from bucketlog.environment import Environment, Moment
from bucketlog.errors import Corrupt
from bucketlog.local.copy import Confirmation
from bucketlog.local.machine_cache import LISTENERS, SharedFiles, private_folder
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HeadHeader
from bucketlog.wakeups import Wakeups

T = TypeVar("T")

_KEPT_BYTES: Final = 48 << 10  # of older rounds, for a process that has not looked for a while,
_KEPT_POSTS: Final = 3  # or this many times what is being added
_MOST_BYTES: Final = 8 << 20
_WAKING_CROWD, _CROWDED_WAKE_S = 100, 0.25
_RACING_S: Final = 2.0  # newer news may be replaced after this long, since the bucket may have been rolled back


class News(Struct, frozen=True, array_like=True, gc=False):
    header: HeadHeader
    etag: str
    sent_at: float
    sent_wall: float
    heard_at: float
    woke_at: float  # when the others were last woken,
    woke_round: int  # and for which round
    frames: bytes  # as in `head`: the newest first, and the last may be cut short

    def confirmation(self) -> Confirmation:
        return Confirmation(self.header.position, self.etag, self.sent_at, self.sent_wall, self.header.history_round)


class Rota(Struct, array_like=True, gc=False):
    poller: str = ""
    polled_at: float = -math.inf  # when it sent its last poll in the background
    pace_s: float = 0.0  # the store's, as it had read it
    failure_share: float = 0.0  # of the machine's recent polls
    deputy: str = ""
    deputy_at: float = -math.inf  # when it will look again
    asked_at: float = -math.inf  # when a writer last sent a poll that others may wait for


class Bulletin:
    """One process's access to its machine's news and rota for one store."""

    def __init__(self, env: Environment, files: SharedFiles, wakeups: Wakeups, group: str, name: str) -> None:
        self._env = env
        self._files = files
        self._wakeups = wakeups
        self._news, self._rota = f"news of {group}", f"rota of {group}"
        self.name = name
        self.listen, self.leave = wakeups.listen, wakeups.leave
        self.can_post = True  # if not, others must not rely on this process's polls

    @classmethod
    def of(cls, client: BucketClient, files: SharedFiles, folder: Path, store_id: bytes) -> "Bulletin | None":
        """None if the machine has no usable cache."""
        env = client.env
        if not (files.pool and (listeners := private_folder(env, LISTENERS))):
            return None
        group = xxh3_128_hexdigest(pack((store_id, client.bucket.address(), env.boot_id())))
        name = f"{xxh32_hexdigest(bytes(folder))}-{env.random.randbytes(8).hex()}"
        return cls(env, files, env.wakeups(listeners, group, name), group, name)

    def awake_checkouts(self) -> int:
        return len({name.partition("-")[0] for name in (self.name, *self._wakeups.listeners())})

    def news(self) -> News | None:
        """None unless it is younger than a checkout's own last poll could be."""
        news = self._read(self._news, News)
        if news is None or news.sent_at > self._env.now():
            return None
        is_recent = self._env.age_s(Moment(news.sent_at, news.sent_wall)) < self._env.tuning.idle_poll_s
        return news if is_recent else None

    def post(self, header: HeadHeader, frames: Sequence[Frame], confirmation: Confirmation) -> None:
        """Tell of a reply to this process. `frames` end at its position."""
        now, old, position = self._env.now(), self.news(), header.position
        is_outrun = old and (old.header.position.round, old.sent_at) >= (position.round, confirmation.sent_at)
        if old and is_outrun and now - old.heard_at < _RACING_S:
            return
        frames, older = [frame for frame in frames if frame.round > header.history_round], b""
        if old and old.header.history_round == header.history_round:  # or it may hold what must now be erased
            before = old.header.position
            added = [frame for frame in frames if frame.round > before.round]
            if before == position or (added and added[0].follows(before)):
                frames, older = added, old.frames
        newer = b"".join([frame.data for frame in reversed(frames)])
        kept = (newer + older)[: min(_MOST_BYTES, max(_KEPT_BYTES, _KEPT_POSTS * len(newer)))] if newer else older
        woke = (old.woke_at, old.woke_round) if old else (-math.inf, -1)
        # A crowd's writers look for their own verdicts, and would wake everyone for each of a dozen rounds a second.
        is_too_soon = header.combining.crowd >= _WAKING_CROWD and now - woke[0] < _CROWDED_WAKE_S
        if wakes := woke[1] != position.round and not is_too_soon:
            woke = now, position.round
        news = News(header, confirmation.etag, confirmation.sent_at, confirmation.sent_wall, now, *woke, kept)
        self.can_post = self._files.write(self._news, pack(news))
        if self.can_post and wakes:
            self._wakeups.wake_others()

    def rota(self) -> Rota:
        return self._read(self._rota, Rota) or Rota()

    def sign(self, rota: Rota) -> None:
        if self.can_post:
            self._files.write(self._rota, pack(rota))

    def _read(self, name: str, kind: type[T]) -> T | None:
        with suppress(Corrupt):
            if data := self._files.read(name) or self._files.read(name):  # the first may have met a write
                return unpack(data, kind)
        return None
