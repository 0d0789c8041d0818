"""Reads, writes and watches. Each put has a unique value, and each prefix is one directory below d/."""

import asyncio
import random

from worker import wait_for_event

TIMEOUTS_MILLIS = [15, 60, 300, 2000, 10_000, 10_000]
MAX_PENDING_CALLS = 400


class KeyWorkload:
    def __init__(self, worker, namespace):
        self.worker, self.run, self.namespace = worker, worker.run, namespace
        self.known_entries = {}

    def start_call(self, op, **arguments):
        arguments.setdefault("timeout_ms", random.choice(TIMEOUTS_MILLIS))
        future = self.worker.call(op, target=self.worker.client_ids[self.namespace], **arguments)
        future.add_done_callback(self._remember_result)
        return future

    def _remember_result(self, future):
        if not future.cancelled() and (result := future.result()):
            self.run.revisions[self.namespace] = max(self.run.revisions[self.namespace], int(result.get("revision", 0)))
            for entry in result.get("entries") or result.get("current") or ():
                if entry["key"].startswith("d/hot"):
                    self.known_entries[entry["key"]] = entry

    def choose_key(self):
        return f"d/hot{int(3 * random.random() ** 2)}/{int(6 * random.random() ** 2)}"

    def create_put(self, key):
        return {"op": "put", "key": key, "value": self.run.create_unique_text()}

    def create_transaction(self):
        key = self.choose_key()
        entry = self.known_entries.get(key, {"mod_revision": 0, "value": "absent"})
        condition = random.choice([{"mod_revision": str(entry["mod_revision"])}, {"value": entry["value"]}])
        first, second = random.sample(range(6), 2)
        success = [self.create_put(f"d/hot0/{first}"), self.create_put(f"d/hot1/{second}"), {"op": "delete", "key": f"d/hot2/{first}"},
                   {"op": "get", "prefix": "d/hot1/"}]
        failure = [{"op": "get", "key": key}] + [self.create_put(f"d/hot2/{second}")] * random.randrange(2)
        return {"conditions": [{"key": key, **condition}], "then": success, "otherwise": failure}

    def start_random_call(self):
        key, draw = self.choose_key(), random.random()
        if draw < 0.45:
            return self.start_call("get", key=key)
        if draw < 0.68:
            return self.start_call(**self.create_put(key))
        if draw < 0.80:
            expected_revision = str(self.known_entries.get(key, {}).get("mod_revision", 0))
            return self.start_call("compare_and_set", key=key, value=self.run.create_unique_text(), expected_revision=expected_revision)
        if draw < 0.86:
            return self.start_call("commit", **self.create_transaction())
        if draw < 0.91 and self.worker.language != "etcd":
            increment = {"op": "increment", "key": "d/counter/0", "delta": str(random.randint(1, 9))}
            return self.start_call("commit", then=[increment, self.create_put(key)])
        if draw < 0.94:
            return self.start_call("commit", then=[{"op": "get", "key": key}, {"op": "get", "key": "d/counter/0"}])
        if draw < 0.96:
            return self.start_call("delete", key=key)
        if draw < 0.998:
            return self.start_call("list", prefix=key[:-1])
        return self.start_call("put", key=f"d/large/{random.randrange(12)}", value=self.run.create_unique_text() + "~" * random.randint(2000, 400_000))

    def is_running(self):
        return not self.run.is_load_stopped and not self.worker.is_leaving

    async def send_steady_load(self):
        while self.is_running():
            if len(self.worker.pending_calls) < MAX_PENDING_CALLS:
                for _ in range(3):
                    self.start_random_call()
            await asyncio.sleep(random.expovariate(self.run.options.rate / 3))

    async def send_bursts(self):
        """Pipelines calls beyond the flow control of the client and the node. Every fourth burst ends with one large revision."""
        max_count = self.run.options.max_burst // (10 if self.worker.language == "etcd" else 1)
        while self.is_running():
            await asyncio.sleep(random.uniform(0, 2 * self.run.options.burst_interval))
            if not self.is_running() or len(self.worker.pending_calls) >= MAX_PENDING_CALLS:
                continue
            count = random.randint(1, max_count)
            if random.random() < 0.75:
                await asyncio.wait([self.start_random_call() for _ in range(count)])
            else:
                await asyncio.wait([self.start_call(**self.create_put(f"d/bulk/{index}")) for index in range(count)])
                await asyncio.wait([self.start_call("list", prefix=prefix, timeout_ms=10_000) for prefix in ("d/bulk/", "d/large/")]
                                   + [self.start_call("delete", prefix="d/bulk/")])

    async def follow_watches(self):
        """The last watch stays open, so that it must be complete at the end."""
        while True:
            failed = asyncio.Event()
            watch_id = await self.worker.create_object(
                "watch", target=self.worker.client_ids[self.namespace], prefix=random.choice(["d/hot2/", "d/hot2/", "d/counter/", "d/ephemeral/", "d/bulk/"]),
                start_revision=str(max(self.run.revisions[self.namespace] - random.randrange(300), self.run.first_revisions[self.namespace])),
                on_event=lambda event, failed=failed: event["type"] == "error" and failed.set())
            if watch_id is None:
                await asyncio.sleep(0.5)
                continue
            await wait_for_event(failed, random.uniform(5, 60))
            if not self.is_running():
                return
            await self.worker.call("close", target=watch_id)
            await asyncio.sleep(0.2)


def start_key_workload(worker):
    for namespace in worker.client_ids:
        workload = KeyWorkload(worker, namespace)
        worker.start_task(workload.send_steady_load())
        worker.start_task(workload.send_bursts())
        worker.start_task(workload.follow_watches())
