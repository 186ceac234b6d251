"""Where a store is: its URL, and the AWS settings that lead to it.

Only the plainest settings are read here, which spares a command the import of botocore. It resolves all others.
"""

import binascii
import os
import re
import shlex
import stat
from collections.abc import Mapping
from contextlib import suppress
from urllib.parse import unquote, urlsplit

from msgspec import Struct

from bucketlog.errors import InvalidInput

_DEFAULT_REGION = "us-east-1"
MAX_PREFIX_BYTES = 512  # half of S3's limit on a key

_DIRECTORY_BUCKET = r".+--([a-z0-9]+(?:-[a-z0-9]+)+)--x-s3"
_PLAIN_REGION = r"(us|eu|ap|sa|ca|me|af|il|mx)-[a-z]+-\d+"  # in AWS's standard partition
_PLAIN_SETTING = r"region|endpoint_url|ca_bundle|output|cli_\w+|aws_(access_key_id|secret_access_key|session_token)"
_CREDENTIAL_SETTING = r"(role|sso|credential|login|web_identity|mfa)_\w+|source_profile|external_id|duration_seconds"
_UNUSUAL_VARIABLES = ("AWS_USE_", "AWS_IGNORE_", "AWS_S3_", "AWS_DEFAULTS_MODE", "AWS_DEFAULT_PROFILE", "AWS_DATA_PATH")
FILES = {"config": "AWS_CONFIG_FILE", "credentials": "AWS_SHARED_CREDENTIALS_FILE"}
_PATH_VARIABLES = (
    *FILES.values(),
    "AWS_CA_BUNDLE",
    "REQUESTS_CA_BUNDLE",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
)
NAMED_PROFILE = "BUCKETLOG_NAMED_PROFILE"  # as by `--profile`, so it beats the keys and the role in variables
_BEATS_A_PROFILE = "AWS_(DEFAULT_PROFILE|ENDPOINT_URL.*|(DEFAULT_)?REGION)"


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
    def address(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    @property
    def authority(self) -> str:
        return self.address.removesuffix(":443" if self.tls else ":80")

    @property
    def origin(self) -> str:
        return f"{'https' if self.tls else 'http'}://{self.authority}"


class Proxy(Struct, frozen=True):
    endpoint: Endpoint
    variable: str  # what messages call it, since its URL may hold a password
    login_header: str


class Settings(Struct, frozen=True):
    """Where requests for the bucket go, and the region that they are signed for."""

    endpoint: Endpoint
    region: str
    ca_bundle: str | None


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


def zone_of(bucket: str) -> str:
    """Empty unless the name is a directory bucket's."""
    found = bucket.endswith("--x-s3") and re.fullmatch(_DIRECTORY_BUCKET, bucket)
    return found[1] if found else ""


def is_directory_bucket(url: str) -> bool:
    return bool(zone_of(parse_location(url).bucket))


def require_general_purpose(url: str) -> None:
    """Refuses a directory bucket as the place of a store or its backup."""
    if is_directory_bucket(url):
        raise InvalidInput(
            "A directory bucket (S3 Express One Zone) cannot hold a store or a backup, since it is lost with its zone "
            "and its listings are unsorted",
            advice="Use a general purpose bucket. This one can be that store's mirror.",
        )


def with_absolute_paths(environ: Mapping[str, str]) -> dict[str, str]:
    """The files are read again later, when the program may be in another folder."""
    kept = dict(environ)
    for name in _PATH_VARIABLES:
        if (path := kept.get(name)) and not path.startswith(("/", "~", "$")):
            with suppress(FileNotFoundError):  # the current folder has been deleted
                kept[name] = os.path.join(os.getcwd(), path)
    return kept


def with_profile(environ: Mapping[str, str], profile: str, keeps_server: bool) -> dict[str, str]:
    """The keys in variables stay, since the profile may name them as its source.

    With `keeps_server`, so does the server unless the profile names one: its silence must not send a store to AWS.
    """
    kept = {name: value for name, value in environ.items() if not re.fullmatch(_BEATS_A_PROFILE, name)}
    kept |= {"AWS_PROFILE": profile, NAMED_PROFILE: profile}
    if keeps_server and custom_endpoint(kept) is None:
        kept |= {name: value for name, value in environ.items() if name.startswith("AWS_ENDPOINT_URL")}
    return kept


def plain_settings(environ: Mapping[str, str], bucket: str, region: str | None) -> Settings | None:
    """None if botocore must decide. Variables beat the profile, and the `region` that a bucket named beats both."""
    profile = _plain_profile(environ)
    if profile is None or not all(re.fullmatch(f"{_PLAIN_SETTING}|{_CREDENTIAL_SETTING}", name) for name in profile):
        return None
    region = region or environ.get("AWS_REGION") or environ.get("AWS_DEFAULT_REGION") or profile.get("region")
    if not is_region(region := region or _DEFAULT_REGION):
        raise InvalidInput(f"{region!r} is not a region. Set AWS_REGION to a name such as eu-west-1.")
    zone = zone_of(bucket)
    if custom := custom_endpoint(environ):
        endpoint = Endpoint(custom.tls, custom.host, custom.port, f"{custom.path}/{bucket}")
        if zone and not re.fullmatch(r"localhost|[\d.]+|.*:.*", custom.host):  # it has no path style under a name
            endpoint = Endpoint(custom.tls, f"{bucket}.{custom.host}", custom.port, custom.path)
    elif not re.fullmatch(_PLAIN_REGION, region) or (environ.get("AWS_PROFILE") and not profile):
        return None  # the last may be a mistyped profile, whose requests must not go to AWS
    elif zone and re.fullmatch(r"[a-z0-9-]+", bucket):
        endpoint = Endpoint(True, f"{bucket}.s3express-{zone}.{region}.amazonaws.com", 443)
    elif "--" in bucket:
        return None
    elif re.fullmatch(r"[a-z0-9-]+", bucket):
        endpoint = Endpoint(True, f"{bucket}.s3.{region}.amazonaws.com", 443)
    else:  # AWS's certificate does not cover a name with dots
        endpoint = Endpoint(True, f"s3.{region}.amazonaws.com", 443, f"/{bucket}")
    ca_bundle = environ.get("AWS_CA_BUNDLE") or profile.get("ca_bundle") or environ.get("REQUESTS_CA_BUNDLE")
    return Settings(endpoint, region, ca_bundle or None)


def plain_profile_keys(environ: Mapping[str, str]) -> tuple[str, str, str] | None:
    """The profile's key id, secret and token, unless any setting might make botocore prefer others."""
    profile = _plain_profile(environ) or {}
    if "AWS_WEB_IDENTITY_TOKEN_FILE" in environ or not all(re.fullmatch(_PLAIN_SETTING, name) for name in profile):
        return None
    keys = read_file(environ, "credentials").get(_profile_name(environ), {})
    key_id, secret = keys.get("aws_access_key_id"), keys.get("aws_secret_access_key")
    return (key_id, secret, keys.get("aws_session_token", "")) if profile and key_id and secret else None


def plain_credential_process(environ: Mapping[str, str]) -> str | None:
    """The profile's command, unless any setting might make botocore prefer another source."""
    others = _plain_profile(environ) or {}
    command = others.pop("credential_process", None)
    is_alone = all(re.fullmatch(_PLAIN_SETTING, name) and not name.startswith("aws_") for name in others)
    return command if is_alone and "AWS_WEB_IDENTITY_TOKEN_FILE" not in environ else None


def proxy_for(environ: Mapping[str, str], endpoint: Endpoint) -> Proxy | None:
    """As in the AWS tools, except that a plain server on this machine is never reached through a proxy."""
    variable = "HTTPS_PROXY" if endpoint.tls else "HTTP_PROXY"
    url, no_proxy = (environ.get(name.lower(), environ.get(name, "")) for name in (variable, "NO_PROXY"))
    exempt = filter(None, [name.strip().lstrip(".").lower() for name in no_proxy.split(",")])
    hosts = f".{endpoint.host}", f".{endpoint.address}"
    if not url or any(name == "*" or host.endswith(f".{name}") for name in exempt for host in hosts):
        return None
    if not endpoint.tls and re.fullmatch(r"localhost|127\.[\d.]+|::1", endpoint.host):
        return None
    scheme, _, rest = url.rpartition("://")
    login, _, address = rest.rpartition("@")
    encoded = binascii.b2a_base64(unquote(login if ":" in login else f"{login}:").encode(), newline=False).decode()
    header = f"proxy-authorization: Basic {encoded}\r\n" if login else ""
    return Proxy(parse_endpoint(f"{scheme or 'http'}://{address}", f"The address in {variable}"), variable, header)


def is_region(text: str) -> bool:
    return bool(re.fullmatch(r"[A-Za-z0-9_-]{1,63}", text))


def custom_endpoint(environ: Mapping[str, str]) -> Endpoint | None:
    """The server that a variable or the profile names in place of AWS, in the AWS tools' order of precedence."""
    profile, ignore = _profile(environ), "ignore_configured_endpoint_urls"
    if environ.get(f"AWS_{ignore.upper()}", profile.get(ignore, "")).lower() == "true":
        return None
    if custom := endpoint_variable(environ):
        return custom
    for_s3 = _section(environ, ["services", profile["services"]]).get("s3", "") if "services" in profile else ""
    urls = re.findall(r"^\s*endpoint_url\s*=\s*(\S+)", for_s3, re.MULTILINE)
    url = urls[-1] if urls else profile.get("endpoint_url")
    if url:
        return parse_endpoint(url, "The profile's endpoint_url")
    _require_readable(aws_path(environ, "config"))
    return None


def _require_readable(path: str) -> None:
    """It may name another server, and its silence must not send a store to AWS."""
    try:
        if stat.S_ISREG(os.stat(path).st_mode):
            open(path, "rb").close()
    except OSError as error:
        # A home that is closed, as another user's often is in a container, shows no sign of any settings.
        if not isinstance(error, FileNotFoundError) and os.path.isdir(os.path.dirname(path) or "."):
            raise InvalidInput(
                f"Could not read {path} ({error.strerror}), which may name the store's server. "
                f"Make it readable, or set AWS_CONFIG_FILE={os.devnull} to do without it."
            ) from None


def server_name(environ: Mapping[str, str]) -> str:
    """Its address, or nothing for AWS. A profile's name would not do: on another machine it may mean another server."""
    return custom.origin + custom.path if (custom := custom_endpoint(environ)) else ""


def endpoint_variable(environ: Mapping[str, str]) -> Endpoint | None:
    for name in ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"):
        if url := environ.get(name):
            return parse_endpoint(url, name)
    return None


def parse_endpoint(url: str, source: str) -> Endpoint:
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


def _profile_name(environ: Mapping[str, str]) -> str:
    older, newer = environ.get("AWS_DEFAULT_PROFILE"), environ.get("AWS_PROFILE")
    if older and newer and older != newer:  # the AWS CLI would take the second, and botocore the first
        raise InvalidInput(f"AWS_DEFAULT_PROFILE is {older!r}, but AWS_PROFILE is {newer!r}. Unset one.")
    return older or newer or "default"


def _section(environ: Mapping[str, str], *titles: list[str]) -> dict[str, str]:
    """The config file's last that has one of the titles, whose words may be quoted."""
    for title, settings in reversed(read_file(environ, "config").items()):
        with suppress(ValueError):
            if shlex.split(title) in titles:
                return settings
    return {}


def _profile(environ: Mapping[str, str]) -> dict[str, str]:
    """Its settings in both files."""
    name = _profile_name(environ)
    configured = _section(environ, ["profile", name], *[["default"]] * (name == "default"))
    return configured | read_file(environ, "credentials").get(name, {})


def _plain_profile(environ: Mapping[str, str]) -> dict[str, str] | None:
    """None if botocore might read a variable or a section's name otherwise."""
    _profile_name(environ)  # botocore must not choose between two
    is_plain = all(re.fullmatch(r"[\w-]+( [\w@.+-]+)?", section) for section in read_file(environ, "config"))
    return _profile(environ) if is_plain and not any(name.startswith(_UNUSUAL_VARIABLES) for name in environ) else None


def aws_path(environ: Mapping[str, str], name: str) -> str:
    path = environ.get(FILES.get(name, "")) or f"{environ.get('HOME') or '~'}/.aws/{name}"
    return os.path.expandvars(os.path.expanduser(path))


def read_file(environ: Mapping[str, str], name: str) -> dict[str, dict[str, str]]:
    if not os.path.isfile(path := aws_path(environ, name)):
        return {}
    import configparser

    config = configparser.RawConfigParser(strict=False)
    try:
        config.read(path, encoding="utf-8-sig")
    except (configparser.Error, UnicodeError):
        # The parser's message quotes the line, which may hold a secret.
        raise InvalidInput(f"{path} is not a valid AWS config file. Check it with `aws configure list`.") from None
    return {section: dict(config.items(section)) for section in config.sections()}
