"""Carries the ids of interrupted writes past `gather`, `TaskGroup` and `wait_for`, which drop their children's errors.

Guessing by time would name other callers' writes, so it follows who awaits whom. Before Python 3.14, only asyncio's
private attributes say that, and this is the one module that reads them.
"""

import asyncio
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from itertools import filterfalse
from traceback import walk_tb
from types import FrameType
from typing import Any, Final
from weakref import WeakKeyDictionary, WeakSet

from bucketlog.protocol.write_state import WriteState

Node = asyncio.Future[Any] | asyncio.TaskGroup

IDS: Final = "bucketlog_write_ids"  # an attribute of exceptions
_NESTED: Final = "bucketlog_nested"  # an attribute of gatherings and groups
_UNDER_WAY: Final = "bucketlog_under_way"  # an attribute of tasks and gatherings
_ENDED_WITH: Final = "bucketlog_ended_with"  # an attribute of tasks
_WAS_AWAITED: Final = "bucketlog_was_awaited"  # likewise
_MOST_LOOSE_IDS: Final = 2000


class UnderWay:
    """Stands for the ids of a call that a shield keeps going. It may draw others until `fix_ids` is called."""

    def __init__(self, fix_ids: Callable[[], list[WriteState]]) -> None:
        self.fix_ids = fix_ids

    def __reduce__(self) -> tuple[Any, ...]:
        return UnderWay, ([WriteState.sent_as(write.id) for write in self.fix_ids()].copy,)


Id = str | UnderWay


class _Ids:
    """A group may last as long as its process, so older ids are compressed, to a few bytes each."""

    def __init__(self) -> None:
        self._packed: list[bytes] = []
        self._loose: list[str] = []
        self._under_way: dict[UnderWay, None] = {}

    def extend(self, ids: Iterable[Id]) -> None:
        for id in ids:
            if isinstance(id, str):
                self._loose.append(id)
            else:
                self._under_way[id] = None
        if len(self._loose) > _MOST_LOOSE_IDS:
            self._packed.append(zlib.compress(" ".join(self._loose).encode()))
            self._loose = []

    def __iter__(self) -> Iterator[Id]:
        for packed in self._packed:
            yield from zlib.decompress(packed).decode().split()
        yield from self._loose
        yield from self._under_way

    def __bool__(self) -> bool:
        return bool(self._loose or self._packed or self._under_way)


_ids_under: WeakKeyDictionary[Node, _Ids] = WeakKeyDictionary()
_gatherings: dict[asyncio.Future[Any], None] = {}  # those with ids, until their exceptions have them
_dropped_results: WeakSet[Node] = WeakSet()


class _Nested:
    """The gatherings and groups with ids that tasks under one are awaiting."""

    def __init__(self) -> None:
        self._nodes: list[Node] = []
        self._kept = 0
        self._lost: list[Id] = []  # the ids of those that have failed

    def add(self, node: Node) -> None:
        if len(self._nodes) > 2 * self._kept:
            self._forget_ended()
        self._nodes.append(node)

    def ids(self) -> list[Id]:
        self._forget_ended()
        return self._lost + [id for node in self._nodes for id in _ids_under[node]]

    def _forget_ended(self) -> None:
        self._lost += [id for node in self._nodes if _has_ended(node) and _has_failed(node) for id in _ids_under[node]]
        self._nodes = list(filterfalse(_has_ended, self._nodes))
        self._kept = len(self._nodes)


class _Dropped(str):
    """The message of a cancellation that took the place of these writes' result."""

    ids: list[Id]


def _with_ids(message: object, ids: Iterable[Id]) -> object:
    if not (ids and isinstance(text := message or "", str)):
        return message
    named = _Dropped(text)
    named.ids = list(ids)
    return named


def keep_on_task(ids: Sequence[str]) -> None:
    """The current task ends with the news of these. Nothing would lead to it from a gathering that is made later."""
    if ids and (task := asyncio.current_task()):
        setattr(task, _ENDED_WITH, kept := getattr(task, _ENDED_WITH, None) or _Ids())
        kept.extend(ids)
        _look_at_new_gatherings()


