"""Finds the greenlets and gevent's links that a lost block may have made, since no hook tells of their making.

It searches the heap, but only when a loss is forgotten in a process that has loaded `greenlet`.
"""

import gc
import sys
from collections.abc import Callable
from itertools import chain, compress, starmap, tee
from typing import Any, Final

_MARK: Final = "bucketlog_likely_blocks"  # an attribute of greenlets
_LINK_MARK: Final = "bucketlog_link_blocks"  # likewise, while one runs a link
_LINKS: Final = "bucketlog_links"  # likewise


def has_greenlets() -> bool:
    return hasattr(sys.modules.get("greenlet"), "getcurrent")


def has_gevent() -> bool:
    return hasattr(sys.modules.get("gevent"), "Greenlet")


def callers_marks() -> tuple[Any, ...]:
    """The lost blocks that may have made the current greenlet."""
    return _marks(sys.modules["greenlet"].getcurrent()) if has_greenlets() else ()


def mark_unseen(block: object, had_gevent: bool, lost_starters: Callable[[Any], tuple[Any, ...]]) -> None:
    """`lost_starters` gives the lost blocks that a greenlet's label names."""
    library = sys.modules["greenlet"]
    spawned = sys.modules["gevent"].Greenlet if has_gevent() else ()
    for greenlet in _instances(library.greenlet):
        is_unseen = type(greenlet) is library.greenlet or (isinstance(greenlet, spawned) and not had_gevent)
        if is_unseen and greenlet.parent is not None and greenlet is not library.getcurrent():
            setattr(greenlet, _MARK, (*_marks(greenlet), block))
        if isinstance(greenlet, spawned) and (blocks := (*_marks(greenlet), *lost_starters(greenlet))):
            _mark_links(greenlet, blocks)


def unmark_caller(is_forgotten: Callable[[Any], bool]) -> None:
    """Only what was guessed: a link of the lost block's stays marked."""
    if callers_marks():
        current = sys.modules["greenlet"].getcurrent()
        setattr(current, _MARK, tuple(block for block in getattr(current, _MARK, ()) if not is_forgotten(block)))


def _marks(greenlet: object) -> tuple[Any, ...]:
    return *getattr(greenlet, _MARK, ()), *getattr(greenlet, _LINK_MARK, ())


def _instances(kind: type) -> list[Any]:
    """All in one call of C. Another thread that ran meanwhile would fail to resize a tuple that the list holds."""
    objects, again = tee(chain.from_iterable(starmap(gc.get_objects, [()])))
    return list(compress(objects, map(kind.__subclasscheck__, map(type, again))))


def keep_links_in_sight(greenlet: object) -> None:
    """Only the garbage collector shows their list, and only before the greenlet starts."""
    setattr(greenlet, _LINKS, [it for it in gc.get_referents(greenlet) if type(it) is list])


def _mark_links(greenlet: object, blocks: tuple[Any, ...]) -> None:
    for links in getattr(greenlet, _LINKS, ()):
        for at, link in enumerate(links):
            if isinstance(link, sys.modules["gevent.greenlet"].SpawnedLink):
                link.callback = _Link.around(link.callback, blocks)
            elif callable(link):
                links[at] = _Link.around(link, blocks)


class _Link:
    """Marks the greenlet that it runs in, meanwhile. It equals its callback, so that `unlink` finds it."""

    def __init__(self, callback: Callable[[Any], object], blocks: tuple[Any, ...]) -> None:
        self._callback, self._blocks = callback, blocks

    @staticmethod
    def around(callback: Callable[[Any], object], blocks: tuple[Any, ...]) -> "_Link":
        return _Link(callback._callback if isinstance(callback, _Link) else callback, blocks)

    def __call__(self, source: object) -> object:
        before = getattr(current := sys.modules["greenlet"].getcurrent(), _LINK_MARK, ())
        try:
            setattr(current, _LINK_MARK, (*before, *self._blocks))
            return self._callback(source)
        finally:
            setattr(current, _LINK_MARK, before)

    def __eq__(self, other: object) -> bool:
        return self._callback == other

    def __hash__(self) -> int:
        return hash(self._callback)
