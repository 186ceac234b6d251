"""A loopback HTTP server that says exactly what a test tells it to."""

import contextlib
import errno
import http.client
import http.server
import random
import ssl
import threading
from contextlib import closing

KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret"}


def reply(status=200, body=b"", **headers):
    headers = {"content_length": len(body), **headers}
    lines = "".join(f"{name.replace('_', '-')}: {value}\r\n" for name, value in headers.items() if value is not None)
    return f"HTTP/1.1 {status} X\r\n{lines}\r\n".encode() + body


def refusal(status, code, message="No.", **headers):
    return reply(status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode(), **headers)


class Request:
    def __init__(self, handler):
        self.method, self.target, self.headers = handler.command, handler.path, handler.headers
        self.socket = handler.connection
        self.port = handler.client_address[1]
        self.stream = handler.rfile
        self.body = None


class ScriptedServer(http.server.ThreadingHTTPServer):
    """`answer` is the bytes of a reply, or a function from a `Request` to them. None sends nothing and hangs up."""

    request_queue_size = 128
    allow_reuse_address = False

    def __init__(self, answer, certificate=None, reads_bodies=True, host="127.0.0.1"):
        super().__init__((host, 0), _Handler)
        self.answer = answer if callable(answer) else lambda _: answer
        self.reads_bodies = reads_bodies
        self.requests = []
        self.endpoint = f"{'https' if certificate else 'http'}://{host}:{self.server_port}"
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=self.serve_forever, args=(0.005,), daemon=True).start()

    def server_bind(self):
        """Not to a port that the system hands out, since other tests' clients may still be calling their old ones."""
        for port in random.SystemRandom().sample(range(20_000, 32_000), 100):
            self.server_address = self.server_address[0], port
            try:
                return super().server_bind()
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
        raise OSError("no port is free")

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def log_message(self, *_):
        pass

    def do_GET(self):
        request = Request(self)
        if self.server.reads_bodies:
            request.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        self.server.requests.append(request)
        answer = self.server.answer(request)
        if answer is None:
            self.close_connection = True
        else:
            self.wfile.write(answer)

    do_PUT = do_POST = do_DELETE = do_CONNECT = do_GET


class Route:
    """One address that leads to either site."""

    def __init__(self, site):
        self.site = site
        self.before_swap = lambda: None

    def __call__(self, request):
        if request.method == "PUT" and request.target.endswith("/head"):
            self.before_swap()
        with closing(http.client.HTTPConnection(self.site.endpoint.removeprefix("http://"))) as connection:
            connection.request(request.method, request.target, request.body, dict(request.headers))
            answer = connection.getresponse()
            headers = {name.lower().replace("-", "_"): value for name, value in answer.getheaders()}
            body = answer.read()
        return reply(answer.status, body, **headers | {"transfer_encoding": None, "content_length": len(body)})
