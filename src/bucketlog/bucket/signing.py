"""AWS Signature Version 4, for S3. The tests compare it with botocore's, which takes too long to import."""

import hashlib
import hmac
import time
from functools import lru_cache

from bucketlog.bucket.credentials.keys import Credentials


def signed_head(
    method: str,
    path: str,
    query: str,
    headers: dict[str, str],
    credentials: Credentials,
    region: str,
    service: str,
    unix_time: float,
) -> bytes:
    """The request line and headers, all of them signed so that nothing on the way can drop a condition.

    `path` and `query` are already escaped and sorted. Header names are lower case, and include `host` and
    `x-amz-content-sha256`.
    """
    stamp = _timestamp(int(unix_time))
    headers = {**headers, "x-amz-date": stamp}
    if credentials.token:
        headers[credentials.token_header] = credentials.token
    names = sorted(headers)
    lines = [f"{name}:{headers[name]}" for name in names]
    signed_names = ";".join(names)
    canonical = "\n".join([method, path, query, *lines, "", signed_names, headers["x-amz-content-sha256"]])
    scope = f"{stamp[:8]}/{region}/{service}/aws4_request"
    signer = _scoped_signer(credentials.secret, scope).copy()
    signer.update(f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}".encode())
    return "\r\n".join(
        [
            f"{method} {path}?{query} HTTP/1.1" if query else f"{method} {path} HTTP/1.1",
            *[f"{name}: {headers[name]}" for name in names],
            f"authorization: AWS4-HMAC-SHA256 Credential={credentials.key_id}/{scope}, "
            f"SignedHeaders={signed_names}, Signature={signer.hexdigest()}",
            "user-agent: bucketlog\r\n\r\n",
        ]
    ).encode()


@lru_cache(maxsize=2)
def _timestamp(unix_second: int) -> str:
    return time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(unix_second))


@lru_cache(maxsize=8)
def _scoped_signer(secret: str, scope: str) -> hmac.HMAC:
    key = f"AWS4{secret}".encode()
    for part in scope.split("/"):
        key = hmac.digest(key, part.encode(), "sha256")
    return hmac.new(key, digestmod="sha256")
