"""A shared record store, leases and jobs on one S3 bucket. `bucketlog.aio` has the same names, awaitable."""

TYPE_CHECKING = False  # importing `typing` would take as long as a command that is handed off

if TYPE_CHECKING:
    from bucketlog import aio as aio
    from bucketlog.api.blocking import Database as Database
    from bucketlog.api.blocking import Lease as Lease
    from bucketlog.api.blocking import WriteHandle as WriteHandle
    from bucketlog.api.joining import join as join
    from bucketlog.api.names import *  # noqa: F403
    from bucketlog.api.opening import init as init
    from bucketlog.api.opening import open as open
    from bucketlog.api.opening import recover as recover
else:

    def _load() -> dict[str, object]:
        """At the first use of any name. The command starts in this package too, and may need none."""
        if "__all__" not in globals():
            import bucketlog.aio  # noqa: F401
            from bucketlog.api import blocking, joining, names, opening

            own = {
                blocking: ["Database", "Lease", "WriteHandle"],
                joining: ["join"],
                opening: ["init", "open", "recover"],
            }
            own[names] = names.__all__
            found = {name: getattr(module, name) for module in own for name in own[module]}
            globals().update(found, __all__=[*found, *names.LAZY, "aio"])
        return globals()

    def __getattr__(name: str) -> object:
        if name == "join":  # it loads the rest while its first requests are under way
            from bucketlog.api.joining import join

            return join
        from bucketlog.api import names

        return _load()[name] if name in _load() else names.load(name)

    def __dir__() -> list[str]:
        return list(_load())
