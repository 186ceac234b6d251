"""`serve`."""

import signal

from bucketlog.cli import logs
from bucketlog.cli.options import Option, seconds, takes
from bucketlog.cli.rpc.server import Server
from bucketlog.cli.session import Session
from bucketlog.errors import InvalidInput


@takes(
    Option("--stdio", "answer on standard input and output, until the input ends", excludes="place"),
    Option("--socket PATH", "answer on a Unix socket, which only its owner may open", excludes="place"),
    Option("--max-staleness SECONDS", "how far behind a read may be; 5", type=seconds, default=5.0),
    example="""echo '{"jsonrpc": "2.0", "id": 1, "method": "get", "params": {"key": "a"}}' | bucketlog serve --stdio""",
    is_service=True,
)
async def serve(session: Session) -> None:
    args = session.args
    if not (args.stdio or args.socket):
        raise InvalidInput("Say where to answer: give --stdio, or --socket PATH.")
    if args.stdio and session.began_ignoring_sigint:  # Ctrl-C is for the program that started it
        signal.signal(signal.SIGINT, signal.SIG_IGN)
    async with session.open(follow=True, max_staleness=args.max_staleness) as db:
        server = Server(db)

        def on_signal(_: int) -> None:
            session.on_signal = None  # a second one interrupts
            server.ending.set()

        session.on_signal = on_signal
        async with server.on_socket(args.socket) if args.socket else server.on_standard_streams():
            if args.socket:
                logs.event("serving", socket=args.socket)
            await server.ending.wait()
