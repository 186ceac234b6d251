"""A listing's first page may be empty and still have a successor."""

from urllib.parse import parse_qs

import pytest
from support.scripted_server import refusal, reply

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Listed, Unknown
from bucketlog.bucket.traits import Traits
from bucketlog.environment import Environment

HEAD = (
    "<Contents><Key>p/{}</Key><ETag>e</ETag><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
)


def page(contents="", token=None):
    more = (
        f"true</IsTruncated><NextContinuationToken>{token}</NextContinuationToken>" if token else "false</IsTruncated>"
    )
    return reply(body=f"<ListBucketResult>{contents}<IsTruncated>{more}</ListBucketResult>".encode())


def after_two_empty_pages(last):
    def answer(request):
        query = parse_qs(request.target.partition("?")[2])
        if "list-type" not in query:
            return refusal(404, "NoSuchKey")
        return {"": page(token="a"), "a": page(token="b"), "b": last}[query.get("continuation-token", [""])[0]]

    return answer


@pytest.mark.parametrize(
    ("last", "kind"),
    [
        (page(HEAD.format("head")), Listed),
        (page(HEAD.format("headers"), token="c"), type(None)),
        (page(), type(None)),
        (page(token="a"), Unknown),
    ],
    ids=["listed", "passed", "ended", "in a circle"],
)
async def test_a_look_up_goes_on_to_the_first_key_or_the_end(scripted, last, kind):
    bucket, server = scripted(after_two_empty_pages(last))
    assert type(await BucketClient(bucket, Environment(), 60).look_up("head")) is kind
    assert len(server.requests) == 3


async def test_a_look_up_gives_up_on_tokens_without_end(scripted):
    bucket, server = scripted(lambda _: page(token=len(server.requests)))
    assert isinstance(await BucketClient(bucket, Environment(), 60).look_up("head"), Unknown)


@pytest.mark.parametrize(
    ("last", "kind"), [(page(), Traits), (page(HEAD.format("traits")), Unknown)], ids=["no", "yes"]
)
async def test_traits_are_absent_only_if_the_last_page_lacks_them(scripted, last, kind):
    bucket, _ = scripted(after_two_empty_pages(last))
    assert type(await bucket.traits.refresh(60)) is kind
