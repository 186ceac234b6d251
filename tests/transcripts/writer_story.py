"""Drives `writer/policy/machine.py` as `writer/driver.py` does, against a `head` that is a variable."""

from functools import partial
from random import Random

from msgspec.structs import replace
from transcripts import Story, position

from bucketlog.protocol.head import CombinerInfo, Head, HeadHeader
from bucketlog.replica.state import Known
from bucketlog.tuning import Tuning
from bucketlog.writer.policy.machine import Machine, State
from bucketlog.writer.policy.timing import LINGER_S
from bucketlog.writer.policy.vocabulary import (
    Ask,
    Facts,
    Heard,
    InboxMode,
    Look,
    Peek,
    Read,
    RequestResult,
    Send,
    Swap,
    Wait,
    WaitingWrite,
)

GET_S, PUT_S = 0.025, 0.06
NOBODY = CombinerInfo()

_INBOX_MODES = {
    InboxMode.BELL: "reads the bell",
    InboxMode.LIST_ONCE: "glances at the inbox",
    InboxMode.STAND_BY: "reads the posts too",
    InboxMode.SERVE: "listens for posts",
    InboxMode.OFF: "stops listening",
}


class Write(WaitingWrite):
    is_large = False
    decided_in = None  # the round
    is_answered = False


