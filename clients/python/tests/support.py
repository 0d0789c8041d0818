import asyncio
import subprocess
import sys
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


def run_program(source, *arguments):
    """Returns the words that the program prints. It must succeed, and log no traceback."""
    command = [sys.executable, "-c", source, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stderr
    assert "Traceback" not in result.stderr and "was destroyed" not in result.stderr, result.stderr
    return result.stdout.split()


class RecordingListener(viewstamp.ShardListener):
    def __init__(self):
        self.events = []

    def on_acquired(self, shard, token):
        self.events.append((shard, "acquired"))

    def on_released(self, shard, reason):
        self.events.append((shard, reason.value))
