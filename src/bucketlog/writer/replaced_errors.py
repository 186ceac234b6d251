"""Tells an exception that took another's place from one that was only raised and caught while the other was handled.

Python gives both the other as their `__context__`. Whoever catches the first kind never sees the other, as when a
second Ctrl-C strikes a `with` block that is ending. The second kind has a `try` of its own, like a retry.
"""

import dis
from types import CodeType


def replaced_by(error: BaseException) -> BaseException | None:
    """The exception out of whose handling `error` has come."""
    if (earlier := error.__context__) is None or not (handled := earlier.__traceback__):
        return None
    passed = caught = error.__traceback__
    while passed and passed.tb_frame is not handled.tb_frame:
        passed = passed.tb_next
    if passed is None:
        return None
    if passed is not caught:
        return earlier
    code, now = passed.tb_frame.f_code, passed.tb_frame.f_lasti
    its_own = _handlers_around(code, passed.tb_lasti) - _handlers_around(code, handled.tb_lasti)
    return None if its_own & _handlers_around(code, now) else earlier


def _handlers_around(code: CodeType, offset: int) -> set[int]:
    """Each that an exception at that instruction would pass on its way out of the function."""
    entries, handlers = dis.Bytecode(code).exception_entries, set[int]()  # type: ignore[attr-defined]
    while entry := next((it for it in entries if it.start <= offset < it.end and it.target not in handlers), None):
        handlers.add(offset := entry.target)
    return handlers
