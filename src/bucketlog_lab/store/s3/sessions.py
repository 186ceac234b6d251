"""A directory bucket's sessions. A token holds its own terms, so every worker honours it, even after a restart."""

import hmac
from base64 import urlsafe_b64decode, urlsafe_b64encode
from typing import Final

import msgspec
from msgspec import Struct

from bucketlog_lab.store.disk.objects import Objects
from bucketlog_lab.store.s3.errors import S3Error
from bucketlog_lab.store.s3.messages import Reply, Request, iso_date, xml_reply
from bucketlog_lab.store.settings import READ_ONLY_CLIENT, SECRET_KEY

TOKEN_HEADER: Final = "x-amz-s3session-token"
TOKEN_BYTES: Final = 192  # assumed. It is sent with every request, so the counts of bytes need a real length


class Session(Struct, frozen=True):
    client: str  # whose keys made it
    bucket: str
    may_write: bool
    expires_at: int

    def token(self) -> str:
        return urlsafe_b64encode(msgspec.json.encode(self).ljust(TOKEN_BYTES)).decode()

    @classmethod
    def of(cls, token: str) -> "Session":
        try:
            return msgspec.json.decode(urlsafe_b64decode(token), type=cls)
        except (ValueError, msgspec.DecodeError):
            raise S3Error("InvalidToken") from None


def keys_of(token: str) -> tuple[str, str]:
    """The access key id and the secret. A token that is altered no longer goes with them."""
    digest = hmac.digest(SECRET_KEY.encode(), token.encode(), "sha256").hex()
    return digest[:20].upper(), digest[20:60]


async def create_session(objects: Objects, request: Request) -> Reply:
    is_writer = request.client != READ_ONLY_CLIENT
    mode = request.headers.get("x-amz-create-session-mode", "ReadWrite" if is_writer else "ReadOnly")
    if mode not in ("ReadWrite", "ReadOnly"):
        raise S3Error("InvalidArgument", "A session is ReadWrite or ReadOnly.")
    if mode == "ReadWrite" and not is_writer:
        raise S3Error("AccessDenied")
    session = Session(request.client, request.bucket, mode == "ReadWrite", int(request.now + request.session_s))
    key_id, secret = keys_of(token := session.token())
    return xml_reply(
        "CreateSessionResult",
        f"<Credentials><SessionToken>{token}</SessionToken><SecretAccessKey>{secret}</SecretAccessKey>"
        f"<AccessKeyId>{key_id}</AccessKeyId><Expiration>{iso_date(session.expires_at)}</Expiration></Credentials>",
    )
