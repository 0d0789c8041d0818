"""The phases of a run: start, faults under load, recovery, and the final state."""

import asyncio
import time

from adapter import NATIVE_LANGUAGES, Record
from cluster import NODES, REPLICA_COUNTS, SESSION_NAMESPACES, Cluster
from faults import AGENTS, WORKER_HOSTS, Faults, start_loaded_worker
from grant_workload import SHARD_COUNT, SessionWorkload
from network import Network
from worker import Run

RECOVERY_TIMEOUT_SECONDS = 120
EXIT_TTL_MILLIS = 60_000


async def wait_until(is_done, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not await is_done():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(1)
    return True


async def follow_history(run, auditor, namespace):
    """Watches all keys from the first revision. The checker rejects the record if this watch has a gap."""
    client_id = auditor.client_ids[namespace]
    result = await auditor.call("put", target=client_id, key="d/audit/first", value=run.create_unique_text(), timeout_ms=60_000)
    run.first_revisions[namespace] = int(result["revision"])
    await auditor.call("watch", target=client_id, prefix="d/", start_revision=str(result["revision"]), timeout_ms=60_000)


async def open_idle_sessions(run, language):
    worker = await run.start_worker(language, "stable", AGENTS[0], SESSION_NAMESPACES)
    for namespace in SESSION_NAMESPACES:
        await SessionWorkload(worker, namespace, EXIT_TTL_MILLIS).open_session()
    return worker


async def poll_owners(run):
    """Returns whether two successive polls show the same owners, and an owner for each shard."""
    polls = []
    for _ in range(2):
        run.record.add_mark("owner_poll_started")
        results = await asyncio.gather(*(worker.call("get_owned_shards", target=membership_id)
                                         for worker in run.workers for membership_id in worker.membership_ids))
        polls.append(sorted((owned["shard"], int(owned["token"])) for result in results for owned in result["shards"]))
        await asyncio.sleep(1.5)
    return polls[0] == polls[1] and len(polls[0]) >= 2 * SHARD_COUNT * len(SESSION_NAMESPACES)


async def record_phases(run):
    auditor = await run.start_worker("go", "stable", AGENTS[0])
    await asyncio.gather(*(follow_history(run, auditor, namespace) for namespace in REPLICA_COUNTS))
    idle_workers = await asyncio.gather(*(open_idle_sessions(run, language) for language in NATIVE_LANGUAGES))
    await asyncio.gather(*(start_loaded_worker(run, language, name) for host, language in WORKER_HOSTS.items() for name in (host, "stable")))
    await asyncio.sleep(5)

    fault_task = asyncio.create_task(Faults(run).run_until_ended())
    await asyncio.sleep(run.options.duration)
    run.faults_ended.set()
    await fault_task
    await run.cluster.restart_exited_processes()
    run.record.add_mark("faults_ended")
    is_healthy = await wait_until(run.cluster.update_status, RECOVERY_TIMEOUT_SECONDS)
    run.record.add_mark("recovery", is_healthy=is_healthy, status=None if is_healthy else run.cluster.status)
    await asyncio.sleep(3)

    run.is_load_stopped = True
    for worker in idle_workers:
        run.record.add_mark("exit_beside_agent", process=worker.name)
        worker.kill()
    # The longest timeout of a call is 10 s.
    await asyncio.sleep(11)
    await wait_until(lambda: poll_owners(run), 60)
    run.record.add_mark("settled")
    for client_id in auditor.client_ids.values():
        await auditor.call("list", target=client_id, prefix="d/", timeout_ms=30_000)
        await auditor.call("put", target=client_id, key="d/audit/last", value=run.create_unique_text(), timeout_ms=30_000)
    await asyncio.sleep(3)
    run.record.add_mark("ended")


async def record_run(options):
    network, record = Network(), Record(f"{options.output_directory}/record.jsonl")
    for host in [*NODES, *AGENTS, *WORKER_HOSTS, "stable"]:
        network.add_host(host)
    cluster = Cluster(network, record, options)
    run = Run(cluster)
    try:
        await cluster.start()
        for agent in AGENTS:
            await cluster.start_process(agent)
        await asyncio.wait_for(record_phases(run), options.duration + 400)
    finally:
        for worker in list(run.workers):
            worker.kill()
        await cluster.stop()
        record.close()
