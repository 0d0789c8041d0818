"""Sessions, elections, shard sets and fenced writes.

Each session holds a private election, its sentinel. A loss is final, so a sentinel that is still held proves that the session's deadline has not passed.
"""

import asyncio
import random

from cluster import SESSION_NAMESPACES

SHARD_COUNT = 24
POLL_INTERVAL_SECONDS = 0.25


class SessionWorkload:
    def __init__(self, worker, namespace, ttl_millis):
        self.worker, self.run, self.namespace, self.ttl_millis = worker, worker.run, namespace, ttl_millis
        self.client_id = worker.client_ids[namespace]
        self.session_id = None
        self.has_ended = False
        self.is_closing = False

    def write_fenced(self, election, token):
        return self.worker.call("put", target=self.client_id, key=f"d/fenced/{election.replace('/', '-')}", value=self.run.create_unique_text(),
                                fence={"election": election, "token": str(token)}, timeout_ms=random.choice([100, 3000, 3000]))

    def replace_holder(self, election, probe):
        """Asks the previous holder at once whether it still holds the grant, and makes it write with its old token."""
        key = (self.namespace, election)
        previous_worker, previous_probe = self.run.grant_probes.get(key, (None, None))
        self.run.grant_probes[key] = (self.worker, probe)
        if previous_worker in self.run.workers and not previous_worker.is_leaving:
            previous_probe()

    async def open_session(self):
        self.session_id = await self.worker.create_object("open_session", target=self.client_id, ttl_ms=self.ttl_millis, on_event=self._handle_end)
        if self.session_id is not None:
            for _ in range(3):
                self.worker.call("put", target=self.client_id, session=self.session_id, key=f"d/ephemeral/{self.run.create_unique_text()}",
                                 value=self.run.create_unique_text())
        return self.session_id is not None

    def _handle_end(self, _event):
        self.has_ended = True

    async def is_leader(self, leadership_id):
        return (await self.worker.call("is_leader", target=leadership_id))["is_leader"]

    async def hold_sentinel(self):
        while not self.has_ended and not self.is_closing:
            name = "sentinel-" + self.run.create_unique_text()
            if sentinel_id := await self.worker.create_object("campaign", target=self.session_id, election=name, value=name):
                while await self.is_leader(sentinel_id):
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
            await asyncio.sleep(0.2)

    async def run_campaigns(self):
        election = f"{'lock' if self.worker.language == 'etcd' else 'election'}{random.randrange(3)}"
        while not self.has_ended and not self.is_closing and not self.run.is_load_stopped:
            campaign_id, future = self.worker.start_call("campaign", target=self.session_id, election=election, value=self.run.create_unique_text())
            await asyncio.wait([future], timeout=random.choice([0.01, 2, 30, 30]))
            if future.done() and future.result():
                await self.lead_election(campaign_id, election, future.result()["token"])
            elif future.done() and self.worker.language != "etcd":
                await asyncio.sleep(0.2)
                continue
            await self.worker.call("close", target=campaign_id)
            await future
            await asyncio.sleep(random.choice([0, 0, 0.3]))

    async def lead_election(self, leadership_id, election, token):
        self.replace_holder(election, lambda: (self.worker.call("is_leader", target=leadership_id), self.write_fenced(election, token)))
        for _ in range(random.choice([1, 2, 5, 20])):
            await self.write_fenced(election, token)
            if not await self.is_leader(leadership_id):
                return
            await asyncio.sleep(0.05)

    async def run_memberships(self, shard_set):
        while not self.has_ended and not self.is_closing:
            await Membership(self, shard_set).run_until_left()
            await asyncio.sleep(random.uniform(0.2, 1.5))

    async def run_until_ended(self, lifetime_seconds):
        if not await self.open_session():
            return
        self.worker.start_task(self.hold_sentinel())
        self.worker.start_task(self.run_campaigns())
        if self.worker.language != "etcd":
            await asyncio.sleep(0.3)
            self.worker.start_task(self.run_memberships("plain"))
            self.worker.start_task(self.run_memberships("warm"))
        end_time = asyncio.get_running_loop().time() + lifetime_seconds
        while not self.has_ended and (asyncio.get_running_loop().time() < end_time or self.run.faults_ended.is_set() or self.worker.is_leaving):
            await asyncio.sleep(0.2)
        self.is_closing = True
        await self.worker.call("close", target=self.session_id)


