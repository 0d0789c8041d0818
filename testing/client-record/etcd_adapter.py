"""The adapter's commands on the etcd API. A session is a lease, and an election a lock whose token is its key's create revision."""

import asyncio
import json
import random
import sys
import time

import grpc
from etcd3.etcdrpc import rpc_pb2 as rpc

REFUSALS = ("etcdserver: no leader", "etcdserver: server stopped")


class CommandError(Exception):
    """Its argument is the error's type."""


def write_line(command_id, field, value):
    sys.stdout.write(json.dumps({"id": command_id, field: value}) + "\n")
    sys.stdout.flush()


def encode_error(error):
    if isinstance(error, CommandError):
        return {"type": error.args[0], "message": ""}
    if isinstance(error, asyncio.CancelledError):
        return {"type": "cancelled", "message": ""}
    if not isinstance(error, grpc.RpcError):
        return {"type": "unexpected", "message": repr(error)}
    is_refusal = error.details() in REFUSALS or error.code() in (grpc.StatusCode.RESOURCE_EXHAUSTED, grpc.StatusCode.NOT_FOUND)
    return {"type": "unavailable" if is_refusal else "outcome_unknown", "message": f"{error.code().name}: {error.details()[:80]}"}


def encode_entries(entries):
    return [{"key": entry.key.decode(), "value": entry.value.decode(), "create_revision": entry.create_revision,
             "mod_revision": entry.mod_revision, "version": entry.version, "session_id": entry.lease} for entry in entries]


def decode_range(arguments):
    if "prefix" not in arguments:
        return {"key": arguments["key"].encode()}
    prefix = arguments["prefix"].encode()
    return {"key": prefix, "range_end": prefix[:-1] + bytes([prefix[-1] + 1])}


def decode_condition(condition):
    if "value" in condition:
        return rpc.Compare(key=condition["key"].encode(), target=rpc.Compare.VALUE, value=condition["value"].encode())
    return rpc.Compare(key=condition["key"].encode(), target=rpc.Compare.MOD, mod_revision=int(condition["mod_revision"]))


def decode_operation(operation, lease_id=0):
    if operation["op"] == "put":
        return rpc.RequestOp(request_put=rpc.PutRequest(key=operation["key"].encode(), value=operation["value"].encode(), lease=lease_id))
    if operation["op"] == "delete":
        return rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(**decode_range(operation)))
    return rpc.RequestOp(request_range=rpc.RangeRequest(**decode_range(operation)))


def encode_operation_result(response):
    if response.HasField("response_range"):
        return {"entries": encode_entries(response.response_range.kvs)}
    return {"deleted_count": response.response_delete_range.deleted}


class Connection:
    def __init__(self, command):
        files = [open(command[name], "rb").read() for name in ("ca_file", "key_file", "certificate_file")]
        options = [("grpc.enable_retries", 0), ("grpc.max_receive_message_length", 64 << 20), ("grpc.max_reconnect_backoff_ms", 1000)]
        self.channels = [grpc.aio.secure_channel(endpoint, grpc.ssl_channel_credentials(*files), options) for endpoint in command["endpoints"]]
        self.metadata = [("viewstamp-namespace", command["namespace"])]

    def call(self, method, request, response_type, timeout):
        return self.call_with_bytes("etcdserverpb." + method, request.SerializeToString(), timeout, response_type.FromString)

    def call_with_bytes(self, method, request, timeout, parse_response=None):
        stub = random.choice(self.channels).unary_unary("/" + method, response_deserializer=parse_response)
        return stub(request, timeout=timeout, metadata=self.metadata)

    def open_stream(self, method, response_type, timeout=None):
        stub = random.choice(self.channels).stream_stream(
            "/etcdserverpb." + method, lambda request: request.SerializeToString(), response_type.FromString)
        return stub(timeout=timeout, metadata=self.metadata)


