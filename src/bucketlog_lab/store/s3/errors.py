"""S3's error codes."""

from typing import Final
from xml.sax.saxutils import escape

from bucketlog_lab.store.s3.messages import XML_DECLARATION, XML_TYPE, Reply

ERRORS: Final = {
    "PermanentRedirect": (301, "The bucket must be addressed through the endpoint of its own region."),
    "AuthorizationHeaderMalformed": (400, "The authorization header is malformed."),
    "BadDigest": (400, "The checksum you specified did not match what was received."),
    "EntityTooLarge": (400, "The upload exceeds the maximum allowed size."),
    "EntityTooSmall": (400, "A part other than the last is smaller than 5 MiB."),
    "ExpiredToken": (400, "The provided token has expired."),
    "IncompleteBody": (400, "The body does not have the length it declared."),
    "InvalidArgument": (400, "An argument is not valid."),
    "InvalidBucketName": (400, "The specified bucket is not valid."),
    "InvalidPart": (400, "A part was not found, or its ETag did not match."),
    "InvalidPartOrder": (400, "The parts are not in ascending order."),
    "InvalidRequest": (400, "The request is not valid."),
    "InvalidToken": (400, "The provided token is malformed or otherwise invalid."),
    "InvalidURI": (400, "The URI could not be parsed."),
    "KeyTooLongError": (400, "Your key is too long."),
    "MalformedXML": (400, "The XML was not well-formed or did not match the schema."),
    "RequestTimeout": (400, "Your socket connection was not read from or written to within the timeout period."),
    "XAmzContentSHA256Mismatch": (400, "The x-amz-content-sha256 header does not match the body."),
    "AccessDenied": (403, "Access Denied"),
    "InvalidAccessKeyId": (403, "The access key id is not that of this session."),
    "RequestTimeTooSkewed": (403, "The difference between the request time and the current time is too large."),
    "SignatureDoesNotMatch": (403, "The signature does not match. Check your key and signing method."),
    "NoSuchBucket": (404, "The specified bucket does not exist."),
    "NoSuchKey": (404, "The specified key does not exist."),
    "NoSuchLifecycleConfiguration": (404, "The lifecycle configuration does not exist."),
    "NoSuchUpload": (404, "The specified upload does not exist."),
    "ObjectLockConfigurationNotFoundError": (404, "Object Lock configuration does not exist for this bucket."),
    "NoSuchVersion": (404, "The specified version does not exist."),
    "MethodNotAllowed": (405, "The specified method is not allowed against this resource."),
    "ConditionalRequestConflict": (409, "A conflicting operation is in progress against this resource."),
    "PreconditionFailed": (412, "At least one of the preconditions you specified did not hold."),
    "InvalidRange": (416, "The requested range is not satisfiable."),
    "InternalError": (500, "We encountered an internal error. Please try again."),
    "NotImplemented": (501, "The test store does not implement this request."),
    "SlowDown": (503, "Please reduce your request rate."),
}


class S3Error(Exception):
    def __init__(self, code: str, message: str | None = None) -> None:
        self.code = code
        self.message = message

    def reply(self) -> Reply:
        status, usual_message = ERRORS[self.code]
        message = escape(self.message or usual_message)
        body = f"{XML_DECLARATION}<Error><Code>{self.code}</Code><Message>{message}</Message></Error>"
        return Reply(status, XML_TYPE, body.encode())
