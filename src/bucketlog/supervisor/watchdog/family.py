"""All of a command's processes, and what the system offers an unprivileged process for keeping hold of them."""

import fcntl
import math
import os
import signal
import stat
import sys
import time
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

WATCHDOG_NAME = b"bucketlog-watch"
BYSTANDER_SCRIPT = b"read -r _ # bystander"  # of a runner, which takes its death for a signal to its jobs

_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_PS = ["/bin/ps", "-A", "-ww", *(f"-o{column}=" for column in ("pid", "ppid", "pgid", "state", "lstart", "args"))]
_PS_TIMEOUT_S = 2.0
_STALE_S = 60.0  # how long a listing may stand in when `ps` fails; later its ids might be others'
_WATCHDOG_WORDS = b"from watchdog.server import serve"
FREEZE_SIGNAL = signal.SIGURG  # asks a nested keeper to freeze its command; anything else ignores it

_STOPPED = b"T", b"t"
_BUSY = b"R", b"D", b"U"


class Process(NamedTuple):
    """They sort oldest first, and so parents before their children."""

    started_at: int
    pid: int
    parent: int
    group: int
    state: bytes
    name: bytes

    def reread(self) -> "Process | None":
        return read_process(self.pid)

    def send(self, number: int) -> bool:
        """False if it is gone, even if its id is in use again, or is not ours to signal."""
        now = self.reread()
        if now is None or now.started_at != self.started_at:
            return False
        try:
            os.kill(self.pid, number)
        except (ProcessLookupError, PermissionError):
            return False
        return True


def has_proc(file: str = "children") -> bool:
    """Whether /proc has that file, and uses our ids: another namespace's would name the wrong processes."""
    with suppress(OSError):
        return os.readlink("/proc/self") == str(os.getpid()) and os.path.exists(f"/proc/thread-self/{file}")
    return False


def all_processes() -> list[Process]:
    pids = os.listdir("/proc") if has_proc("stat") else []
    return [process for pid in pids if pid.isdigit() and (process := read_process(int(pid)))]


def _children_of(pid: int) -> list[Process]:
    """It can miss one while another is reaped, so whoever must reach them all looks until nothing changes."""
    with suppress(OSError):
        listed = b" ".join(read_about(pid, f"task/{thread}/children") for thread in os.listdir(f"/proc/{pid}/task"))
        return [child for each in listed.split() if (child := read_process(int(each))) and child.parent == pid]
    return []


def read_process(pid: int) -> Process | None:
    head, _, tail = read_about(pid, "stat").rpartition(b") ")
    if not (fields := tail.split()):
        return None
    # A process whose first thread has exited shows as a zombie while its others run.
    state = b"S" if fields[0] == b"Z" and int(fields[17]) > 1 else fields[0]
    return Process(int(fields[19]), pid, int(fields[1]), int(fields[2]), state, head.partition(b"(")[2])