class Lease:
    def __init__(self, connection, response, send_time):
        self.connection, self.id, self.ttl = connection, response.ID, response.TTL
        self.deadline = send_time + self.ttl
        self.expiry_count = 0
        self.renewal_task = None
        self.is_closed = False

    async def renew_until_ended(self, command_id):
        # gRPC can report the cancellation of this task as an RpcError if the call has already failed.
        while not self.is_closed:
            send_time = time.monotonic()
            stream = self.connection.open_stream("Lease/LeaseKeepAlive", rpc.LeaseKeepAliveResponse, self.ttl / 3)
            try:
                await stream.write(rpc.LeaseKeepAliveRequest(ID=self.id))
                response = await stream.read()
            except (grpc.RpcError, asyncio.InvalidStateError):
                response = grpc.aio.EOF
            finally:
                stream.cancel()
            if response is grpc.aio.EOF:
                await asyncio.sleep(0.05)
            elif response.TTL <= 0:
                write_line(command_id, "event", {"type": "ended"})
                return
            else:
                self.expiry_count += time.monotonic() >= self.deadline
                self.deadline = send_time + self.ttl
                await asyncio.sleep(self.ttl / 4)

    async def close(self):
        self.is_closed = True
        self.renewal_task.cancel()
        await self.connection.call("Lease/LeaseRevoke", rpc.LeaseRevokeRequest(ID=self.id), rpc.LeaseRevokeResponse, 5)


class Lock:
    def __init__(self, lease, election):
        self.lease, self.name = lease, f"d/lock/{election}".encode()
        self.key = self.name + b"/%x" % lease.id
        self.task = asyncio.current_task()
        self.expiry_count = None

    async def acquire(self):
        # Debian's stubs lack v3lockpb. A LockRequest has the name in field 1, like a PutRequest's key, and the lease in field 2.
        lease_field = b"\x10" + rpc.LeaseRevokeRequest(ID=self.lease.id).SerializeToString()[1:]
        request = rpc.PutRequest(key=self.name).SerializeToString() + lease_field
        await self.lease.connection.call_with_bytes("v3lockpb.Lock/Lock", request, 10)
        response = await self.lease.connection.call("KV/Range", rpc.RangeRequest(key=self.key), rpc.RangeResponse, 3)
        if not response.kvs:
            raise CommandError("session_ended")
        self.expiry_count = self.lease.expiry_count
        return response.kvs[0].create_revision

    def is_held(self):
        if self.lease.is_closed or time.monotonic() >= self.lease.deadline or self.expiry_count != self.lease.expiry_count:
            self.expiry_count = None
        return self.expiry_count is not None

    async def close(self):
        """The short timeouts cancel releases that are in flight."""
        self.expiry_count = None
        self.task.cancel()
        request = rpc.PutRequest(key=self.key).SerializeToString()
        await self.lease.connection.call_with_bytes("v3lockpb.Lock/Unlock", request, random.choice([0.002, 0.01, 0.05, 3, 3]))


class Watch:
    def __init__(self, stream, command_id):
        self.stream = stream
        self.task = asyncio.create_task(self._forward_events(command_id))

    async def _forward_events(self, command_id):
        error = CommandError("compacted")
        try:
            while (response := await self.stream.read()) is not grpc.aio.EOF and not response.canceled:
                for event in response.events:
                    write_line(command_id, "event", {"type": "change", "deleted": event.type == 1, "entry": encode_entries([event.kv])[0]})
        except grpc.RpcError as rpc_error:
            error = rpc_error
        write_line(command_id, "event", {"type": "error", "error": encode_error(error)})

    async def close(self):
        self.task.cancel()
        self.stream.cancel()