def note_if_awaited() -> None:
    """If the current task's result goes straight to the code of another, a later gathering drops no news of it."""
    futures = [task, *_shields_of(task)] if (task := asyncio.current_task()) else []
    awaiters = (awaiter for future in futures for awaiter in _awaiters(future))
    if any(isinstance(it, asyncio.Task) and not (_is_stopping(it) or _is_wait_for(it)) for it in awaiters):
        setattr(task, _WAS_AWAITED, True)


@cache
def _look_at_new_gatherings() -> None:
    def note_ended(gathering: Any, *args: Any, **kwargs: Any) -> None:
        original(gathering, *args, **kwargs)
        ended = [child for child in getattr(gathering, "_children", ()) if child.done()]
        if ids := [id for child in ended if not hasattr(child, _WAS_AWAITED) for id in _ended_with(child)]:
            _note(gathering, ids)
            gathering.get_loop().call_soon(_tell_those_above, gathering)  # nothing awaits it yet

    if kind := getattr(asyncio.tasks, "_GatheringFuture", None):
        original, kind.__init__ = kind.__init__, note_ended


def _ended_with(child: asyncio.Future[Any]) -> list[Id]:
    return _unheard_under(child) if _is_gathering(child) else list(getattr(child, _ENDED_WITH, ()))


@contextmanager
def naming_to_shields(call: UnderWay) -> Iterator[None]:
    """Whoever is cancelled as they await the current task through `asyncio.shield` is told of the call."""
    futures = _futures_over(asyncio.current_task())
    for future in futures:
        if calls := getattr(future, _UNDER_WAY, None):
            calls[call] = None
        else:
            _watch_shields(future, {call: None})
    try:
        yield
    finally:
        for future in futures:
            del (calls := getattr(future, _UNDER_WAY))[call]
            if not calls:
                del future.add_done_callback  # which refers to the future


def _watch_shields(future: Any, calls: dict[UnderWay, None]) -> None:
    """Both those that it has and those that it gets."""

    def unheard() -> list[Id]:
        return [*_ended_with(future), *calls]

    def add_done_callback(fn: Any, **options: Any) -> None:
        if (shield := _outer_of("shield.", fn)) is not None:
            _name_when_cancelled(shield, unheard)
        type(future).add_done_callback(future, fn, **options)

    setattr(future, _UNDER_WAY, calls)
    future.add_done_callback = add_done_callback
    for shield in _shields_of(future):
        _name_when_cancelled(shield, unheard)


def _name_when_cancelled(shield: Any, unheard: Callable[[], list[Id]]) -> None:
    """Afterwards nothing says who awaited it."""

    def cancel(msg: object = None) -> Any:
        tell_of_failure(unheard(), shield)
        return type(shield).cancel(shield, _with_ids(msg, unheard()))

    if shield.cancelled():  # before the call's first step
        shield._cancel_message = _with_ids(shield._cancel_message, unheard())
    else:
        if hasattr(shield.cancel, "__self__"):  # it is still the shield's own method
            shield.add_done_callback(lambda _: delattr(shield, "cancel"))  # which refers to the shield
        shield.cancel = cancel


def tell_of_failure(ids: Sequence[Id], task: asyncio.Future[Any] | None) -> None:
    """The task's writes were cut short. Tell those above it that are being cancelled with it.

    So is every gathering told, since it passes on only its first child's error.
    """
    nodes: list[Node] = [task] if task else []
    for gathering in _gatherings_above(task) if ids else ():
        _note(gathering, ids)
    for node in nodes:
        for awaiter in filter(_is_stopping, _awaiters(node)):
            _note(node if isinstance(awaiter, asyncio.Task) else awaiter, ids)
            nodes += [awaiter] * (awaiter not in nodes)