class WriterStory(Story):
    """One process. Everyone else is scripted, and a round of theirs is told only if it changes what `head` says."""

    evenness = 1

    def __init__(self, info=NOBODY, *, link_s=0.0, follows=True, quiet_s=60.0):
        super().__init__()
        self.machine = Machine(Tuning(), Random(0), self.now)
        if follows:
            self.machine.following_since = self.now - 60
        self.head = HeadHeader(position(1, self.now - quiet_s), info, 0, 0, 0, (0, 0))
        self.known, self.heard, self.writes = Known(), Heard(), []
        self.on_post = lambda writes: None
        self.endings = []  # of its next swaps, which then have no effect
        self.post_endings = []
        self.download_s = 0.0  # added to each poll, of which there is then one at a time
        self._polling_until = 0.0
        self._link_s, self._inbox_mode = link_s, InboxMode.OFF
        self.tell(f"head names {self._describe(info)}")

    @property
    def info(self):
        return self.head.combining

    @property
    def has_role(self):
        return self.info.combiner == self.machine.id

    def states(self):
        return list(dict.fromkeys(line.who for line in self.lines if line.who))

    # What happens to it

    def write(self, *, is_large=False):
        self.tell("a large write is called" if is_large else "a write is called")
        self.writes.append(write := Write())
        write.is_large = is_large

    def save(self, **options):
        """How long a write takes."""
        began_at = self.now
        self.write(**options)
        self.run(until=lambda: not self.writes)
        return self.now - began_at

    def hear(self, what, **heard):
        if what:
            self.tell(what)
        self.heard = self.heard._replace(last_post_at=self.now, **heard)

    def close(self):
        self.tell("the checkout is closed")
        self.machine.leave_at = self.now + LINGER_S

    def round_of_another(self, info=None, deciding=()):
        if info and info != self.info:
            self.tell(f"another's round names {self._describe(info)}")
        self._next_round(info or self.info, deciding)

    def serve_posts(self, after_s, info=None):
        """Another process decides each post after so long."""
        self.on_post = lambda writes: self.later(after_s, lambda: self.round_of_another(info, writes))

    def keep_another_busy(self):
        """It makes rounds for as long as it has the role."""
        name = self.info.combiner
        self.every(0.2, lambda: self.info.combiner == name and self.round_of_another())

    # The driver

    def step(self, end):
        delay_s = GET_S + self._link_s
        facts = Facts(self.known, list(self.writes), self.heard, self.now, delay_s, delay_s, download_s=self.download_s)
        for action in self.machine.step(facts, self.now):
            match action:
                case InboxMode() if action is InboxMode.BELL:
                    self._does(_INBOX_MODES[action])
                case InboxMode() if action is not self._inbox_mode:
                    self._inbox_mode = action
                    self._does(_INBOX_MODES[action])
                    if action is InboxMode.LIST_ONCE:
                        self._note_unread(True)
                        self.later(PUT_S + self._link_s, lambda: self._note_unread(False))
                case Peek():
                    self._does("reads the header")
                    self._get(lambda at=self.now: partial(self.machine.lag.peek_ended, self.head, at, at + delay_s))
                case Ask(write):
                    self._does("asks for the answer")
                    self._get(lambda w=write: partial(self._save, [w] if w.is_answered and w.decided_in else []))
                case Send(writes, ahead):
                    self._does("posts, wanting an answer" if ahead else "posts")
                    for write in writes:
                        write.is_answered |= bool(ahead)
                    self.later(self._link_s / 2, lambda writes=writes: self.on_post(writes))
                    ended = writes, self.post_endings.pop(0) if self.post_endings else RequestResult.DONE
                    self.later(PUT_S + self._link_s, lambda ended=ended: self.machine.send_ended(*ended, self.now))
                case Look():
                    self._does("looks")
                    self._poll(whole=False)
                case Read(whole):
                    self._does("reads all of head" if whole else "reads the new rounds")
                    self._poll(whole)
                    self.pass_time(delay_s + 1e-6)
                    self.machine.read_ended(True, self.now)
                case Swap():
                    self._swap(action)
                case Wait(until):
                    self.wait(min(end, max(until, self.now + 0.001)))
        if self.machine.state is State.IDLE:
            self.wait(end)

    def _note_unread(self, is_unread):
        self.heard = self.heard._replace(is_unread=is_unread)

    def _does(self, what):
        self.tell(what, self.machine.state.name)

    def _poll(self, whole):
        if self.now >= self._polling_until:
            self._polling_until = self.now + self.download_s
            self._get(lambda at=self.now: partial(self._see, self.head, whole, at), self.download_s)

    def _get(self, reply, extra_s=0.0):
        """`reply` is called at the bucket, and what it gives is called on arrival."""
        half_s = (GET_S + self._link_s) / 2
        self.later(half_s, lambda: self.later(half_s + extra_s, reply()))

    def _see(self, header, whole, sent_at):
        head = Head(header.position, header.combining, [], None) if whole else None
        self.known = self.known.seeing(header, head, str(header.position.round), self.now).confirming(sent_at, 1)
        self._save([write for write in self.writes if write.decided_in and write.decided_in <= self.known.round])

    def _save(self, writes):
        for write in [write for write in writes if write in self.writes]:
            self.writes.remove(write)
            self.tell("the write is saved")

    def _swap(self, swap):
        sent_at, half_s, writes, others = self.now, (PUT_S + self._link_s) / 2, list(self.writes), self.heard.others
        self._does(f"swaps {len(writes)} own and {others} posted, naming {self._describe(swap.info)}")
        self.pass_time(half_s)
        ending = RequestResult.DONE if self.head.position.round == self.known.round else RequestResult.LOST
        ending = self.endings.pop(0) if self.endings else ending
        if ending is RequestResult.DONE:
            self._next_round(swap.info, writes)
        made = self.head
        self.pass_time(half_s)
        if ending is RequestResult.DONE:
            self._see(made, True, sent_at)
            self.known = replace(self.known, swapped_round=self.known.round)
            turn = None if swap.info.guest else self.heard.turn
            self.heard = self.heard._replace(others=self.heard.others - others, turn=turn)
        else:
            self.tell(f"the swap ends {ending.name}")
        self.machine.swap_ended(ending, self.now)

    def _next_round(self, info, deciding):
        self.head = replace(self.head, position=position(self.head.position.round + 1, self.now), combining=info)
        for write in deciding:
            write.decided_in = write.decided_in or self.head.position.round

    def _describe(self, info):
        def name(id):
            return "this process" if id == self.machine.id else id.decode() if id.isalpha() else "its old self"

        parts = [f"{name(info.combiner)} at {info.distance_ms} ms" if info.combiner else "nobody"]
        parts += [f"a crowd of {info.crowd}"] * (info.crowd > 1)
        parts += [f"{name(info.guest)} as guest" if info.guest else ""] * bool(info.guest)
        parts += [f"{name(info.deputy)} as deputy"] if info.deputy else []
        return ", ".join(parts + [f"{info.extra_ms} ms extra"] * bool(info.extra_ms))