class Membership:
    def __init__(self, session, shard_set):
        self.session, self.worker, self.run, self.shard_set = session, session.worker, session.run, shard_set
        self.tokens = {}
        self.id = None
        self.joined = None

    async def run_until_left(self):
        options = {"weight": random.randint(1, 2)}
        if self.shard_set == "warm":
            options |= {"prepare": True, "leave_timeout_ms": 1500, "preparation_timeout_ms": 5000}
            if self.worker.host != "stable":
                options["instance_id"] = self.worker.host
        self.id, self.joined = self.worker.start_call(
            "join_shard_set", target=self.session.session_id, shard_set=self.shard_set, shard_count=SHARD_COUNT, worker=self.worker.name,
            on_event=lambda event: self.worker.start_task(self.handle_event(event)), **options)
        if await self.joined is None:
            return
        self.worker.membership_ids.add(self.id)
        while not self.session.has_ended and not self.session.is_closing and (self.run.faults_ended.is_set() or random.random() > 0.015):
            owned_shards = (await self.worker.call("get_owned_shards", target=self.id))["shards"]
            if owned_shards and not self.run.is_load_stopped and not self.worker.is_leaving:
                owned = random.choice(owned_shards)
                self.session.write_fenced(f"{self.shard_set}/{owned['shard']}", owned["token"])
                if self.shard_set == "plain" and random.random() < 0.3:
                    self.worker.call("report_load", target=self.id, shard=owned["shard"], load=str(1 + owned["shard"] % 3))
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        self.worker.membership_ids.discard(self.id)
        if not self.session.is_closing:
            await self.worker.call("close", target=self.id)

    async def handle_event(self, event):
        if event["type"] == "replaced":
            self.worker.is_leaving = True
            return
        await asyncio.shield(self.joined)
        shard, election = event["shard"], f"{self.shard_set}/{event['shard']}"
        if event["type"] == "acquired":
            token = self.tokens[shard] = event["token"]
            if self.joined.result() is not None:
                self.session.replace_holder(election, lambda: (self.worker.call("get_owned_shards", target=self.id), self.session.write_fenced(election, token)))
        elif event["type"] == "released":
            await asyncio.sleep(random.choice([0, 0, 0.03, 0.3]))
            await self.session.write_fenced(election, self.tokens[shard])
        elif event["type"] == "prepare":
            await asyncio.sleep(random.uniform(0, 0.3))
        fails = event["type"] in ("acquired", "prepare") and not self.run.faults_ended.is_set() and random.random() < 0.01
        self.worker.call("finish_callback", target=self.id, callback=event["callback"], fail=fails)


async def run_sessions(worker, namespace):
    while not worker.is_leaving:
        if worker.host == "stable":
            ttl_millis, lifetime_seconds = 10_000, random.uniform(20, 120)
        else:
            ttl_millis, lifetime_seconds = random.choice([2000, 2000, 4000]), random.uniform(3, 40)
        await SessionWorkload(worker, namespace, ttl_millis).run_until_ended(lifetime_seconds)
        await asyncio.sleep(0.2)


async def observe_grants(worker, namespace):
    client_id = worker.client_ids[namespace]
    for op, arguments in (("observe_leader", {"election": f"election{random.randrange(3)}"}),
                          ("observe_shard_set", {"shard_set": random.choice(["plain", "warm"])})):
        while await worker.create_object(op, target=client_id, **arguments) is None:
            await asyncio.sleep(0.5)
    while not worker.run.is_load_stopped and not worker.is_leaving:
        election = random.choice([f"election{random.randrange(3)}", f"plain/{random.randrange(SHARD_COUNT)}"])
        await worker.call("get_leader", target=client_id, election=election)
        await asyncio.sleep(0.2)


def start_grant_workload(worker):
    for namespace in SESSION_NAMESPACES:
        worker.start_task(run_sessions(worker, namespace))
        if worker.language != "etcd":
            worker.start_task(observe_grants(worker, namespace))
