"""All of a command's processes: the keeper's descendants, and the command's process group."""

import os
import signal
import sys
from contextlib import suppress

from .linux import WATCHDOG_NAME, Process, Tripwire, list_processes, read_process
from .listing import Listing

FREEZE_SIGNAL = signal.SIGURG  # asks a nested keeper to freeze its command; anything else ignores it

_STOPPED = b"T", b"t"


class Family:
    def __init__(self, group: int, strangers: set[tuple[int, int]]) -> None:
        """`strangers` were there before the command. Nobody joins a family later, so they are never read again."""
        self._group: int | None = group
        self._strangers = strangers
        self._listing = None if sys.platform == "linux" else Listing()
        self._tripwires = {group: Tripwire(group)}
        self._frozen: list[Process] = []
        self._is_still = False  # the last look found every process stopped
        self._stopped_before: set[int] | None = None  # by someone else, whose business it is to continue them

    def note_reaped(self) -> None:
        """Call it after reaping any child: the number of a group that has emptied may be given to another."""
        if not self._signal_group(0):
            self._group = None

    def lay_tripwires(self) -> None:
        members = self._members()
        # A process can also join a group that has others in it, such as that of the shell which ran `lock`.
        groups = {member.group for member in members}
        for group in groups - self._tripwires.keys():
            if any(member.pid == group for member in members) or self._is_in_our_session(group, members):
                self._tripwires[group] = Tripwire(group)
        for group in self._tripwires.keys() - groups - {self._group}:
            self._tripwires.pop(group).remove()

    def send(self, number: int) -> None:
        """Once to each. A nested holder gets it too, and decides for its own commands."""
        members = self._members(with_nested=False)
        self._signal_group(number)
        for member in members:
            if member.group != self._group and member.name != WATCHDOG_NAME:
                member.send(number)

    def freeze(self) -> None:
        """Call it again and again while they are to stay frozen, since anyone can send SIGCONT."""
        if self._is_still and all(map(_is_stopped, self._frozen)):
            self._signal_group(signal.SIGSTOP)
            return
        if self._listing:  # `ps` is too slow to wait for, even to learn who was stopped before
            self._stopped_before = set()
            self._signal_group(signal.SIGSTOP)
        signalled: set[int] = set()
        while True:  # until none has forked behind our back
            members = self._members(with_nested=False)
            self._frozen = [member for member in members if member.name != WATCHDOG_NAME]
            if self._stopped_before is None:
                self._stopped_before = {member.pid for member in self._frozen if member.state in _STOPPED}
            running = [each for each in self._frozen if each.state not in _STOPPED and each.pid not in signalled]
            # Parents come first, so that no shell sees its child stop and goes on without it.
            stopped = [member.pid for member in running if member.send(signal.SIGSTOP)]
            self._signal_group(signal.SIGSTOP)
            signalled.update(stopped)
            if not stopped:
                break
        self._is_still = not signalled
        for member in members:
            if member.name == WATCHDOG_NAME:
                member.send(FREEZE_SIGNAL)

    def thaw(self) -> None:
        members, left_stopped = self._members(with_nested=False), self._stopped_before or set()
        self._is_still, self._stopped_before = False, None
        for member in reversed(members):
            if member.pid not in left_stopped:
                member.send(signal.SIGCONT)
        if not members:
            self._signal_group(signal.SIGCONT)

    def kill(self) -> bool:
        """False once there was nobody left to kill."""
        self._signal_group(signal.SIGSTOP)  # finding the others takes time
        # Children come first: the kernel wakes a stopped group whose parent dies.
        killed = [member.send(signal.SIGKILL) for member in reversed(self._members())]
        self._signal_group(signal.SIGKILL)
        return any(killed)

    def has_others(self) -> bool:
        """Whether any may be left although the keeper has no children."""
        self.note_reaped()
        return self._group is not None or bool(self._listing and self._members())

    def _members(self, with_nested: bool = True) -> list[Process]:
        """Oldest first, without zombies.

        Without `with_nested`, what lies below a nested keeper is left to it, so that a thaw here cannot wake a command
        whose own lease has ended meanwhile. It knows the enclosing deadlines too.
        """
        children = self._listing.children(self._group) if self._listing else self._read_children()
        members = children.pop(os.getpid(), [])
        for member in members:
            is_open = with_nested or member.name != WATCHDOG_NAME
            members += [child for child in children.pop(member.pid, []) if is_open or child.name == WATCHDOG_NAME]
        return sorted(member for member in members if member.state != b"Z")

    def _read_children(self) -> dict[int, list[Process]]:
        keeper, present = os.getpid(), list_processes()
        self._strangers &= present
        stranger_ids = {0} | {pid for pid, _ in self._strangers} - {keeper}
        children: dict[int, list[Process]] = {}
        for entry in sorted(present - self._strangers):
            if entry[0] != keeper and (process := read_process(entry[0])):
                children.setdefault(process.parent, []).append(process)
                if process.parent in stranger_ids:
                    self._strangers.add(entry)
                    stranger_ids.add(process.pid)
        return children

    def _is_in_our_session(self, group: int, members: list[Process]) -> bool:
        """Whether the group lies in a session that the keeper or the command made, which nobody else can enter."""
        with suppress(OSError):
            session = os.getsid(next(member.pid for member in members if member.group == group))
            return session == os.getpid() or session != os.getsid(0)
        return False

    def _signal_group(self, number: int) -> bool:
        if self._group is not None:
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(self._group, number)
                return True
        return False


def _is_stopped(process: Process) -> bool:
    now = process.reread()
    return now is not None and now.state in _STOPPED
