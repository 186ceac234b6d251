"""A handle on a general-purpose S3 bucket, and the way from any S3 handle to another place."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

from bucketlog.bucket.s3_requests import S3Requests
from bucketlog.bucket.settings import is_directory_bucket, parse_endpoint, require_general_purpose, with_profile
from bucketlog.environment import Environment

if TYPE_CHECKING:
    from bucketlog.bucket.express import ExpressBucket


class S3Bucket(S3Requests):
    def __init__(self, url: str, env: Environment, environ: Mapping[str, str] | None = None) -> None:
        require_general_purpose(url)
        super().__init__(url, env, environ)

    def at(self, url: str, endpoint: str | None = None, profile: str | None = None) -> "S3Bucket | ExpressBucket":
        return _handle_at(self, url, endpoint, profile)

    def twin(self) -> "S3Bucket":
        return self._copy_into(S3Bucket(self.url, self._env, self._environ))


def _handle_at(
    origin: "S3Bucket | ExpressBucket", url: str, endpoint: str | None, profile: str | None
) -> "S3Bucket | ExpressBucket":
    if (url, endpoint, profile) == (origin.url, None, None):
        return origin.twin()
    environ = dict(origin._environ) if profile is None else with_profile(origin._environ, profile, endpoint is None)
    if endpoint is not None:
        parse_endpoint(endpoint, "The endpoint")
        environ |= {"AWS_ENDPOINT_URL_S3": endpoint, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false"}
    has_same_keys = environ == origin._environ
    if is_directory_bucket(url):
        from bucketlog.bucket.express import ExpressBucket  # which most commands never need

        return ExpressBucket(url, origin._env, environ, _handle_at, origin._resolver if has_same_keys else None)
    other = S3Bucket(url, origin._env, environ)
    other.traits.origin = origin.traits
    if has_same_keys and other.location.bucket == origin.location.bucket:
        other._resolver = origin._resolver.twin(other._signing_time)
    return other
