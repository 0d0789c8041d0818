"""Executes the commands of docs/development/conformance.md with the asyncio client."""

import asyncio
import itertools
import json
import logging
import os
import re
import sys
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, TypeVar

import viewstamp
from viewstamp import aio

T = TypeVar("T")
Json = dict[str, Any]


def write_line(command_id: int, field: str, value: Json) -> None:
    print(json.dumps({"id": command_id, field: value}), flush=True)


def block_until_created(path: str) -> None:
    while not os.path.exists(path):
        time.sleep(0.001)


def encode_error(error: BaseException) -> Json:
    name = re.sub("(?<!^)(?=[A-Z])", "_", type(error).__name__.removesuffix("Error")).lower()
    if type(error) is viewstamp.NotAppliedError:
        name = error.code.lower()
    return {"type": name, "message": str(error)}


def encode_entry(entry: viewstamp.Entry) -> Json:
    return entry._asdict() | {"key": entry.key_string, "value": entry.value_string}


def encode_entries(*entries: viewstamp.Entry | None) -> list[Json]:
    return [encode_entry(entry) for entry in entries if entry is not None]


def encode_change(event: viewstamp.WatchEvent) -> Json:
    return {"type": "change", "deleted": event.deleted, "entry": encode_entry(event.entry)}


def encode_leader(leader: viewstamp.Leader | None) -> Json:
    leader = leader or viewstamp.Leader(0, 0, b"")
    return {"type": "leader", "token": leader.token, "value": leader.value_string}


def encode_owners(table: viewstamp.ShardOwners) -> Json:
    owners = [
        {"shard": shard, "token": owner.token, "worker": owner.worker_name}
        for shard in range(table.shard_count)
        if (owner := table.get_owner(shard))
    ]
    counts = {"revision": table.revision, "shard_count": table.shard_count}
    return {"type": "owners", "owners": owners, **counts}


def decode_range(arguments: Json) -> viewstamp.KeyRange:
    if "prefix" in arguments:
        return viewstamp.KeyRange.prefix(arguments["prefix"])
    return viewstamp.KeyRange(arguments["key"].encode(), b"")


def decode_condition(condition: Json) -> viewstamp.Condition:
    if "value" in condition:
        return viewstamp.Condition.value_equals(condition["key"], condition["value"])
    return viewstamp.Condition.mod_revision_equals(condition["key"], int(condition["mod_revision"]))


def decode_operation(operation: Json) -> viewstamp.Operation:
    if operation["op"] == "put":
        return viewstamp.Operation.put(operation["key"], operation["value"])
    if operation["op"] == "increment":
        return viewstamp.Operation.increment(operation["key"], int(operation["delta"]))
    if operation["op"] == "delete":
        return viewstamp.Operation.delete(decode_range(operation))
    return viewstamp.Operation.get(decode_range(operation))


class RemoteListener(viewstamp.ShardListener):
    """Reports each callback as an event, and returns from it when the suite says so."""

    def __init__(self, command_id: int) -> None:
        self.running_callbacks: dict[int, asyncio.Future[bool]] = {}
        self._command_id = command_id
        self._callback_ids = itertools.count(1)

    async def on_acquired(self, shard: int, token: int) -> None:
        await self._run_callback({"type": "acquired", "shard": shard, "token": token})

    async def on_released(self, shard: int, reason: viewstamp.LossReason) -> None:
        await self._run_callback({"type": "released", "shard": shard, "reason": reason.value})

    def on_replaced(self) -> None:
        write_line(self._command_id, "event", {"type": "replaced"})

    async def _run_callback(self, event: Json) -> None:
        callback_id = next(self._callback_ids)
        fails = self.running_callbacks[callback_id] = asyncio.get_running_loop().create_future()
        write_line(self._command_id, "event", event | {"callback": callback_id})
        if await fails:
            raise RuntimeError(f"the suite fails the callback for {event}")


class PreparingListener(RemoteListener):
    async def on_prepare(self, shard: int) -> None:
        await self._run_callback({"type": "prepare", "shard": shard})

    async def on_discard(self, shard: int) -> None:
        await self._run_callback({"type": "discard", "shard": shard})


