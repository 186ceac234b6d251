"""Where a caller and a host meet, whom each may trust, and what they say."""

import _socket
import os
import sys

WRITES = {"put", "patch", "add", "del", "txn"}
COMMANDS = {"get", *WRITES}
HOSTS = {"follow", "work", "lock"}

MOST_BYTES = 1 << 17  # of one message
SILENCE_S = 0.5  # after which a host counts as stopped or busy

# The caller sends one request. Each of the host's messages begins with one of these.
ALIVE, WANTS_INPUT, WRITE_ID, OUTPUT, NOTE, EXIT = b".", b"<", b"#", b"1", b"2", b"="
LINEAGE = b"@"  # one that was current after the call
WANTS_KEYS = b"$"  # with the seconds to wait for them, and the words of the `credential_process`

_RIGHTS = b"Uid:", b"Gid:", b"Groups:", b"CapEff:", b"NoNewPrivs:", b"Seccomp"
_NAMESPACES = "mnt", "net", "user", "uts", "time"
_installed = os.stat(__file__)  # as this process found it: `pip install` makes a new file


class Request:
    """A command as it was called."""

    def __init__(
        self, words: list[str], environ: dict[str, str], cwd: str, terminals: str, input: bytes | None, note: str = ""
    ) -> None:
        self.words, self.environ, self.cwd = words, environ, cwd
        self.terminals = terminals  # the numbers of the standard streams that are one
        self.input = input  # None until the host has asked for it
        self.note = note  # the name of the caller's, without which no write is sent for it
        self.keys = b""  # what its `credential_process` printed, once the host has asked for that

    def encode(self) -> bytes:
        variables = [f"{name}={value}" for name, value in self.environ.items()]
        sizes = f"{len(self.words)} {len(variables)}"
        head = os.fsencode(
            "\0".join([sizes, self.cwd, self.terminals, self.note, self.keys.hex(), *self.words, *variables])
        )
        return head if self.input is None else head + b"\0" + self.input

    @classmethod
    def decode(cls, data: bytes) -> "Request":
        sizes, _, data = data.partition(b"\0")
        words, variables = map(int, sizes.split())
        fields = data.split(b"\0", count := 4 + words + variables)
        cwd, terminals, note, keys, *texts = map(os.fsdecode, fields[:count])
        environ = dict(text.split("=", 1) for text in texts[words:])
        request = cls(texts[:words], environ, cwd, terminals, fields[count] if fields[count:] else None, note)
        request.keys = bytes.fromhex(keys)
        return request


def address_of(folder: str | os.PathLike[str]) -> str:
    """It names no file, and so goes with its process. Other users and other installations have other addresses."""
    found, code = os.stat(folder), f"{_installed.st_ino:x}.{_installed.st_ctime_ns:x}"
    return f"\0bucketlog {os.geteuid()} {found.st_dev:x}.{found.st_ino:x} {code} {sys.getfilesystemencoding()}"


def peer_of(line: _socket.socket) -> list[int]:
    """The ids of the process at the other end, of its user and of its group."""
    return list(memoryview(line.getsockopt(_socket.SOL_SOCKET, _socket.SO_PEERCRED, 12)).cast("I"))


def is_equal(line: _socket.socket) -> bool:
    """Whether the process at the other end is running, and the system allows it just what it allows this one."""
    peer = peer_of(line)
    return peer[1] == os.geteuid() and _confinement(f"/proc/{peer[0]}") == _confinement("/proc/self")


def _confinement(process: str) -> list[object]:
    status, root = _contents(f"{process}/status"), os.stat(f"{process}/root")
    spaces = [f"/ns/{name}" for name in _NAMESPACES if os.path.lexists(f"/proc/self/ns/{name}")]
    return [
        b"State:\tT" in status,
        [row for row in status.splitlines() if row.startswith(_RIGHTS)],
        [os.readlink(process + space) for space in spaces],
        (root.st_dev, root.st_ino),
        _contents(f"{process}/cgroup"),  # which may have a firewall of its own
        _contents(f"{process}/attr/current"),
    ]


def _contents(path: str) -> bytes:
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read()
    except OSError:  # as where there is no security module
        return b""
