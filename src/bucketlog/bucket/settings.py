"""Where a store is: its URL, and the usual AWS settings that lead to it."""

import os
import re
from collections.abc import Mapping
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

from msgspec import Struct

from bucketlog.errors import InvalidInput

if TYPE_CHECKING:
    from configparser import RawConfigParser

_DEFAULT_REGION = "us-east-1"
MAX_PREFIX_BYTES = 512  # half of S3's limit on a key


class Location(Struct, frozen=True):
    bucket: str
    prefix: str  # empty, or ends with a slash

    @property
    def url(self) -> str:
        return f"s3://{self.bucket}/{self.prefix}".rstrip("/")


class Endpoint(Struct, frozen=True):
    tls: bool
    host: str
    port: int
    path: str = ""  # what precedes the slash and the key in a request

    @property
    def authority(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return host if self.port == (443 if self.tls else 80) else f"{host}:{self.port}"

    @property
    def origin(self) -> str:
        return f"{'https' if self.tls else 'http'}://{self.authority}"


class Settings(Struct, frozen=True):
    region: str | None
    custom_endpoint: Endpoint | None
    ca_bundle: str | None
    proxy_url: str
    no_proxy: str

    @property
    def signing_region(self) -> str:
        return self.region or _DEFAULT_REGION

    def endpoint(self, bucket: str) -> Endpoint:
        if custom := self.custom_endpoint:
            return Endpoint(custom.tls, custom.host, custom.port, f"{custom.path}/{bucket}")
        region = self.signing_region
        host = f"s3.{region}.amazonaws.com{'.cn' if region.startswith('cn-') else ''}"
        if re.fullmatch(r"[a-z0-9-]+", bucket):
            return Endpoint(True, f"{bucket}.{host}", 443)
        return Endpoint(True, host, 443, f"/{bucket}")  # AWS's certificate does not cover a name with dots

    def proxy_for(self, endpoint: Endpoint) -> str | None:
        if not endpoint.tls or not self.proxy_url:
            return None
        exempt = [name.strip().lstrip(".").lower() for name in self.no_proxy.split(",")]
        hosts = (f".{endpoint.host}", f".{endpoint.authority}")
        if any(name == "*" or host.endswith(f".{name}") for name in filter(None, exempt) for host in hosts):
            return None
        url = self.proxy_url if "://" in self.proxy_url else f"http://{self.proxy_url}"
        try:
            parts = urlsplit(url)
            if parts.scheme == "http" and parts.hostname and parts.port != 0:
                return url
        except ValueError:
            pass
        raise InvalidInput("HTTPS_PROXY must look like http://host:port or http://user:password@host:port.")


def parse_location(url: str) -> Location:
    scheme, _, rest = url.partition("://")
    bucket, _, prefix = rest.partition("/")
    prefix = prefix.rstrip("/")
    # No message repeats the URL: people paste secrets into it.
    if scheme.lower() != "s3":
        raise InvalidInput("A store's URL looks like s3://bucket/prefix. To use another server, set AWS_ENDPOINT_URL.")
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,254}", bucket):
        raise InvalidInput(
            "The store's URL needs a bucket name of letters, digits, dots and hyphens, as in s3://bucket/prefix. "
            "Credentials and the server's address go in the AWS settings."
        )
    if not prefix.isprintable() or len(prefix.encode()) > MAX_PREFIX_BYTES:
        raise InvalidInput(f"The store's prefix must be printable text of at most {MAX_PREFIX_BYTES} bytes.")
    if prefix and any(segment in ("", ".", "..") for segment in prefix.split("/")):
        raise InvalidInput("The store's prefix has '//', '.' or '..' in it, which servers disagree about. Remove it.")
    return Location(bucket, f"{prefix}/" if prefix else "")


