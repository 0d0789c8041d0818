"""Measures pipelined puts and gets: python3 rate.py SYSTEM ENDPOINT VALUE_BYTES SECONDS."""

import asyncio
import collections
import os
import random
import sys
import time

CALLER_COUNT = 256
KEY_COUNT = 1000
WARM_UP_SECONDS = 1
TIMEOUT_SECONDS = 10

system, endpoint, value_bytes, seconds = sys.argv[1:]
keys = [b"key/%d" % index for index in range(KEY_COUNT)]
values = [os.urandom(int(value_bytes)) for _ in keys]


class RateMeter:
    """Counts the calls that end between the warm-up and the end of the measured time."""

    def __init__(self, name):
        self.is_running = True
        self._name = name
        self._start_time = time.monotonic() + WARM_UP_SECONDS
        self._start_cpu_time = None
        self._call_count = 0

    def record_call(self):
        elapsed_seconds = time.monotonic() - self._start_time
        if elapsed_seconds < 0 or not self.is_running:
            return
        self._start_cpu_time = self._start_cpu_time or time.process_time()
        self._call_count += 1
        if elapsed_seconds >= float(seconds):
            self.is_running = False
            cpu_micros = (time.process_time() - self._start_cpu_time) * 1e6
            print(self._name, self._call_count / elapsed_seconds, cpu_micros / self._call_count)


def draw_index():
    """Approximates Zipf's distribution with the exponent 1."""
    return int((KEY_COUNT + 1) ** random.random()) - 1


def check_value(index, value):
    if value != values[index]:
        raise AssertionError(f"key={keys[index]} has a wrong value")


async def measure_viewstamp():
    import viewstamp

    async def run_puts(meter):
        while meter.is_running:
            index = draw_index()
            await namespace.put(keys[index], values[index])
            meter.record_call()

    async def run_gets(meter):
        while meter.is_running:
            index = draw_index()
            check_value(index, (await namespace.get(keys[index])).value)
            meter.record_call()

    async with viewstamp.aio.connect(endpoint) as client:
        namespace = client.get_namespace("default")
        await asyncio.gather(*map(namespace.put, keys, values))
        for name, run_calls in (("put", run_puts), ("get", run_gets)):
            meter = RateMeter(name)
            await asyncio.gather(*(run_calls(meter) for _ in range(CALLER_COUNT)))


def measure_etcd():
    """The client's own methods block, so this pipelines with the futures of its gRPC stub."""
    import etcd3

    def start_put(index):
        request = etcd3.etcdrpc.PutRequest(key=keys[index], value=values[index])
        return stub.Put.future(request, TIMEOUT_SECONDS)

    def start_get(index):
        return stub.Range.future(etcd3.etcdrpc.RangeRequest(key=keys[index]), TIMEOUT_SECONDS)

    stub = etcd3.client(*endpoint.split(":")).kvstub
    for future in [start_put(index) for index in range(KEY_COUNT)]:
        future.result()
    for name, start_call in (("put", start_put), ("get", start_get)):
        meter = RateMeter(name)
        pending_calls = collections.deque()
        while meter.is_running or pending_calls:
            while meter.is_running and len(pending_calls) < CALLER_COUNT:
                index = draw_index()
                pending_calls.append((index, start_call(index)))
            index, future = pending_calls.popleft()
            response = future.result()
            if name == "get":
                check_value(index, response.kvs[0].value)
            meter.record_call()


if system == "etcd":
    measure_etcd()
else:
    asyncio.run(measure_viewstamp())
