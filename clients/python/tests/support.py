import asyncio
import time

import viewstamp

TIMEOUT_SECONDS = 60


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "the condition is still false at the timeout"
        time.sleep(0.01)


async def wait_until_async(condition):
    await asyncio.to_thread(wait_until, condition)


class RecordingListener(viewstamp.ShardListener):
    def __init__(self):
        self.events = []

    def on_acquired(self, shard, token):
        self.events.append((shard, "acquired"))

    def on_released(self, shard, reason):
        self.events.append((shard, reason.value))
