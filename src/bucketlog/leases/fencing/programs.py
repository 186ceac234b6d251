"""Labels the programs that a block starts by the usual means. Any other is under all of its process's leases."""

import os
import posix
import shlex
import subprocess
import sys
from collections.abc import Mapping
from contextlib import suppress
from contextvars import Context
from functools import update_wrapper
from typing import Any, Final

from bucketlog.leases.fencing.ancestry import note_program
from bucketlog.leases.fencing.blocks import Origin, origin
from bucketlog.leases.fencing.labels import Label, label_for_program
from bucketlog.leases.fencing.wrapping import Function, wrap_method

_POPEN_ENV: Final = 10  # its place among the arguments


def wrap_starters() -> None:
    wrap_method(subprocess.Popen, "__init__", _popen)
    for name, wrapper in ("system", _system), ("posix_spawn", _spawn), ("posix_spawnp", _spawn):
        if getattr(os, name, None) is getattr(posix, name, ()):
            setattr(os, name, _OsFunction(name, wrapper))
    for name in "subprocess_exec", "subprocess_shell":
        wrap_method(getattr(sys.modules.get("uvloop"), "Loop", None), name, _start_in_loop)


class _OsFunction:
    """Like the built-in, and unlike a function, it does not become a method in a class."""

    def __init__(self, name: str, wrapper: Function) -> None:
        self._original, self._wrapper = getattr(posix, name), wrapper
        update_wrapper(self, self._original, updated=())
        self.__module__, self.__name__ = "os", name  # where `pickle` looks for it

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._wrapper(self._original, *args, **kwargs)

    def __reduce__(self) -> str:
        return self.__name__


def _popen(original: Function, process: Any, /, *args: Any, **options: Any) -> None:
    is_positional = len(args) > _POPEN_ENV
    env = args[_POPEN_ENV] if is_positional else options.get("env")
    if (label := label_for_program(os.environ if env is None else env)) is None:
        original(process, *args, **options)
        return
    if is_positional:
        original(process, *args[:_POPEN_ENV], _labelled(env, label), *args[_POPEN_ENV + 1 :], **options)
    else:
        original(process, *args, **options | {"env": _labelled(env, label)})
    note_program(process.pid, label.leases)


def _spawn(original: Function, path: Any, argv: Any, env: Any, /, **options: Any) -> Any:
    if (label := label_for_program(os.environ if env is None else env)) is None:
        return original(path, argv, env, **options)
    note_program(pid := original(path, argv, _labelled(env, label), **options), label.leases)
    return pid


def _system(original: Function, command: Any) -> Any:
    if label := label_for_program(os.environ):
        exports = " ".join(f"{name}={shlex.quote(value)}" for name, value in label.variables.items())
        command = f"export {exports}; {os.fsdecode(command)}"
    return original(command)


async def _start_in_loop(original: Function, /, *args: Any, **options: Any) -> Any:
    env = options.get("env")
    if (label := label_for_program(os.environ if env is None else env)) is None:
        return await original(*args, **options)
    transport, protocol = await original(*args, **options | {"env": _labelled(env, label)})
    note_program(transport.get_pid(), label.leases)
    return transport, protocol


def _labelled(env: Mapping[Any, Any] | None, label: Label) -> dict[str, Any]:
    given = _own_variables() if env is None else env
    return {os.fsdecode(name): value for name, value in given.items()} | label.variables


def unlabelled() -> Context:
    """In which to start a program of bucketlog's own, which does no block's work."""
    (context := Context()).run(origin.set, Origin(starts_worker=True))
    return context


def _own_variables() -> Mapping[Any, Any]:
    """With those that `os.putenv` or a C library has set. `os.environ` lacks them, and only a child is shown them."""
    null, command = subprocess.DEVNULL, ["/usr/bin/env", "-0"]
    with suppress(Exception):  # `env` may be missing, and `Popen` a fake
        lister = unlabelled().run(subprocess.Popen, command, stdin=null, stdout=subprocess.PIPE, stderr=null)
        if (listed := lister.communicate()[0]) and lister.returncode == 0:
            return {name: value for name, _, value in (it.partition(b"=") for it in listed.split(b"\0")) if name}
    return os.environ
