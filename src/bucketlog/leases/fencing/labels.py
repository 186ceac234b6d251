"""What a process is told, as it starts, about the leases that it works for. A forked child is told in the same way."""

import os
import threading
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, NamedTuple

from msgspec.structs import replace

from bucketlog.errors import LeaseLost
from bucketlog.leases.fencing.ancestor_holders import HOLDERS_VARIABLE, UNFENCED, Holders, encode_holders, holders_above
from bucketlog.leases.fencing.ancestry import inherited_leases, note_program, own_id
from bucketlog.leases.fencing.blocks import (
    Origin,
    Scope,
    blocks_as_parents,
    heard_by_caller,
    held_blocks,
    inherited_in_force,
    opted_out_stores,
    origin,
)
from bucketlog.leases.fencing.parents import FENCES_VARIABLE, ParentLease, decode_parents, encode_parents

_forking = threading.local()
_forked_under: set[ParentLease] = set()


class Label(NamedTuple):
    variables: dict[str, str]
    leases: list[ParentLease]

    def take_on(self) -> None:
        """Applies the label, in the new process."""
        os.environ.update(self.variables)
        note_program(os.getpid(), self.leases)


def label_for_program(environ: Mapping[Any, Any]) -> Label | None:
    """The label of a program that starts with those variables. None if they already say all that there is to say."""
    if origin.get().starts_worker:
        return None
    given = environ.get(FENCES_VARIABLE)
    if given is None and environ is not os.environ:
        given = environ.get(FENCES_VARIABLE.encode())
    with suppress(LeaseLost):  # a variable is damaged, which refuses all of the program's writes
        inherited = inherited_leases() if given is None else decode_parents(os.fsdecode(given))
        binding = [it for it in inherited if it not in _forked_under or replace(it, is_certain=False).binds()]
        leases = [*inherited_in_force(binding), *blocks_as_parents()]
        variables = {}
        if leases != inherited or (given is None and any(it.is_block for it in inherited)):
            variables[FENCES_VARIABLE] = encode_parents(leases)
        holders = holders_for_program()
        if any(holders.values()) or (held_blocks and HOLDERS_VARIABLE not in environ):
            variables[HOLDERS_VARIABLE] = encode_holders(holders)
        if any(environ.get(name) != value for name, value in variables.items()):
            return Label(variables, leases if FENCES_VARIABLE in variables else [])
    return None


def holders_for_program() -> Holders:
    return _narrowed(holders_above() | {own_id(): {}}, for_another_process(heard_by_caller(), own_id()))


def for_another_process(heard: Mapping[Scope, int], teller: str) -> dict[Scope, int]:
    """There, the teller's own losses go by its name."""
    return {(holder or teller, store_id): count for (holder, store_id), count in heard.items()}


def callers_holders() -> Holders:
    """The processes above this one, and which of their leases do not apply to the caller."""
    return _narrowed(holders_above(), origin.get().heard)


def _narrowed(holders: Holders, heard: Mapping[Scope, int]) -> Holders:
    narrowed = holders.copy()
    for (holder, store_id), count in heard.items():
        if isinstance(holder, str) and holder in narrowed and count > narrowed[holder].get(store_id, 0):
            narrowed[holder] = narrowed[holder] | {store_id: count}
    if lifted := dict.fromkeys(opted_out_stores(), UNFENCED):
        return {holder: stores | lifted for holder, stores in narrowed.items()}
    return narrowed


def for_own_writes(inherited: list[ParentLease]) -> list[ParentLease]:
    """A forked child may have gone on to other work, so a block that raises lets it go, though not its programs."""
    return [replace(it, is_certain=False) if it in _forked_under else it for it in inherited]


def _before_fork() -> None:
    _forking.label, _forking.own = None, []
    if label := label_for_program(os.environ):
        _forking.label, _forking.own = label, [it for it in label.leases if it.holder == own_id()]


def _in_forked_child() -> None:
    origin.set(Origin())
    _forked_under.update(_forking.own)
    if _forking.label:
        _forking.label.take_on()


os.register_at_fork(before=_before_fork, after_in_child=_in_forked_child)
