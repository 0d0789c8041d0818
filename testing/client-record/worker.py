"""One client process, and the tasks that drive it."""

import asyncio
import collections
import contextlib
import itertools
import os
import traceback

from adapter import Adapter
from cluster import REPLICA_COUNTS


async def wait_for_event(event, timeout_seconds):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), timeout_seconds)


class Run:
    """The state that the workloads and the faults share."""

    def __init__(self, cluster):
        self.cluster, self.record, self.options = cluster, cluster.record, cluster.options
        self.workers = []
        self.faults_ended = asyncio.Event()
        self.is_load_stopped = False
        self.revisions = collections.defaultdict(int)
        self.first_revisions = {}
        self.grant_probes = {}
        self._numbers = itertools.count(1)

    def create_unique_text(self):
        return f"v{next(self._numbers)}"

    def report_task_failure(self, task):
        if not task.cancelled() and task.exception():
            self.record.add_mark("driver_failure", error="".join(traceback.format_exception(task.exception())))

    async def start_worker(self, language, host, agent, namespaces=REPLICA_COUNTS):
        worker = Worker(self, language, host, agent)
        self.record.add_mark("worker", process=worker.name, language=language, host=host, agent=agent)
        await worker.start(self.cluster.network.get_command_prefix(host), os.environ | {"VIEWSTAMP_AGENT": self.cluster.get_agent_socket(agent)},
                           f"{self.cluster.directory}/workers.log")
        for namespace in namespaces:
            worker.client_ids[namespace] = await worker.create_object(
                "connect", endpoints=self.cluster.list_endpoints(7601 if language == "etcd" else 7401), namespace=namespace,
                timeout_ms=10_000, revocation_list_file="", access_token="", **self.cluster.credentials)
        self.workers.append(worker)
        return worker


class Worker(Adapter):
    def __init__(self, run, language, host, agent):
        super().__init__(f"{language}-{run.create_unique_text()}", language, run.record)
        self.run, self.host, self.agent = run, host, agent
        self.client_ids = {}
        self.membership_ids = set()
        self.is_leaving = False
        self._tasks = set()

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(self.run.report_task_failure)
        if self not in self.run.workers:
            task.cancel()
        return task

    def kill(self):
        if self in self.run.workers:
            self.record.add_mark("worker_killed", process=self.name)
            self.run.workers.remove(self)
        super().kill()
        for task in self._tasks:
            task.cancel()