def tell_gatherers(ids: Sequence[str]) -> None:
    """The current task's result is that these are saved. Whoever is cancelled as they await it drops it."""
    nodes: list[asyncio.Future[Any]] = [task] if (task := asyncio.current_task()) else []
    for node in nodes:
        for awaiter in list(_awaiters(node)):
            if not isinstance(awaiter, asyncio.Task):
                _note(awaiter, ids)
            if isinstance(awaiter, asyncio.Future) and (_is_gathering(awaiter) or _is_wait_for(awaiter)):
                nodes += [awaiter] * (awaiter not in nodes)
        nodes += _shields_of(node)
        if not _is_gathering(node):
            _name_if_result_is_dropped(node, ids)


def is_left_by(error: BaseException, task: asyncio.Task[Any] | None) -> bool:
    """Whether a `gather` above the task has ended with that error. Its other children run on."""
    return any(_is_gathering(it) and getattr(it, "_exception", None) is error for it in _futures_over(task))


def first_frame(task: asyncio.Future[Any]) -> FrameType | None:
    """The frame of the task's coroutine, or of the one to which it only gives a timeout."""
    frame = _frame_of(task)
    while frame and _is_frame_of_wait_for(frame):
        frame = getattr(frame.f_locals.get("fut"), "cr_frame", None)
    return frame


def ids_dropped_by(error: BaseException) -> list[Id]:
    """Those of the children of each construct that the error has passed through."""
    for gathering in _gatherings.copy():  # whoever awaited one wakes before its other callbacks run
        if gathering.done():
            _hand_on(gathering)
    nodes = [node for node in passed_through(error) if isinstance(node, asyncio.Future | asyncio.TaskGroup)]
    ids = [id for message in error.args if isinstance(message, _Dropped) for id in message.ids]
    return ids + [id for node in nodes for id in _unheard_under(node)]


def passed_through(error: BaseException) -> list[object]:
    """The groups and loops that it came out of, and the tasks that a `wait_for` on its way was waiting for."""
    return [
        frame.f_locals.get("fut" if frame.f_code.co_name == "wait_for" else "self")
        for frame, _ in walk_tb(error.__traceback__)
        if frame.f_globals.get("__package__") == "asyncio" or frame.f_globals.get("__name__") == "nest_asyncio"
    ]


def _unheard_under(node: Node) -> list[Id]:
    return [*_ids_under.get(node, ()), *getattr(node, _NESTED, _Nested()).ids()]


def _has_ended(node: Node) -> bool:
    if isinstance(node, asyncio.TaskGroup):
        return getattr(node, "_exiting", False) and not getattr(node, "_tasks", ())
    return node.done()


def _has_failed(node: Node) -> bool:
    return _is_stopping(node) or getattr(node, "_exception", None) is not None or node in _dropped_results


def _gatherings_above(task: asyncio.Future[Any] | None) -> list[Node]:
    return list(filter(_is_gathering, _all_above(task))) if task else []


def _futures_over(task: asyncio.Task[Any] | None) -> list[asyncio.Future[Any]]:
    """The task, and all that wait for it, even through shields."""
    nodes = _reached_from(task, lambda node: [*_awaiters(node), *_shields_of(node)]) if task else []
    return [node for node in nodes if isinstance(node, asyncio.Future)]


def _all_above(first: Node) -> list[Node]:
    return _reached_from(first, _awaiters)[1:]


def _reached_from(first: Node, just_above: Callable[[Node], Iterable[Node]]) -> list[Node]:
    nodes, seen = [first], {first}
    for node in nodes:
        for above in just_above(node):
            if above not in seen:
                seen.add(above)
                nodes.append(above)
    return nodes


def _note(node: Node, ids: Sequence[Id]) -> None:
    is_new = node not in _ids_under
    _ids_under.setdefault(node, _Ids()).extend(ids)
    if isinstance(node, asyncio.Future) and _is_gathering(node) and node not in _gatherings:
        _gatherings[node] = None
        node.add_done_callback(_hand_on)
    if is_new and not isinstance(node, asyncio.Task):
        _tell_those_above(node)


