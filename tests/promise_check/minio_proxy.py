"""Puts the test store's commonest faults before a MinIO. A client's access key names it, as it does there."""

import http.client
import random
import re
import socket
import threading
import time
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

ERRORS = {
    "missing": (404, "NoSuchKey"),
    "denied": (403, "AccessDenied"),
    "slow_down": (503, "SlowDown"),
    "internal": (500, "InternalError"),
    "applied_500": (500, "InternalError"),
}
SILENCES = "outage", "hang", "lost_reply", "hang_reply", "late_write"
APPLIED = None, "applied_500", "lost_reply", "hang_reply", "late_write"
CREDENTIAL = re.compile(r"(?<=Credential=)[^/]+")


class Exchange(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle(self):
        self.upstream = http.client.HTTPConnection(self.server.minio.endpoint.removeprefix("http://"))
        with closing(self.upstream), suppress(OSError, http.client.HTTPException):
            super().handle()

    def relay(self):
        body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        if len(body) < length:
            raise ConnectionError
        kind = self.server.strike(self.command, CREDENTIAL.search(self.headers["Authorization"])[0])
        if kind == "late_write":
            self.connection.shutdown(socket.SHUT_RDWR)
            time.sleep(2)
        if kind in APPLIED:
            status, headers, content = self.forward(body)
        if kind in SILENCES:
            time.sleep(5 * kind.startswith("hang"))
            raise ConnectionError
        if kind in ERRORS:
            status, content = ERRORS[kind][0], f"<Error><Code>{ERRORS[kind][1]}</Code></Error>".encode()
            headers = {"server": "MinIO", "date": self.date_time_string(), "content-length": len(content)}
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self.wfile.write(f"HTTP/1.1 {status} X\r\n{lines}\r\n".encode() + content * (self.command != "HEAD"))

    def forward(self, body):
        sent = {name.lower(): value for name, value in self.headers.items()}
        sent["authorization"] = CREDENTIAL.sub(self.server.minio.environ()["AWS_ACCESS_KEY_ID"], sent["authorization"])
        self.upstream.request(self.command, self.path, body, sent)
        reply = self.upstream.getresponse()
        headers, content = {name.lower(): value for name, value in reply.getheaders()}, reply.read()
        if headers.pop("transfer-encoding", None):
            headers["content-length"] = len(content)
        return reply.status, headers, content

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


class FaultyMinio(ThreadingHTTPServer):
    """It has as much of a `LocalStore` as a storm uses. To be killed is to cut everyone off."""

    request_queue_size, daemon_threads = 512, True

    def __init__(self, minio):
        super().__init__(("127.0.0.1", 0), Exchange)
        self.minio, self.is_down = minio, False
        self.set_faults([])
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception):
        self.shutdown()
        super().__exit__()

    def environ(self):
        own = f"http://127.0.0.1:{self.server_port}"
        return {name: own if it == self.minio.endpoint else it for name, it in self.minio.environ().items()}

    def set_faults(self, faults):
        self.faults = [[fault, 0] for fault in faults]

    def fired(self):
        return [count for _, count in self.faults]

    def kill(self):
        self.is_down = True

    def restart(self):
        self.is_down = False

    def strike(self, method, client):
        for entry in self.faults:
            fault = entry[0]
            is_aimed = method in fault.methods() and fault.client in (None, client)
            if is_aimed and fault.kind in (*ERRORS, *SILENCES) and random.random() < fault.probability:
                entry[1] += 1
                return fault.kind
        return "outage" if self.is_down else None
