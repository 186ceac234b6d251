"""Connects to the server that a checkout last used while the command is still importing. `handshakes` goes on from it.

It runs before anything else is imported, and so uses only modules that are built into Python.
"""

import _socket
import _thread
import os

_NOTE = "server"
_SERVER_VARIABLES = "AWS_ENDPOINT_URL_S3 AWS_ENDPOINT_URL AWS_PROFILE AWS_REGION AWS_CONFIG_FILE AWS_CA_BUNDLE"

Server = tuple[str, int, str | None]  # its name and port, and the CA bundle
Dialling = tuple[_socket.socket, list[tuple[object, ...]]]  # all of `getaddrinfo`, and a socket connecting to the first


class _HeadStart:
    def __init__(self) -> None:
        self._path = self._note = ""
        self.server: Server | None = None
        self.sockets: list[Dialling] = []
        self.is_dialling = False

    def begin(self, folder: str, connections: int) -> None:
        """The name is looked up afresh, so that no command goes to an address that the server has left."""
        if os.environ.get("HTTPS_PROXY") or os.environ.get("https_proxy"):
            return
        self._path = f"{folder}/{_NOTE}"
        try:
            with open(self._path, "rb", buffering=0) as file:
                self._note = os.fsdecode(file.read(4096))
            name, port, ca_bundle, _ = self._note.split("\0")
            if self._note == _note_of(server := (name, int(port), ca_bundle or None)):
                self.is_dialling = True
                _thread.start_new_thread(self._dial, (name.encode(), int(port), connections))
                self.server = server
        except (OSError, ValueError, RuntimeError):
            pass

    def remember(self, server: Server) -> None:
        """Notes the server for the checkout's next command. A lost or torn note only costs that the head start."""
        if (path := self._path) and self._note != (note := _note_of(server)):
            self._path = ""
            try:
                with open(path, "wb") as file:
                    file.write(os.fsencode(note))
            except OSError:
                pass

    def _dial(self, name: bytes, port: int, connections: int) -> None:
        try:
            address, *others = _socket.getaddrinfo(name, port, 0, _socket.SOCK_STREAM)
            for _ in range(connections):
                sock = _socket.socket(*address[:3])
                sock.setblocking(False)
                sock.connect_ex(address[4])
                self.sockets.append((sock, [address, *others]))
        except (OSError, OverflowError):
            pass
        finally:
            self.is_dialling = False


def _note_of(server: Server) -> str:
    """With the variables that chose that server. One that was overridden may hold a password, before an @."""
    chosen_by = [os.environ.get(variable, "").rpartition("@")[2] for variable in _SERVER_VARIABLES.split()]
    return "\0".join(str(part or "") for part in (*server, chosen_by))


head_start = _HeadStart()
