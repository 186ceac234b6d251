"""What the processes of one machine tell each other about `head`, so that the machine follows the log once.

The news is the last reply that any of them had, with the moment at which its request was sent. It is as good as a
reply of one's own that is as old, because its checksum covers everything that could make it mean something else:
the store, the bucket's address, and the boot whose clock dated it. The folder is one user's alone.

No lock is held and no file is waited for. Whatever is missing, torn or damaged reads as no news.

A process that is its machine's only listener reads none of it, and writes only now and then for the others.
"""

import math
from collections.abc import Callable, Container
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Final, TypeVar

from xxhash import xxh3_128_hexdigest, xxh32_hexdigest

from bucketlog.bucket.client import BucketClient
from bucketlog.environment import Environment, Moment
from bucketlog.errors import Corrupt
from bucketlog.local.copy import Confirmation
from bucketlog.local.machine_cache import LISTENERS, SharedFiles, private_folder
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.head import HeadHeader
from bucketlog.replica.host_load import HostLoad
from bucketlog.replica.mirror_trust import MirrorTrust
from bucketlog.replica.news import News, NewsFile
from bucketlog.replica.schedule import Rota
from bucketlog.replica.state import after_round
from bucketlog.replica.waking import Interest, Waking
from bucketlog.tasks import Signal

__all__ = ["Bulletin", "Interest"]

T = TypeVar("T")

_KEPT_BYTES: Final = 32 << 10  # of older rounds, for a process that has not looked for a while
_UNHEARD_BYTES: Final = _KEPT_BYTES // 2  # then all are woken, while the news still reaches back to them
_MOST_BYTES: Final = 8 << 20
_COUNT_EVERY_S: Final = 2.0
_FEW_NEIGHBOURS, _MANY_NEIGHBOURS = 5, 25  # more are counted less often, since each must be asked
_LONE_POST_S, _LONE_SIGN_S = 2.0, 10.0
_GREETED: Final = 2  # among more listeners than this, none takes itself for the only one
_RACING_S: Final = 2.0  # newer news may be replaced after this long, since the bucket may have been rolled back