def read_about(pid: int, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read()
    except OSError:
        return b""


def take_watchdog_name() -> None:
    _prctl(_PR_SET_NAME, WATCHDOG_NAME)


def adopt_orphans() -> None:
    """Whatever this process starts stays among its descendants, however it detaches itself."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


class Tripwire:
    """The kernel kills a process group when this process dies, even of SIGKILL.

    Closing either end of a pipe signals the owner of the other, and both owner and signal can be chosen. The owner
    is the group itself and not its number, so a later group with that number is safe.
    """

    def __init__(self, group: int) -> None:
        self._ends: tuple[int, ...] = ()
        if sys.platform == "linux":
            with suppress(OSError):  # the group has gone, or there are more groups than descriptors
                self._ends = os.pipe()
                for end in self._ends:
                    fcntl.fcntl(end, fcntl.F_SETOWN, -group)
                    fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
                    fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)

    def remove(self) -> None:
        for end in self._ends:
            fcntl.fcntl(end, fcntl.F_SETFL, 0)
        for end in self._ends:
            os.close(end)


def _prctl(option: int, value: int | bytes) -> None:
    if sys.platform == "linux":
        _libc().prctl(option, value, 0, 0, 0)


@cache
def _libc() -> Any:
    import ctypes

    return ctypes.CDLL(None)


class _Listed(Process):
    def reread(self) -> Process:
        return self  # a `ps` for each signal would make the last one late


class Listing:
    """Follows a command's processes with `ps`, where there is no /proc and no way to adopt an orphan, as on macOS."""

    def __init__(self) -> None:
        self._known: set[tuple[int, int]] = set()
        self._listed: list[Process] = []
        self._listed_at = 0.0
        self.due_at = math.inf  # `ps` is not waited for past this, and the last listing stands in

    def children(self, group: int | None) -> dict[int, list[Process]]:
        """By parent. An orphan counts as ours if it was seen before, or is in that group or in our session."""
        keeper = os.getpid()
        now = time.clock_gettime(time.CLOCK_MONOTONIC)
        processes = _list(min(_PS_TIMEOUT_S, self.due_at - now)) if now < self.due_at else []
        if listed := [each for each in processes if each.group != keeper]:  # which has only the keeper and `ps`
            self._listed, self._listed_at = listed, now
        elif now < self._listed_at + _STALE_S:
            listed = self._listed
        family: dict[int, Process] = {}
        found = [each for each in listed if each[:2] in self._known or each.group == group or _is_in(keeper, each)]
        while found:
            family |= {each.pid: each for each in found}
            found = [each for each in listed if each.parent in family and each.pid not in family]
        if listed:
            self._known = {each[:2] for each in family.values()}
        children: dict[int, list[Process]] = {}
        for member in family.values():
            children.setdefault(member.parent if member.parent in family else keeper, []).append(member)
        return children


def _is_in(keeper: int, process: Process) -> bool:
    """Whether it is the keeper's child, or in the keeper's session."""
    with suppress(OSError):
        return keeper in (process.parent, os.getsid(process.pid))
    return False


def _list(timeout_s: float) -> list[Process]:
    import subprocess

    output, processes = b"", list[Process]()
    with suppress(OSError, subprocess.TimeoutExpired):  # the command's group can still be signalled
        output = subprocess.run(_PS, env={"LC_ALL": "C", "TZ": "UTC"}, capture_output=True, timeout=timeout_s).stdout
    for line in output.splitlines():
        with suppress(ValueError):
            pid, parent, group, state, *date, words = line.split(maxsplit=9)
            started_at = int(time.mktime(time.strptime(b" ".join(date).decode())))
            name = WATCHDOG_NAME if _WATCHDOG_WORDS in words else words
            processes.append(_Listed(started_at, int(pid), int(parent), int(group), state[:1], name))
    return processes


class Family:
    """The keeper's descendants, and the command's process group."""

    def __init__(self, group: int) -> None:
        self._group: int | None = group
        self._listing = None if has_proc() else Listing()
        self._tripwires = {group: Tripwire(group)}
        self._frozen: list[Process] = []
        self._is_still = False  # the last look found every process stopped
        self._stopped_before: set[int] | None = None  # by someone else, whose business it is to continue them

    def note_reaped(self) -> None:
        """Call it after reaping any child: the number of a group that has emptied may be given to another."""
        if not self._signal_group(0):
            self._group = None

    def expect_freeze(self, in_s: float) -> None:
        """No look at the processes may hold it up."""
        if self._listing:
            self._listing.due_at = time.clock_gettime(time.CLOCK_MONOTONIC) + in_s

    def lay_tripwires(self) -> None:
        members = self._members()
        # A process can also join a group that has others in it, such as that of the shell which ran `lock`.
        groups = {member.group for member in members}
        for group in groups - self._tripwires.keys():
            if any(member.pid == group for member in members) or self._is_in_our_session(group, members):
                self._tripwires[group] = Tripwire(group)
        for group in self._tripwires.keys() - groups - {self._group}:
            self._tripwires.pop(group).remove()

    def remove_tripwires(self) -> None:
        for tripwire in self._tripwires.values():
            tripwire.remove()

    def send(self, number: int) -> None:
        """Sends the signal once to each process. A nested holder gets it too, and decides for its own commands."""
        members = self._members(with_nested=False)
        self._signal_group(number)
        for member in members:
            if member.group != self._group and member.name != WATCHDOG_NAME and not _is_bystander(member):
                member.send(number)

    def freeze(self) -> None:
        """Call it again and again while they are to stay frozen, since anyone can send SIGCONT."""
        if self._is_still and all(map(_is_stopped, self._frozen)):
            self._signal_group(signal.SIGSTOP)
            return
        if self._listing:  # `ps` is too slow to wait for, even to learn who was stopped before
            self._stopped_before = set()
            self._stop_without_looking()
        signalled: set[int] = set()
        while True:  # until none has forked behind our back
            members = self._members(with_nested=False)
            self._frozen = [member for member in members if member.name != WATCHDOG_NAME]
            if self._stopped_before is None:
                # A tracer holds a process at each system call, and lets it go on only to meet our SIGSTOP.
                self._stopped_before = {member.pid for member in self._frozen if member.state == b"T"}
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
        if self._listing or not members:  # an old listing lacks the group's newest members
            self._signal_group(signal.SIGCONT)

    def kill(self) -> bool:
        """False once there was nobody left to kill."""
        self._stop_without_looking()
        # Children come first: the kernel wakes a stopped group whose parent dies.
        killed = [member.send(signal.SIGKILL) for member in reversed(self._members())]
        self._signal_group(signal.SIGKILL)
        return any(killed)

    def has_others(self) -> bool:
        """Whether any may be left although the keeper has no children."""
        self.note_reaped()
        return self._group is not None or bool(self._listing and self._members())

    def may_hold_output(self) -> bool:
        """Whether any is busy or reads from a pipe, as a filter does that has yet to pass on all of its input."""
        return any(member.state in _BUSY or _reads_pipe(member) for member in self._members())

    def _stop_without_looking(self) -> None:
        """The group, and whoever `ps` last showed. Finding the others takes time."""
        self._signal_group(signal.SIGSTOP)
        if self._listing:
            self.expect_freeze(0)
            for member in self._members(with_nested=False):
                if member.name != WATCHDOG_NAME:
                    member.send(signal.SIGSTOP)
            self.expect_freeze(math.inf)

    def _members(self, with_nested: bool = True) -> list[Process]:
        """Oldest first, without zombies.

        Without `with_nested`, what lies below a nested keeper is left to it, so that a thaw here cannot wake a command
        whose own lease has ended meanwhile. It knows the enclosing deadlines too.
        """
        listed = self._listing.children(self._group) if self._listing else None
        children_of = _children_of if listed is None else lambda pid: listed.pop(pid, [])
        members = children_of(os.getpid())
        for member in members:
            is_open = with_nested or member.name != WATCHDOG_NAME
            members += [child for child in children_of(member.pid) if is_open or child.name == WATCHDOG_NAME]
        return sorted(member for member in members if member.state != b"Z")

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


def _is_bystander(process: Process) -> bool:
    """By its words. Reading `cmdline` can wait on a process's memory, so only a shell's is read."""
    words = read_about(process.pid, "cmdline") if process.name == b"sh" else process.name
    return words.rstrip(b"\0 ").endswith(BYSTANDER_SCRIPT)


def _reads_pipe(process: Process) -> bool:
    with suppress(OSError):
        return stat.S_ISFIFO(os.stat(f"/proc/{process.pid}/fd/0").st_mode)
    return False


def _is_stopped(process: Process) -> bool:
    now = process.reread()
    return now is not None and now.state in _STOPPED