class Adapter:
    """Has one method `run_OP` for each command. The dictionaries are keyed by command id."""

    def __init__(self) -> None:
        self.objects: dict[int, Any] = {}
        self.namespaces: dict[int, aio.Namespace] = {}
        self.listeners: dict[int, RemoteListener] = {}
        self.campaigns: dict[int, asyncio.Task[aio.Leadership]] = {}
        self.tasks: set[asyncio.Task[None]] = set()
        self.main_task = asyncio.current_task()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def execute_command(self, command: Json) -> None:
        try:
            result = await getattr(self, "run_" + command["op"])(command)
        except (Exception, asyncio.CancelledError) as error:
            write_line(command["id"], "error", encode_error(error))
        else:
            write_line(command["id"], "result", result or {})

    def get_namespace(self, command: Json) -> aio.Namespace:
        namespace = self.namespaces[command["target"]]
        if "timeout_ms" in command:
            namespace = namespace.with_timeout(command["timeout_ms"] / 1000)
        if fence := command.get("fence"):
            token = viewstamp.FencingToken(fence["election"], int(fence["token"]))
            namespace = namespace.with_fence(token)
        if "session" in command:
            namespace = namespace.with_session(self.objects[command["session"]])
        return namespace

    def forward_events(
        self, command: Json, stream: AsyncIterator[T], encode: Callable[[T], Json]
    ) -> None:
        async def read_stream() -> None:
            try:
                async for item in stream:
                    write_line(command["id"], "event", encode(item))
            except viewstamp.ViewstampError as error:
                write_line(command["id"], "event", {"type": "error", "error": encode_error(error)})

        self.objects[command["id"]] = stream
        self.start_task(read_stream())

    async def run_connect(self, command: Json) -> None:
        file_names = ("certificate_file", "key_file", "revocation_list_file")
        client = self.objects[command["id"]] = aio.connect(
            command["endpoints"],
            tls=viewstamp.Tls(command["ca_file"], *(command[name] or None for name in file_names)),
            access_token=command["access_token"],
            timeout=command["timeout_ms"] / 1000,
        )
        self.namespaces[command["id"]] = client.get_namespace(command["namespace"])

    async def run_close(self, command: Json) -> None:
        if command.get("cancel_tasks"):
            for task in asyncio.all_tasks() - {self.main_task, asyncio.current_task()}:
                task.cancel()
        campaign = self.campaigns.pop(command["target"], None)
        if campaign is None:
            await self.objects[command["target"]].__aexit__(None, None, None)
        elif not campaign.cancel():
            await campaign.result().resign()

    async def run_get(self, command: Json) -> Json:
        return {"entries": encode_entries(await self.get_namespace(command).get(command["key"]))}

    async def run_list(self, command: Json) -> Json:
        page = await self.get_namespace(command).list(decode_range(command))
        return {"revision": page.revision, "entries": encode_entries(*page.entries)}

    async def run_put(self, command: Json) -> Json:
        return {"revision": await self.get_namespace(command).put(command["key"], command["value"])}

    async def run_compare_and_set(self, command: Json) -> Json:
        result = await self.get_namespace(command).compare_and_set(
            command["key"], command["value"], int(command["expected_revision"])
        )
        current = encode_entries(result.current)
        return {"succeeded": result.succeeded, "revision": result.revision, "current": current}

    async def run_delete(self, command: Json) -> Json:
        result = await self.get_namespace(command).delete(decode_range(command))
        return {"revision": result.revision, "deleted_count": result.deleted_count}

    async def run_commit(self, command: Json) -> Json:
        success, failure = command.get("then", []), command.get("otherwise", [])
        result = await self.get_namespace(command).commit(
            viewstamp.Transaction.when(*map(decode_condition, command.get("conditions", [])))
            .then(*map(decode_operation, success))
            .otherwise(*map(decode_operation, failure))
        )
        results: list[Json] = []
        for index, operation in enumerate(success if result.succeeded else failure):
            results.append({})
            if operation["op"] == "get":
                results[-1]["entries"] = encode_entries(*result.get_entries(index))
            elif operation["op"] == "increment":
                results[-1]["incremented_value"] = result.get_incremented_value(index)
            elif operation["op"] == "delete":
                results[-1]["deleted_count"] = result.get_deleted_count(index)
        return {"succeeded": result.succeeded, "revision": result.revision, "results": results}

    async def run_watch(self, command: Json) -> None:
        namespace, start_revision = self.get_namespace(command), int(command["start_revision"])
        watch = await namespace.watch(command["prefix"], start_revision)
        self.forward_events(command, watch, encode_change)

    async def run_open_session(self, command: Json) -> Json:
        session = await self.get_namespace(command).open_session(command["ttl_ms"] / 1000)

        async def report_end() -> None:
            await session.wait_until_ended()
            write_line(command["id"], "event", {"type": "ended"})

        self.objects[command["id"]] = session
        self.start_task(report_end())
        return {"session_id": session.id}

    async def run_campaign(self, command: Json) -> Json:
        session: aio.Session = self.objects[command["target"]]
        campaign = asyncio.create_task(session.campaign(command["election"], command["value"]))
        self.campaigns[command["id"]] = campaign
        leadership = self.objects[command["id"]] = await campaign
        leadership.on_lost(
            lambda reason: write_line(
                command["id"], "event", {"type": "lost", "reason": reason.value}
            )
        )
        return {"token": leadership.token}

    async def run_is_leader(self, command: Json) -> Json:
        if "after_file" in command:
            block_until_created(command["after_file"])
        return {"is_leader": self.objects[command["target"]].is_leader()}

    async def run_proclaim(self, command: Json) -> None:
        await self.objects[command["target"]].proclaim(command["value"])

    async def run_get_leader(self, command: Json) -> Json:
        return encode_leader(await self.get_namespace(command).get_leader(command["election"]))

    async def run_observe_leader(self, command: Json) -> None:
        observation = await self.get_namespace(command).observe_leader(command["election"])
        self.forward_events(command, observation, encode_leader)

    async def run_join_shard_set(self, command: Json) -> None:
        leave_timeout_ms = command.get("leave_timeout_ms")
        options = viewstamp.ShardOptions(
            instance_id=command.get("instance_id", ""),
            max_shards=command.get("max_shards"),
            weight=command.get("weight", 1),
            key_hashing=command.get("key_hashing", False),
            no_key_hashing=command.get("no_key_hashing", False),
            release_timeout=command.get("release_timeout_ms", 30_000) / 1000,
            preparation_timeout=command.get("preparation_timeout_ms", 60_000) / 1000,
            leave_timeout=None if leave_timeout_ms is None else leave_timeout_ms / 1000,
            zone=command.get("zone", ""),
            version=command.get("version", ""),
        )
        listener_type = PreparingListener if command.get("prepare") else RemoteListener
        listener = self.listeners[command["id"]] = listener_type(command["id"])
        self.objects[command["id"]] = await self.objects[command["target"]].join_shard_set(
            command["shard_set"], command["shard_count"], command["worker"], listener, options
        )

    async def run_finish_callback(self, command: Json) -> None:
        listener = self.listeners[command["target"]]
        listener.running_callbacks.pop(command["callback"]).set_result(command["fail"])

    async def run_leave_after_failure(self, command: Json) -> None:
        await self.objects[command["target"]].leave_after_failure()

    async def run_report_load(self, command: Json) -> None:
        self.objects[command["target"]].report_load(command["shard"], float(command["load"]))

    async def run_get_owned_shards(self, command: Json) -> Json:
        membership: aio.ShardMembership = self.objects[command["target"]]
        shards = [
            {"shard": shard, "token": ownership.token}
            for shard in membership.get_owned_shards()
            if (ownership := membership.get_ownership(shard))
        ]
        return {"shards": shards}

    async def run_observe_shard_set(self, command: Json) -> None:
        observation = await self.get_namespace(command).observe_shard_set(command["shard_set"])
        self.forward_events(command, observation, encode_owners)


async def main() -> None:
    logging.getLogger("viewstamp").setLevel(logging.CRITICAL)
    adapter = Adapter()
    reader = asyncio.StreamReader(limit=64 << 20)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    async for line in reader:
        adapter.start_task(adapter.execute_command(json.loads(line)))


if __name__ == "__main__":
    asyncio.run(main())
