"""Gives a block's leases to the programs that it starts, in `FENCES_VARIABLE`.

Every way to start one ends in a few built-in functions. Those are replaced in each module that holds them, under
whatever name, so nothing depends on what was imported first, or on what stands in for `subprocess.Popen`.
"""

import importlib
import os
import posix
import shlex
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cache, partial, update_wrapper, wraps
from types import FunctionType, ModuleType
from typing import Any, Final

from bucketlog.errors import LeaseLost
from bucketlog.leases.ancestry import inherited_leases, note_program, noted_command
from bucketlog.leases.blocks import blocks_as_parents, inherited_in_force, likely_blocks, own_blocks
from bucketlog.leases.parents import FENCES_VARIABLE, ParentLease, decode_parents, encode_parents

Function = Callable[..., Any]

_NAME: Final = FENCES_VARIABLE.encode()
_FORK_EXEC_ENV: Final = 5  # its place among the arguments
_LONGEST_COMMAND: Final = 120_000  # Linux takes 128 KiB


def wrap_starters() -> None:
    """For every block, since a mock that has ended puts the built-in back."""
    importlib.import_module("subprocess")
    _wrap_other_libraries()
    replacements = _replacements()
    for names, name in _places():
        if replacement := replacements.get(id(names.get(name))):
            names[name] = replacement


def leases_to_give(given: str | bytes | None = None) -> list[ParentLease] | None:
    """For a program whose environment would have that value. None if no block has a say in it."""
    try:
        inherited = inherited_leases() if given is None else decode_parents(os.fsdecode(given))
    except LeaseLost:
        return None  # the value is damaged, which refuses all of the program's writes
    leases = [*inherited_in_force(inherited), *blocks_as_parents(likely_blocks())]
    is_missing = given is None and any(it.is_block for it in inherited)
    return leases if leases != inherited or is_missing else None


def wrapped(original: Function, wrapper: Function) -> Function:
    return wraps(original)(lambda *args, **kwargs: wrapper(original, *args, **kwargs))


def is_mock(function: object) -> bool:
    return isinstance(function, getattr(sys.modules.get("unittest.mock"), "NonCallableMock", ()))


@cache
def _replacements() -> dict[int, Function]:
    """By the id of the built-in."""
    wrappers: dict[str, Function] = {"system": _system, "posix_spawn": _spawn, "posix_spawnp": _spawn}
    wrappers |= {"execv": _exec, "execve": _exec}
    replacements = {id(it): _InOs(name, it, wrappers[name]) for name, it in vars(posix).items() if name in wrappers}
    if posix.execve in os.supports_fd:
        os.supports_fd.add(replacements[id(posix.execve)])
    fork_exec = importlib.import_module("_posixsubprocess").fork_exec
    return replacements | {id(fork_exec): wrapped(fork_exec, _fork_exec)}


class _InOs:
    """Like the built-in, and unlike a function, it does not become a method in a class."""

    def __init__(self, name: str, original: Function, wrapper: Function) -> None:
        update_wrapper(self, original, updated=())
        self.__module__, self.__name__ = "os", name  # where `pickle` looks for it
        self._call = partial(wrapper, original)

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._call(*args, **kwargs)

    def __reduce__(self) -> str:
        return self.__name__


@cache
def _wrap_other_libraries() -> None:
    if os.system is not posix.system and not is_mock(os.system):  # a tracer's wrapper may hide the built-in
        os.system = _InOs("system", os.system, _system)
    # It starts programs in C, and a block may be the first to load it. No failure to load it may cost a lease.
    with suppress(Exception):
        loop = importlib.import_module("uvloop").Loop
        for name in "subprocess_exec", "subprocess_shell":
            setattr(loop, name, wrapped(getattr(loop, name), _start_in_loop))


@cache
def _places() -> list[tuple[dict[str, Any], str]]:
    """Where a built-in is, or may be once a mock has ended. Later modules get the replacements from `os`."""
    replacements = _replacements()
    usual_names = {"_fork_exec", *(it.__name__ for it in replacements.values())}
    return [
        (names, name)
        for names in _namespaces()
        for name, value in names.copy().items()
        if id(value) in replacements or name in usual_names
    ]