def load_settings(environ: Mapping[str, str]) -> Settings:
    """Variables beat the profile, as in the AWS tools."""
    profile = _read_profile(environ)
    region = environ.get("AWS_REGION") or environ.get("AWS_DEFAULT_REGION") or profile.get("region") or None
    if region and not is_region(region):
        raise InvalidInput(f"{region!r} is not a region. Set AWS_REGION to a name such as eu-west-1.")
    endpoint = endpoint_variable(environ)
    if endpoint is None and profile.get("endpoint_url"):
        endpoint = _parse_endpoint(profile["endpoint_url"], "The profile's endpoint_url")
    return Settings(
        region=region,
        custom_endpoint=endpoint,
        ca_bundle=environ.get("AWS_CA_BUNDLE") or profile.get("ca_bundle") or None,
        proxy_url=environ.get("https_proxy") or environ.get("HTTPS_PROXY", ""),
        no_proxy=environ.get("no_proxy") or environ.get("NO_PROXY", ""),
    )


def is_region(text: str) -> bool:
    return bool(re.fullmatch(r"[A-Za-z0-9_-]{1,63}", text))


def endpoint_variable(environ: Mapping[str, str]) -> Endpoint | None:
    for name in ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"):
        if url := environ.get(name):
            return _parse_endpoint(url, name)
    return None


def _parse_endpoint(url: str, source: str) -> Endpoint:
    refusal = InvalidInput(f"{source} must look like https://host or http://host:port, with no credentials in it.")
    try:
        parts = urlsplit(url.strip())
        port = parts.port
    except ValueError:
        raise refusal from None
    plain = re.fullmatch(r"[\w.:\[\]-]+(/[\w.~/-]*)?", parts.netloc + parts.path, re.ASCII)
    if parts.scheme not in ("http", "https") or not parts.hostname or not plain or parts.query:
        raise refusal
    tls = parts.scheme == "https"
    return Endpoint(tls, parts.hostname, port or (443 if tls else 80), parts.path.rstrip("/"))


def plain_profile_keys(environ: Mapping[str, str]) -> tuple[str, str, str] | None:
    """The key id, secret and token in the credentials file, unless any setting might make botocore prefer others."""
    if "AWS_WEB_IDENTITY_TOKEN_FILE" in environ or "AWS_DEFAULT_PROFILE" in environ:
        return None
    try:
        file, configured = _read_file(environ, "AWS_SHARED_CREDENTIALS_FILE", "credentials"), _read_profile(environ)
        config = _read_file(environ, "AWS_CONFIG_FILE", "config")
    except InvalidInput:
        return None
    if config and not all(re.fullmatch(r"[\w-]+( [\w@.+-]+)?", section) for section in config.sections()):
        return None  # botocore also understands quoted and oddly spaced names
    name = _profile_name(environ)
    keys = dict(file.items(name)) if file and file.has_section(name) else {}
    if any(re.search("role|sso|identity|credential|login|security", setting) for setting in (*configured, *keys)):
        return None
    key_id, secret = keys.get("aws_access_key_id"), keys.get("aws_secret_access_key")
    return (key_id, secret, keys.get("aws_session_token", "")) if key_id and secret else None


def _profile_name(environ: Mapping[str, str]) -> str:
    return environ.get("AWS_PROFILE") or environ.get("AWS_DEFAULT_PROFILE") or "default"


def _read_file(environ: Mapping[str, str], variable: str, usual_name: str) -> "RawConfigParser | None":
    path = os.path.expanduser(environ.get(variable) or f"{environ.get('HOME') or '~'}/.aws/{usual_name}")
    if not os.path.isfile(path):
        return None
    import configparser

    config = configparser.RawConfigParser(strict=False)
    try:
        config.read(path, encoding="utf-8-sig")
    except (configparser.Error, UnicodeError):
        # The parser's message quotes the line, which may hold a secret.
        raise InvalidInput(f"{path} is not a valid AWS config file. Check it with `aws configure list`.") from None
    return config


def _read_profile(environ: Mapping[str, str]) -> dict[str, str]:
    if (config := _read_file(environ, "AWS_CONFIG_FILE", "config")) is None:
        return {}
    name = _profile_name(environ)
    sections = ["default", "profile default"] if name == "default" else [f"profile {name}"]
    profile = {key: value for section in sections if section in config for key, value in config.items(section)}
    for_s3 = config.get(f"services {profile.get('services')}", "s3", fallback="")
    if found := re.search(r"^endpoint_url\s*=\s*(\S+)", for_s3, re.MULTILINE):
        profile["endpoint_url"] = found[1]
    return profile
