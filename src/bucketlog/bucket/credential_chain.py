"""A program that prints what botocore's credential chain finds, as JSON. `credentials.py` runs it."""

import json

import botocore.session
from botocore import exceptions

_NONE_FOUND = (
    "no AWS credentials found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or run `aws sso login`"
)
_TRANSIENT = (exceptions.ConnectionError, exceptions.HTTPClientError, exceptions.CredentialRetrievalError)


def look_up() -> dict[str, object]:
    try:
        found = botocore.session.Session().get_credentials()
        if found is None:
            return {"problem": _NONE_FOUND}
        keys = found.get_frozen_credentials()
    except Exception as error:
        return {"problem": f"no AWS credentials: {_explain(error)}", "is_transient": _is_transient(error)}
    credentials = {"key_id": keys.access_key, "secret": keys.secret_key, "token": keys.token or ""}
    if expiry := getattr(found, "_expiry_time", None):  # botocore has no public name for it
        credentials["expires"] = expiry.timestamp()
    return {"credentials": credentials}


def _explain(error: Exception) -> str:
    if isinstance(error, exceptions.CredentialRetrievalError):
        # Its text quotes the provider's output, which may hold a secret.
        return f"the {error.kwargs['provider']} provider failed; `aws sts get-caller-identity` shows why"
    if isinstance(error, exceptions.BotoCoreError | exceptions.ClientError):
        return str(error)
    return f"their source gave an unusable answer ({type(error).__name__})"


def _is_transient(error: Exception) -> bool:
    if isinstance(error, exceptions.ClientError):
        return bool(error.response["ResponseMetadata"]["HTTPStatusCode"] >= 500)
    return isinstance(error, _TRANSIENT)


if __name__ == "__main__":
    print(json.dumps(look_up()))