def _tell_those_above(node: Node) -> None:
    for outer in _all_above(node):
        if not isinstance(outer, asyncio.Task):
            setattr(outer, _NESTED, nested := getattr(outer, _NESTED, None) or _Nested())
            nested.add(node)
            _note(outer, ())
    if isinstance(node, asyncio.Future) and _is_gathering(node):
        _name_if_result_is_dropped(node, _ids_under[node])


def _name_if_result_is_dropped(future: asyncio.Future[Any], ids: Iterable[Id]) -> None:
    """A task that is cancelled between the future's end and its own waking gets a new exception in place of the result.

    Only its message can be chosen, and only at the last moment, so this goes just ahead of each waking.
    """

    def look_at(awaiter: Any, _: object) -> None:
        if awaiter._must_cancel:
            _dropped_results.add(future)
            awaiter._cancel_message = _with_ids(awaiter._cancel_message, ids)

    callbacks = list(getattr(future, "_callbacks", None) or ())
    for callback, _ in callbacks:
        future.remove_done_callback(callback)
    for callback, context in callbacks:
        if isinstance(awaiter := getattr(callback, "__self__", None), asyncio.Task):
            future.add_done_callback(partial(look_at, awaiter))
        future.add_done_callback(callback, context=context)


def _hand_on(gathering: asyncio.Future[Any]) -> None:
    _gatherings.pop(gathering, None)
    if (error := getattr(gathering, "_exception", None)) is not None:
        vars(error)[IDS] = list(dict.fromkeys([*getattr(error, IDS, ()), *_unheard_under(gathering)]))


def _frame_of(task: asyncio.Future[Any]) -> FrameType | None:
    return getattr(task.get_coro(), "cr_frame", None) if isinstance(task, asyncio.Task) else None


def _is_wait_for(task: asyncio.Future[Any]) -> bool:
    return (frame := _frame_of(task)) is not None and _is_frame_of_wait_for(frame)


def _is_frame_of_wait_for(frame: FrameType) -> bool:
    return frame.f_code.co_name == "wait_for" and frame.f_globals.get("__package__") == "asyncio"


def _is_gathering(node: Node) -> bool:
    return hasattr(node, "_cancel_requested")


def _is_stopping(node: Node) -> bool:
    if isinstance(node, asyncio.Task):
        return bool(node.cancelling())
    return bool(getattr(node, "_cancel_requested", False) or getattr(node, "_aborting", False))


def _awaiters(node: Node) -> Iterator[Node]:
    """The tasks, gatherings and groups that wait for it, through any plain futures."""
    if isinstance(node, asyncio.TaskGroup):
        yield from filter(None, [getattr(node, "_parent_task", None)])
        return
    for callback, _ in getattr(node, "_callbacks", None) or ():
        for woken in _woken_by(callback):
            if isinstance(woken, asyncio.Task | asyncio.TaskGroup) or _is_gathering(woken):
                yield woken
            elif woken is not node:
                yield from _awaiters(woken)


def _woken_by(callback: Any) -> list[Node]:
    """A task or a group by its own method, a gathering by a closure, and `wait_for` by a partial."""
    held = [getattr(callback, "__self__", None), *getattr(callback, "args", ()), _outer_of("gather.", callback)]
    return [it for it in held if isinstance(it, asyncio.Future | asyncio.TaskGroup)]


def _shields_of(future: Node) -> list[asyncio.Future[Any]]:
    """They are no `_awaiters`, since a cancellation beyond one does not reach the write."""
    outers = (_outer_of("shield.", callback) for callback, _ in getattr(future, "_callbacks", None) or ())
    return [outer for outer in outers if outer is not None]


def _outer_of(function: str, callback: Any) -> Any:
    if getattr(callback, "__qualname__", "").startswith(function):
        with suppress(ValueError):
            at = callback.__code__.co_freevars.index("outer")
            return callback.__closure__[at].cell_contents
    return None
