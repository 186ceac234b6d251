"""Servers that answer every request rightly, but one for an object's last bytes."""

from support.minio_server import s3_client
from support.scripted_server import Route, refusal, reply


def _part(body, first, end, etag):
    return reply(206, body[first:end], etag=etag, content_range=f"bytes {first}-{end - 1}/{len(body)}")


QUIRKS = {
    "ignores it": lambda body, n, etag: reply(200, body, etag=etag),
    "gives the first bytes": lambda body, n, etag: _part(body, 0, min(n + 1, len(body)), etag),
    "calls the first bytes the last": lambda body, n, etag: _part(
        body[n:] + body[:n], max(0, len(body) - n), len(body), etag
    ),
    "calls a part the whole": lambda body, n, etag: reply(200, body[-min(n, len(body) - 1) :], etag=etag),
    "counts from below zero": lambda body, n, etag: reply(
        206, body[-n:], etag=etag, content_range=f"bytes {len(body) - n}-{len(body) - 1}/{len(body)}"
    ),
    "refuses it": lambda *_: refusal(416, "InvalidRange"),
    "lacks it": lambda *_: refusal(501, "NotImplemented"),
    "fails": lambda *_: refusal(500, "InternalError"),
    "rewrites a signed header": lambda *_: refusal(403, "SignatureDoesNotMatch"),
    "hangs up": lambda *_: None,
}


def with_quirk(site, quirk):
    """An answer for a `ScriptedServer` before that site."""
    route, client = Route(site), s3_client(site.environ())

    def answer(request):
        if not (asked := request.headers.get("range", "")).startswith("bytes=-"):
            return route(request)
        bucket, _, key = request.target[1:].partition("/")
        found = client.get_object(Bucket=bucket, Key=key)
        return QUIRKS[quirk](found["Body"].read(), int(asked.removeprefix("bytes=-")), found["ETag"])

    return answer
