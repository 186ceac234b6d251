"""A test that forgets to aim its S3 client reaches nothing."""

import os

import boto3


def test_a_default_client_gets_loopback_and_dummy_credentials():
    session = boto3.Session()
    assert session.client("s3").meta.endpoint_url.startswith("http://127.0.0.1:")
    assert session.get_credentials().access_key == "test"
    assert session.available_profiles == []
    assert os.environ["AWS_EC2_METADATA_DISABLED"] == "true"
