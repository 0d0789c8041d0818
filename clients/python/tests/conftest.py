import asyncio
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


@pytest.fixture
def run_test(endpoints):
    """Runs a coroutine function with the namespace of an asyncio client."""

    async def run_with_namespace(test):
        async with viewstamp.aio.connect(endpoints, timeout=60) as client:
            await test(client.get_namespace("default"))

    return lambda test: asyncio.run(run_with_namespace(test))
