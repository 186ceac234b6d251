"""A test store in child processes of this one."""

import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from typing import Self

from bucketlog_lab.store.control import StoreControl, StoreError
from bucketlog_lab.store.server.ports import endpoint_of, reserved_port
from bucketlog_lab.store.settings import MINIO_VARIABLE, Settings


class LocalStore(StoreControl):
    """Serves from `with` until the block ends or this process dies."""

    def __init__(
        self,
        folder: str | os.PathLike[str],
        profile: str | None = None,
        workers: int = 1,
        host: str = "127.0.0.1",
        port: int = 0,
        seed: int = 0,
        is_like_minio: bool = False,
    ) -> None:
        self.folder = os.fspath(folder)
        self.host = host
        self.port = port
        self._workers = workers
        self._is_like_minio = is_like_minio
        self._settings = Settings(profile, seed)
        self._process: subprocess.Popen[bytes] | None = None
        self._reservation = ExitStack()

    def __enter__(self) -> Self:
        self.port = self._reservation.enter_context(reserved_port(self.host, self.port))
        self.endpoint = endpoint_of(self.host, self.port)
        try:
            self.restart()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill()
        self._reservation.close()

    @property
    def running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def set_profile(self, profile: str | None) -> None:
        super().set_profile(profile)
        self._settings = Settings(profile, self._settings.seed)

    def reset(self) -> None:
        super().reset()
        self._settings = Settings()

    def kill(self) -> None:
        """SIGKILL every process of the store."""
        if self._process is None:
            return
        with self._process as process:
            if process.poll() is None:  # once reaped, its id may be another's
                os.killpg(process.pid, signal.SIGKILL)
            # The pipe ends only when the last worker has gone, and its sockets with it.
            if process.stdout:
                process.stdout.read()
        self._process = None

    def restart(self) -> None:
        """Serve again with the same folder, port and profile, killing first if need be. The rest is forgotten."""
        self.kill()
        command = [sys.executable, "-m", "bucketlog_lab", "store", "serve", "--exit-with-stdin"]
        command += [f"--folder={self.folder}", f"--host={self.host}", f"--port={self.port}"]
        command += [f"--workers={self._workers}", f"--seed={self._settings.seed}"]
        command += [f"--profile={self._settings.profile or 'none'}"]
        environ = os.environ | {MINIO_VARIABLE: "1"} if self._is_like_minio else None
        self._process = subprocess.Popen(
            command, env=environ, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        )
        if not (self._process.stdout and self._process.stdout.readline()):
            self.kill()
            raise StoreError(f"the test store in {self.folder} did not start; it gave the reason on standard error")
