"""Marks the API's calls that write, so that each keeps its lineage, and its place among its caller's writes."""

from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any, TypeVar, cast

from bucketlog.checkout import as_one_call, untracked_if_inherited

Method = TypeVar("Method", bound=Callable[..., Coroutine[Any, Any, Any]])


def ordered(method: Method) -> Method:
    """For a method of a database, a lease, or a part of a database such as its ledger."""

    @wraps(method)
    async def call(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        checkout = getattr(self, "_database", self)._checkout
        with as_one_call(checkout.folder, checkout.begin_lineage()), untracked_if_inherited():
            return await method(self, *args, **kwargs)

    return cast(Method, call)