class Bulletin:
    """One process's access to its machine's news and rota for one store."""

    def __init__(self, env: Environment, files: SharedFiles, listeners: Path, group: str, name: str) -> None:
        self._env = env
        self._files = files
        self._news = NewsFile(files, f"news of {group}")
        self.load = HostLoad(env)
        self._wakeups = env.wakeups(listeners, group)
        self.outbox_path = f"{listeners}/outbox-{group}"
        self._group = group
        self.woken = Signal()
        self.name = name
        self.is_following = False  # it listens for more than its own verdicts,
        self.is_alone = False  # and has seen no sign that another process listens
        self._interest: Interest | None = None
        self._listened_at = self._signed_at = -math.inf
        self._listens_for_s = _COUNT_EVERY_S
        self._posted: News | None = None
        self._rota = Rota()  # as it was last read or signed
        self._can_post = True  # if not, others must not rely on this process's polls
        self._counted_at, self._awake, self._neighbours = -math.inf, set[str](), 0
        self._tags: list[bytes] = []  # of those neighbours
        self.sharers = 1  # `awake_checkouts`, when they were last counted
        self._is_crowded = False

    @classmethod
    def of(
        cls, client: BucketClient, files: SharedFiles, folder: Path, store_id: bytes, tag: bytes
    ) -> "Bulletin | None":
        """None if the machine has no usable cache."""
        env = client.env
        if not (files.pool and (listeners := private_folder(env, LISTENERS))):
            return None
        group = xxh3_128_hexdigest(pack((store_id, client.bucket.address(), env.boot_id())))
        name = f"{xxh32_hexdigest(bytes(folder))}-{tag.hex()}"
        return cls(env, files, listeners, group, name)

    def listen(self, interest: Interest | None, wake: Callable[[], None]) -> None:
        """Call it again now and then, which keeps `is_alone` and `sharers` up to date."""
        now = self._env.now()
        if interest is self._interest and 0 <= now - self._listened_at < self._listens_for_s:
            return

        def woken() -> None:
            self.is_alone, self._neighbours = False, self._neighbours or 1
            self.woken.notify()
            wake()

        is_new, self._interest, self._listened_at = not self._interest, interest, now
        if interest:
            self._wakeups.listen(f"{self.name}-{Interest.SYSTEM if interest is Interest.IDLE else interest}", woken)
        else:
            self.leave()
        self.others_awake()
        self._listens_for_s = _COUNT_EVERY_S * max(1, min(self._neighbours, _MANY_NEIGHBOURS) / _FEW_NEIGHBOURS)
        self.is_following = interest not in (None, Interest.VERDICTS)
        self.is_alone = self.is_following and not self._neighbours
        if interest and is_new and 0 < self._neighbours <= _GREETED:
            self._wakeups.wake_others(bool)

    def leave(self) -> None:
        self._interest, self.is_following, self.is_alone = None, False, False
        self._wakeups.leave()

    def others_awake(self) -> set[str]:
        """The checkouts of the machine's other processes that are awake."""
        if not 0 <= self._env.now() - self._counted_at < _COUNT_EVERY_S:
            others = [name for name in self._wakeups.listeners() if not name.startswith(self.name)]
            self._awake = {name.partition("-")[0] for name in others if not name.endswith(Interest.VERDICTS)}
            self._tags = list(map(_tag_of, others))
            self._counted_at, self._neighbours = self._env.now(), len(others)
            self.sharers = len(self._awake | {self.name.partition("-")[0]})
        return self._awake

    def awake_checkouts(self) -> int:
        """This one included."""
        self.others_awake()
        return self.sharers

    @property
    def has_neighbours(self) -> bool:
        return self._neighbours > 0

    @property
    def _is_unheard(self) -> bool:
        """A burst's news is large, and not worth writing for nobody."""
        return self._is_crowded and not self._neighbours

    def news(self) -> News | None:
        """None unless it is younger than a checkout's own last poll could be."""
        news = None if self._is_unheard else self._news.read()
        if news is None or news.sent_at > self._env.now():
            return None
        is_recent = self._env.age_s(Moment(news.sent_at, news.sent_wall)) < self._env.tuning.idle_poll_s
        return news if is_recent else None

    def post(
        self, header: HeadHeader, frames: list[Frame], confirmation: Confirmation, mirror: MirrorTrust | None = None
    ) -> None:
        """Tell of a reply to this process. `frames` end at its position."""
        self._is_crowded = header.combining.crowd >= self._env.tuning.burst_crowd
        now, at, old = self._env.now(), header.position, self._posted if self.is_alone else None
        is_too_soon = old and now - old.heard_at < _LONE_POST_S and old.header.history_round == header.history_round
        if is_too_soon or self._is_unheard:
            return
        old = self.news()
        is_outrun = old and (old.header.position.round, old.sent_at) >= (at.round, confirmation.sent_at)
        if old and is_outrun and now - old.heard_at < _RACING_S:
            return
        frames = after_round(frames, header.history_round) if frames and frames[-1].chain == at.chain else []
        extended, waking, is_system = None, Waking(), True
        if old and old.header.history_round == header.history_round:  # or it may hold what must now be erased
            before = old.header.position
            added = after_round(frames, before.round)
            if before == at or (added and added[0].follows(before)):
                frames, extended, waking = added, old, old.waking
                is_system = any(frame.may_change_system for frame in frames)
                is_system |= before.log_bytes // _UNHEARD_BYTES != at.log_bytes // _UNHEARD_BYTES
        kept_bytes = min(_MOST_BYTES, max(_KEPT_BYTES, at.log_bytes - waking.log_bytes[0]))
        ids = b"".join(map(Frame.id_bytes, frames))
        if self._is_crowded or waking.answered:
            waking = waking.answering([tag for tag in self._tags if self._is_crowded and tag in ids], now)
        # The next chance to wake them is likely to be as far off as the last was.
        gap_s = self.load.advance_gap_s(header.combining) - abs(now - extended.heard_at) if extended else 0.0
        waking, woken = waking.hearing(at.log_bytes, is_system, self._is_crowded, gap_s, now)
        told = confirmation.etag, confirmation.sent_at, confirmation.sent_wall
        self._posted = News(header, *told, now, waking, confirmation.vouched, mirror)
        self._can_post = self._news.write(self._posted, b"".join([it.data for it in frames]), extended, kept_bytes)
        if self._can_post and (woken or frames) and not self.is_alone:
            self._wake(woken, ids, waking.answered)

    def wake_writers_of(self, frame: Frame) -> None:
        self._wake((), frame.id_bytes(), ())

    def _wake(self, interests: tuple[Interest, ...], ids: bytes, answered: Container[bytes]) -> None:
        def is_concerned(name: str) -> bool:
            is_passed_over = (tag := _tag_of(name)) in answered and name.endswith(Interest.ALL)
            return tag in ids or (name.endswith(interests) and not is_passed_over)

        self._wakeups.wake_others(is_concerned)

    def rota(self) -> Rota:
        if not self.is_alone:
            self._rota = (not self._is_unheard and self.read("rota", Rota)) or Rota()
        return self._rota

    def sign(self, rota: Rota) -> None:
        self._rota = rota
        is_too_soon = self.is_alone and rota.polled_at < self._signed_at + _LONE_SIGN_S
        if not is_too_soon and self._can_post and not self._is_unheard:
            self._signed_at = rota.polled_at
            self.write("rota", rota)

    def write(self, topic: str, content: object) -> bool:
        return self._files.write(f"{topic} of {self._group}", pack(content))

    def read(self, topic: str, kind: type[T]) -> T | None:
        name = f"{topic} of {self._group}"
        with suppress(Corrupt):  # the first read may meet a write
            if data := self._files.read(name) or self._files.read(name):
                return unpack(data, kind)
        return None


@lru_cache(maxsize=256)
def _tag_of(listener: str) -> bytes:
    """Which is in the ids of its writes."""
    try:
        return bytes.fromhex(listener.split("-")[1])
    except (ValueError, IndexError):
        return listener.encode(errors="replace")
