"""What goes on the wire carries the signature that botocore computes for it."""

import hashlib

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support.scripted_server import KEYS, reply

from bucketlog.bucket.interface import CREATE

WAIT = {"timeout_s": 30}


@pytest.mark.parametrize("token", ["", "to/ken+=="])
@pytest.mark.parametrize("key", ["head", "a b+c%2F/é🪣", "?&=#~*'\r\n", "/a//b/../c/./"])
async def test_signatures_match_botocores(scripted, key, token):
    bucket, server = scripted(reply(500), AWS_SESSION_TOKEN=token, AWS_REGION="eu-north-1")
    await bucket.get(key, unless_etag='"e"', start=3, length=4, **WAIT)
    await bucket.put(key, b"body", replaces=CREATE, **WAIT)
    await bucket.put(key, b"", replaces='"e"', **WAIT)
    await bucket.list(key, after=key, **WAIT)
    await bucket.list("", token="a/b+c==", **WAIT)
    await bucket.delete([key], **WAIT)
    await bucket.delete([key, "other"], **WAIT)
    assert len(server.requests) == 7
    signer = S3SigV4Auth(Credentials(*KEYS.values(), token), "s3", "eu-north-1")
    for sent in server.requests:
        headers = {name: value for name, value in sent.headers.items() if name != "authorization"}
        assert headers["x-amz-content-sha256"] == hashlib.sha256(sent.body).hexdigest()
        assert headers.get("x-amz-security-token", "") == token
        request = AWSRequest(sent.method, server.endpoint + sent.target, headers, sent.body)
        request.context["timestamp"] = headers["x-amz-date"]
        signature = signer.signature(signer.string_to_sign(request, signer.canonical_request(request)), request)
        assert sent.headers["authorization"] == (
            f"AWS4-HMAC-SHA256 Credential={signer.scope(request)}, "
            f"SignedHeaders={signer.signed_headers(signer.headers_to_sign(request))}, Signature={signature}"
        )
