"""Check Signature Version 4 in the Authorization header.

This shares no code with any client's signer, so that it can catch their mistakes.
"""

import hashlib
import hmac
import re
from datetime import datetime
from functools import lru_cache
from urllib.parse import quote

from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.s3.sessions import TOKEN_HEADER, Session, keys_of
from bucketlog_lab.store.settings import READ_ONLY_CLIENT, SECRET_KEY

MAX_SKEW_S = 15 * 60
CACHED_KEYS = 1 << 15  # each checkout of a large fleet may have a session
AUTHORIZATION = re.compile(
    r"AWS4-HMAC-SHA256 Credential=([^,]+)/(\d{8}/[^/,]+/(s3|s3express)/aws4_request), ?"
    r"SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})"
)


def authenticate(request: Request, now: float) -> None:
    """Set `request.client` and `request.may_write` by the keys, and raise unless the signature holds."""
    headers = request.headers
    if "authorization" not in headers:
        raise S3Error("AccessDenied")
    match = AUTHORIZATION.fullmatch(headers["authorization"])
    if not match:
        raise S3Error("AuthorizationHeaderMalformed")
    key_id, scope, service, signed_list, signature = match.groups()
    secret = identify(request, key_id, now)
    if service != ("s3express" if request.is_express else "s3"):
        raise S3Error("AuthorizationHeaderMalformed", f"{service} is not this bucket's service.")
    stamp = headers.get("x-amz-date", "")
    if abs(parse_stamp(stamp) - now) > MAX_SKEW_S:
        raise S3Error("RequestTimeTooSkewed")
    if stamp[:8] != scope[:8]:
        raise S3Error("AuthorizationHeaderMalformed", "The credential's date is not that of x-amz-date.")
    if "x-amz-content-sha256" not in headers:
        raise S3Error("InvalidRequest", "Missing required header for this request: x-amz-content-sha256")
    signed = signed_list.split(";")
    for name in headers:
        if name not in signed and name.startswith(("x-amz-", "host")) and name != "x-amz-content-sha256":
            raise S3Error("AccessDenied", f"The header {name} is present but not signed.")

    query = sorted([(quote(name, safe=""), quote(value, safe="")) for name, value in request.query.items()])
    canonical = "\n".join(
        [
            request.method,
            quote(request.path),
            "&".join([f"{name}={value}" for name, value in query]),
            *[f"{name}:{' '.join(headers.get(name, '').split())}" for name in signed],
            "",
            signed_list,
            headers["x-amz-content-sha256"],
        ]
    )
    digest = hashlib.sha256(canonical.encode("latin-1")).hexdigest()
    signed_text = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{digest}".encode()
    if hmac.digest(signing_key(secret, scope), signed_text, "sha256").hex() != signature:
        raise S3Error("SignatureDoesNotMatch")


def identify(request: Request, key_id: str, now: float) -> str:
    """Say who sent the request, and return the secret that must have signed it."""
    request.client, request.may_write = key_id, key_id != READ_ONLY_CLIENT
    if not needs_session(request):
        return SECRET_KEY
    if TOKEN_HEADER not in request.headers or "x-amz-security-token" in request.headers:
        raise S3Error("AccessDenied", f"Sign with the keys of CreateSession, and give {TOKEN_HEADER} alone.")
    session, (sessions_key_id, secret) = opened(request.headers[TOKEN_HEADER])
    if key_id != sessions_key_id:
        raise S3Error("InvalidAccessKeyId")
    request.client, request.may_write = session.client, session.may_write
    if session.bucket != request.bucket:
        raise S3Error("AccessDenied", "The session is for another bucket.")
    if now >= session.expires_at:
        raise S3Error("ExpiredToken")
    return secret


def needs_session(request: Request) -> bool:
    """A copy and `CreateSession` take the client's own keys. Another call about the bucket itself may take either."""
    if not request.is_express or request.kind == "SESSION" or "x-amz-copy-source" in request.headers:
        return False
    return bool(request.key) or request.kind in ("LIST", "DELETE") or TOKEN_HEADER in request.headers


@lru_cache(maxsize=CACHED_KEYS)
def opened(token: str) -> tuple[Session, tuple[str, str]]:
    return Session.of(token), keys_of(token)


@lru_cache(maxsize=256)
def parse_stamp(stamp: str) -> float:
    try:
        return datetime.strptime(stamp, "%Y%m%dT%H%M%S%z").timestamp()
    except ValueError:
        raise S3Error("AccessDenied", "Authentication requires a valid x-amz-date header.") from None


@lru_cache(maxsize=CACHED_KEYS)
def signing_key(secret: str, scope: str) -> bytes:
    key = f"AWS4{secret}".encode()
    for part in scope.split("/"):
        key = hmac.digest(key, part.encode(), "sha256")
    return key
