"""Concurrent faults of nodes, links, workers and agents, and administrative changes. All stay within the assumptions of the guarantees."""

import asyncio
import os
import random
import shutil
import signal

from adapter import NATIVE_LANGUAGES
from cluster import NODES, REPLICA_COUNTS, SESSION_NAMESPACES
from grant_workload import SHARD_COUNT, start_grant_workload
from key_workload import start_key_workload
from worker import wait_for_event

AGENTS = ["agent0", "agent1"]
WORKER_HOSTS = {f"host-{language}": language for language in [*NATIVE_LANGUAGES, "etcd"]}


async def start_loaded_worker(run, language, host):
    worker = await run.start_worker(language, host, random.choice(AGENTS))
    start_key_workload(worker)
    start_grant_workload(worker)


def connect_both_ways(first_hosts, second_hosts):
    return [link for first in first_hosts for second in second_hosts for link in ((first, second), (second, first))]


class Faults:
    def __init__(self, run):
        self.run, self.cluster, self.record, self.network = run, run.cluster, run.record, run.cluster.network
        self.is_state_lost = False
        self.busy_hosts = set()
        self.background_tasks = []

    async def wait_for_duration(self, max_seconds):
        await wait_for_event(self.run.faults_ended, 0.05 + max_seconds * random.random() ** 2)

    async def repeat_faults(self, faults, interval):
        """Each round has every fault once, in a random order."""
        while True:
            for fault in random.sample(faults, len(faults)):
                await wait_for_event(self.run.faults_ended, random.uniform(0, 2 * interval))
                if self.run.faults_ended.is_set():
                    return
                await fault()

    async def run_until_ended(self):
        interval = self.run.options.fault_interval
        loops = {
            "nodes": [([self.kill_node, self.kill_node, self.pause_node, self.pause_node, self.terminate_node, self.reboot_node,
                        self.throttle_node, self.wipe_node, self.restore_old_disk, self.restart_all_nodes], interval)],
            "network": [([self.isolate_node, self.isolate_node, self.split_nodes, self.drop_random_links, self.slow_down_host,
                          self.reset_connections, self.reset_connections], interval)],
            "workers": [([self.kill_worker, self.pause_worker, self.cut_off_worker, self.deploy_worker], interval)] * 2,
            "agents": [([self.kill_agent, self.pause_agent, self.cut_off_agent], interval)],
            "admin": [([self.move_namespace, self.resize_namespace, self.transfer_primary, self.change_read_lease, self.move_shard,
                        self.evict_worker, self.limit_rates], interval / 4)],
        }
        await asyncio.gather(*(self.repeat_faults(*loop) for name in self.run.options.faults.split(",") if name for loop in loops[name]))
        await asyncio.gather(*self.background_tasks)

    def add_mark(self, fault, target):
        self.record.add_mark("fault", fault=fault, target=target)

    async def restart_processes(self, fault, names, signal_number=signal.SIGKILL, change_files=None):
        self.add_mark(fault, names)
        await asyncio.gather(*(self.cluster.stop_process(name, signal_number) for name in names))
        if change_files:
            for name in names:
                await asyncio.to_thread(change_files, name)
        await self.wait_for_duration(4)
        for name in names:
            await self.cluster.start_process(name)

    async def pause_process(self, fault, name, send_signal):
        self.add_mark(fault, name)
        send_signal(signal.SIGSTOP)
        await self.wait_for_duration(8)
        send_signal(signal.SIGCONT)

    async def drop_links(self, fault, target, links):
        self.add_mark(fault, target)
        heal = self.network.drop_packets(links)
        await self.wait_for_duration(8)
        heal()

    def get_data_directory(self, node):
        return f"{self.cluster.directory}/data/{node}"

    def copy_disk(self, node):
        if not os.path.exists(self.get_data_directory(node) + ".old") and os.path.exists(self.get_data_directory(node)):
            shutil.copytree(self.get_data_directory(node), self.get_data_directory(node) + ".old")

    def remove_runtime_directory(self, node):
        shutil.rmtree(f"{self.cluster.runtime_directory}/{node}", ignore_errors=True)

    def replace_disk(self, node, uses_old_copy):
        shutil.rmtree(self.get_data_directory(node), ignore_errors=True)
        if uses_old_copy:
            os.rename(self.get_data_directory(node) + ".old", self.get_data_directory(node))

    async def kill_node(self):
        await self.restart_processes("kill_node", [self.cluster.choose_node()], change_files=self.copy_disk)

    async def terminate_node(self):
        await self.restart_processes("terminate_node", [self.cluster.choose_node()], signal.SIGTERM)

    async def reboot_node(self):
        await self.restart_processes("reboot_node", [self.cluster.choose_node()], change_files=self.remove_runtime_directory)

    async def restart_all_nodes(self):
        await self.restart_processes("restart_all_nodes", NODES, change_files=random.choice([None, self.remove_runtime_directory]))

    async def pause_node(self):
        node = self.cluster.choose_node()
        await self.pause_process("pause_node", node, lambda signal_number: self.cluster.send_signal(node, signal_number))

    async def throttle_node(self):
        """The node runs for a small part of each period, as under a CPU quota."""
        node, period_seconds = self.cluster.choose_node(), random.choice([0.05, 0.1, 0.3])
        self.add_mark("throttle_node", node)
        for _ in range(int(random.uniform(2, 8) / period_seconds)):
            self.cluster.send_signal(node, signal.SIGSTOP)
            await asyncio.sleep(0.9 * period_seconds)
            self.cluster.send_signal(node, signal.SIGCONT)
            await asyncio.sleep(0.1 * period_seconds)

    async def wipe_node(self):
        await self.lose_state("wipe_node", self.cluster.choose_node(), uses_old_copy=False)

    async def restore_old_disk(self):
        if nodes := [node for node in NODES if os.path.exists(self.get_data_directory(node) + ".old")]:
            await self.lose_state("restore_old_disk", random.choice(nodes), uses_old_copy=True)

    async def lose_state(self, fault, node, uses_old_copy):
        """At most one node has lost state at a time."""
        if not self.is_state_lost:
            self.is_state_lost = True
            await self.restart_processes(fault, [node], change_files=lambda node: self.replace_disk(node, uses_old_copy))
            self.background_tasks.append(asyncio.create_task(self.wait_for_recovery()))

    async def wait_for_recovery(self):
        while not self.run.faults_ended.is_set() and not await self.cluster.update_status():
            await asyncio.sleep(3)
        self.is_state_lost = False

    async def isolate_node(self):
        """One node is a minority of every group. Some workers reach only that node."""
        side = [self.cluster.choose_node(), *random.sample(list(WORKER_HOSTS), random.randint(1, 3))]
        self.add_mark("isolate_node", side)
        heal = self.network.drop_packets(connect_both_ways(side, [node for node in NODES if node not in side]))
        self.record.add_mark("minority_started", hosts=side)
        await asyncio.sleep(random.uniform(1, 5))
        self.record.add_mark("minority_ended")
        heal()

    async def split_nodes(self):
        side = random.sample(NODES, 2)
        await self.drop_links("split_nodes", side, connect_both_ways(side, [node for node in NODES if node not in side]))

    async def drop_random_links(self):
        links = random.sample([(source, target) for source in NODES for target in NODES if source != target], random.randint(1, 4))
        await self.drop_links("drop_random_links", links, links)

    async def slow_down_host(self):
        host = random.choice([self.cluster.choose_node(), random.choice(list(WORKER_HOSTS))])
        self.add_mark("slow_down_host", host)
        heal = self.network.limit_rate(host, random.choice([200, 1000, 5000]))
        await wait_for_event(self.run.faults_ended, random.uniform(2, 8))
        heal()

    async def reset_connections(self):
        host = random.choice([self.cluster.choose_node(), random.choice(list(WORKER_HOSTS))])
        self.add_mark("reset_connections", host)
        for _ in range(random.randint(1, 10)):
            self.network.reset_connections(host)
            await asyncio.sleep(random.uniform(0, 0.3))

    async def inject_worker_fault(self, inject_fault):
        worker = random.choice([worker for worker in self.run.workers if worker.host in WORKER_HOSTS and worker.host not in self.busy_hosts])
        self.busy_hosts.add(worker.host)
        await inject_fault(worker)
        self.busy_hosts.remove(worker.host)

    async def kill_worker(self):
        async def inject_fault(worker):
            self.add_mark("kill_worker", worker.name)
            worker.kill()
            await self.wait_for_duration(3)
            await start_loaded_worker(self.run, worker.language, worker.host)

        await self.inject_worker_fault(inject_fault)

    async def deploy_worker(self):
        async def inject_fault(worker):
            self.add_mark("deploy_worker", worker.name)
            await start_loaded_worker(self.run, worker.language, worker.host)
            await asyncio.sleep(random.uniform(1, 4))
            worker.is_leaving = True
            await asyncio.wait([worker.call("close", target=client_id) for client_id in worker.client_ids.values()], timeout=5)
            worker.kill()

        await self.inject_worker_fault(inject_fault)

    async def pause_worker(self):
        await self.inject_worker_fault(lambda worker: self.pause_process("pause_worker", worker.name, worker.send_signal))

    async def cut_off_worker(self):
        async def inject_fault(worker):
            links = connect_both_ways([worker.host], random.sample(NODES, random.choice([1, 3, 4, 5, 5])))
            await self.drop_links("cut_off_worker", worker.name, random.choice([links, links[0::2], links[1::2]]))

        await self.inject_worker_fault(inject_fault)

    async def kill_agent(self):
        await self.restart_processes("kill_agent", [random.choice(AGENTS)], random.choice([signal.SIGKILL, signal.SIGTERM]))

    async def pause_agent(self):
        agent = random.choice(AGENTS)
        await self.pause_process("pause_agent", agent, lambda signal_number: self.cluster.send_signal(agent, signal_number))

    async def cut_off_agent(self):
        agent = random.choice(AGENTS)
        await self.drop_links("cut_off_agent", agent, connect_both_ways([agent], NODES))

    async def move_namespace(self):
        await self.cluster.run_command("namespace", "move", random.choice(["three", "leased", "keys"]), "--to", ",".join(random.sample(NODES, 3)), timeout="4s")

    async def resize_namespace(self):
        await self.cluster.run_command("namespace", "resize", "five", "--replicas", random.choice("355"), timeout="4s")

    async def transfer_primary(self):
        await self.cluster.update_status()
        if groups := [group for group in self.cluster.status["namespaces"] if group["name"] in REPLICA_COUNTS and group["members"]]:
            group = random.choice(groups)
            await self.cluster.run_command("namespace", "transfer-primary", group["name"], "--to", random.choice(group["members"])["node"], timeout="3s")

    async def change_read_lease(self):
        await self.cluster.run_command("namespace", "configure", "leased", "--read-lease", random.choice(["0", "40ms", "200ms", "500ms"]), timeout="3s")

    async def limit_rates(self):
        await self.cluster.run_command("namespace", "set-quota", "keys", "--writes-per-second", random.choice(["100", "0"]), timeout="3s")

    async def move_shard(self):
        worker = random.choice([worker for worker in self.run.workers if worker.membership_ids] or self.run.workers)
        await self.cluster.run_command("shards", "move", random.choice(["plain", "warm"]), str(random.randrange(SHARD_COUNT)), "--to", worker.name,
                                       "--namespace", random.choice(SESSION_NAMESPACES), timeout="3s")

    async def evict_worker(self):
        worker = random.choice([worker for worker in self.run.workers if worker.host in WORKER_HOSTS and worker.language != "etcd"])
        namespace = random.choice(SESSION_NAMESPACES)
        self.record.add_mark("eviction", process=worker.name, namespace=namespace)
        await self.cluster.run_command("shards", "evict", "plain", worker.name, "--namespace", namespace, timeout="3s")