class EtcdAdapter:
    """Has one method run_OP for each command."""

    def __init__(self):
        self.objects = {}
        self.lock_keys = {}

    async def execute_command(self, command):
        try:
            result = await getattr(self, "run_" + command["op"])(command, self.objects.get(command.get("target")), command.get("timeout_ms", 10_000) / 1000)
            write_line(command["id"], "result", result or {})
        except (Exception, asyncio.CancelledError) as error:
            write_line(command["id"], "error", encode_error(error))

    async def run_connect(self, command, _target, _timeout):
        self.objects[command["id"]] = Connection(command)

    async def run_close(self, _command, target, _timeout):
        if not isinstance(target, Connection):
            await target.close()

    async def run_get(self, command, connection, timeout):
        response = await connection.call("KV/Range", rpc.RangeRequest(**decode_range(command)), rpc.RangeResponse, timeout)
        return {"revision": response.header.revision, "entries": encode_entries(response.kvs)}

    async def run_list(self, command, connection, timeout):
        request, entries = rpc.RangeRequest(**decode_range(command), limit=200), []
        while True:
            response = await connection.call("KV/Range", request, rpc.RangeResponse, timeout)
            request.revision = request.revision or response.header.revision
            entries += encode_entries(response.kvs)
            if not response.more:
                return {"revision": request.revision, "entries": entries}
            request.key = response.kvs[-1].key + b"\0"

    async def run_put(self, command, connection, timeout):
        operation = decode_operation(command, self.objects[command["session"]].id if "session" in command else 0)
        if "fence" not in command:
            return {"revision": (await connection.call("KV/Put", operation.request_put, rpc.PutResponse, timeout)).header.revision}
        token = int(command["fence"]["token"])
        fence = rpc.Compare(key=self.lock_keys[connection, token], target=rpc.Compare.CREATE, create_revision=token)
        response = await connection.call("KV/Txn", rpc.TxnRequest(compare=[fence], success=[operation]), rpc.TxnResponse, timeout)
        if not response.succeeded:
            raise CommandError("fenced")
        return {"revision": response.header.revision}

    async def run_delete(self, command, connection, timeout):
        response = await connection.call("KV/DeleteRange", rpc.DeleteRangeRequest(**decode_range(command)), rpc.DeleteRangeResponse, timeout)
        return {"revision": response.header.revision, "deleted_count": response.deleted}

    async def run_commit(self, command, connection, timeout):
        request = rpc.TxnRequest(compare=map(decode_condition, command.get("conditions", [])), success=map(decode_operation, command["then"]),
                                 failure=map(decode_operation, command.get("otherwise", [])))
        response = await connection.call("KV/Txn", request, rpc.TxnResponse, timeout)
        return {"succeeded": response.succeeded, "revision": response.header.revision, "results": list(map(encode_operation_result, response.responses))}

    async def run_compare_and_set(self, command, connection, timeout):
        key = command["key"]
        result = await self.run_commit({"conditions": [{"key": key, "mod_revision": command["expected_revision"]}],
                                        "then": [command | {"op": "put"}], "otherwise": [{"op": "get", "key": key}]}, connection, timeout)
        return {"succeeded": result["succeeded"], "revision": result["revision"], "current": result["results"][0].get("entries", [])}

    async def run_watch(self, command, connection, timeout):
        stream = connection.open_stream("Watch/Watch", rpc.WatchResponse)
        request = rpc.WatchCreateRequest(**decode_range(command), start_revision=int(command["start_revision"]))
        try:
            await asyncio.wait_for(stream.write(rpc.WatchRequest(create_request=request)), timeout)
        except (TimeoutError, asyncio.InvalidStateError):
            stream.cancel()
            raise CommandError("unavailable") from None
        self.objects[command["id"]] = Watch(stream, command["id"])

    async def run_open_session(self, command, connection, timeout):
        send_time = time.monotonic()
        response = await connection.call("Lease/LeaseGrant", rpc.LeaseGrantRequest(TTL=command["ttl_ms"] // 1000), rpc.LeaseGrantResponse, timeout)
        lease = self.objects[command["id"]] = Lease(connection, response, send_time)
        lease.renewal_task = asyncio.create_task(lease.renew_until_ended(command["id"]))
        return {"session_id": lease.id}

    async def run_campaign(self, command, lease, _timeout):
        lock = self.objects[command["id"]] = Lock(lease, command["election"])
        token = await lock.acquire()
        self.lock_keys[lease.connection, token] = lock.key
        return {"token": token}

    async def run_is_leader(self, _command, lock, _timeout):
        return {"is_leader": lock.is_held()}


async def main():
    adapter, reader, tasks = EtcdAdapter(), asyncio.StreamReader(limit=64 << 20), set()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    async for line in reader:
        task = asyncio.create_task(adapter.execute_command(json.loads(line)))
        tasks.add(task)
        task.add_done_callback(tasks.discard)


if __name__ == "__main__":
    asyncio.run(main())