def _namespaces() -> Iterator[dict[str, Any]]:
    for name, module in sys.modules.copy().items():
        # Pools start their helpers through `_posixsubprocess`, and those serve every block.
        if issubclass(type(module), ModuleType) and name not in ("posix", "_posixsubprocess"):
            yield object.__getattribute__(module, "__dict__")  # which does not load a lazy module
    # In a spawned process that module is a copy of the main script's names, and its functions use the original.
    for value in list(getattr(sys.modules.get("__mp_main__"), "__dict__", {}).values()):
        for member in list(vars(value).values()) if issubclass(type(value), type) else [value]:
            if type(member) is FunctionType and member.__globals__.get("__name__") == "__mp_main__":
                yield member.__globals__
                return


def _fork_exec(original: Function, /, *args: Any) -> Any:
    """What `subprocess.Popen` calls."""
    entries = args[_FORK_EXEC_ENV]
    if (fenced := _fenced(None if entries is None else _as_mapping(entries))) is None:
        return original(*args)
    entries = [name + b"=" + value for name, value in fenced[0].items()]
    pid = original(*args[:_FORK_EXEC_ENV], entries, *args[_FORK_EXEC_ENV + 1 :])
    note_program(pid, fenced[1])
    return pid


def _spawn(original: Function, path: Any, argv: Any, env: Any, /, **options: Any) -> Any:
    if (fenced := _fenced(env)) is None:
        return original(path, argv, env, **options)
    pid = original(path, argv, fenced[0], **options)
    note_program(pid, fenced[1])
    return pid


def _exec(original: Function, path: Any, argv: Any, env: Any = None) -> Any:
    """After a fork, as in `os.spawnv` or `pty.spawn`. A holder that replaces itself has no block left to work for."""
    is_holder = any(block.fence and block.pid == os.getpid() for block in [*own_blocks(), *likely_blocks()])
    if is_holder or (fenced := _fenced(env)) is None:
        return original(path, argv, *([] if env is None else [env]))
    note_program(os.getpid(), fenced[1])
    return posix.execve(path, argv, fenced[0])


def _system(original: Function, command: Any) -> Any:
    if (leases := leases_to_give(os.environb.get(_NAME))) is not None:
        export, plain = f"export {FENCES_VARIABLE}={shlex.quote(encode_parents(leases))}; ", os.fsdecode(command)
        if len(os.fsencode(command := export + noted_command(plain, leases))) > _LONGEST_COMMAND:
            command = export + plain
    return original(command)


async def _start_in_loop(original: Function, /, *args: Any, **options: Any) -> Any:
    if (fenced := _fenced(options.get("env"))) is None:
        return await original(*args, **options)
    transport, protocol = await original(*args, **options | {"env": fenced[0]})
    note_program(transport.get_pid(), fenced[1])
    return transport, protocol


def _fenced(env: Mapping[Any, Any] | None) -> tuple[dict[bytes, bytes], list[ParentLease]] | None:
    """The environment to use instead, if any, and its leases."""
    given = os.environb.get(_NAME) if env is None else next((env[it] for it in env if os.fsencode(it) == _NAME), None)
    if (leases := leases_to_give(given)) is None:
        return None
    variables = _own_variables() if env is None else {os.fsencode(name): os.fsencode(env[name]) for name in env}
    return variables | {_NAME: encode_parents(leases).encode()}, leases


def _own_variables() -> dict[bytes, bytes]:
    """With those that `os.putenv` or a C library has set, which `os.environ` lacks."""
    with suppress(ImportError, OSError, ValueError):
        import ctypes

        entries: Any = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.CDLL(None), "environ")
        return _as_mapping(list(iter(iter(entries).__next__, None)))  # in one step, which no other thread interrupts
    return dict(os.environb)


def _as_mapping(entries: Iterable[bytes]) -> dict[bytes, bytes]:
    return {name: value for name, _, value in (entry.partition(b"=") for entry in entries) if name}
