import os
import uuid

import pytest

import viewstamp


@pytest.fixture
def endpoints():
    return os.environ.get("VIEWSTAMP_TEST_ENDPOINTS") or pytest.skip("needs a cluster")


@pytest.fixture
def name():
    """A key prefix, election or shard set that no other test uses."""
    return uuid.uuid4().hex


@pytest.fixture
def client(endpoints):
    with viewstamp.connect(endpoints, timeout=60) as client:
        yield client


@pytest.fixture
def namespace(client):
    return client.get_namespace("default")
