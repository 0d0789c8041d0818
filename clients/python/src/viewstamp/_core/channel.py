"""Sends the calls of one namespace to a member of its group, until each has a result."""

import asyncio
import copy
import math
from collections.abc import Callable, Iterable
from functools import partial

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.calls import Call, CallQueue, UnaryCall
from viewstamp._core.members import MemberSelector
from viewstamp._core.nodes import Node, NodePool
from viewstamp._core.renewals import Renewer
from viewstamp._core.resolver import Resolver
from viewstamp._core.writes import WriteQueue
from viewstamp.errors import (
    InvalidArgumentError,
    OutcomeUnknownError,
    ViewstampError,
    create_error,
)

# Leaves room for ids and numbers, whose size differs between the attempts of a call.
MAX_REQUEST_BYTES = 1536 * 1024 - 128

_TICK_SECONDS = 0.01

_MAX_FAILOVER_COUNT = 6

# For this time after a failover, a transfer of the former member counts as an abandoned attempt.
_FORMER_MEMBER_SECONDS = 3

# What a read is expected to return while no recent response tells more.
_FIRST_READ_RESPONSE_BYTES = 64 << 10

# A node below this feature level ignores `hashes_keys`.
_KEY_HASHING_LEVEL = 4

# How long the calls may lack a working member before any node is asked for the route.
_RESOLVE_DELAY_SECONDS = 0.5

_MEMBER_REFUSALS = frozenset((proto.NOT_PRIMARY, proto.UNAVAILABLE, proto.OUTCOME_UNKNOWN))

# The failures that are the result of a request number, and so of all attempts of a write.
_FINAL_FAILURES = frozenset(
    (
        proto.FENCED,
        proto.QUOTA_EXCEEDED,
        proto.SESSION_NOT_FOUND,
        proto.NOT_FOUND,
        proto.ALREADY_EXISTS,
        proto.COMPACTED,
        proto.FUTURE_REVISION,
        proto.FAILED_PRECONDITION,
        proto.INVALID_ARGUMENT,
        proto.LIMIT_EXCEEDED,
        proto.INSTANCE_REPLACED,
        proto.INSTANCE_IN_USE,
        proto.SETTINGS_CHANGED,
    )
)


class Channel:
    """All calls in flight use one member. An established stream stays where it was opened."""

    def __init__(self, pool: NodePool, namespace: str) -> None:
        self.pool = pool
        self.namespace = namespace
        # 0 while no route is known.
        self.group_id = 0
        # Each is called with the reason when the current group is deleted or replaced.
        self.group_end_listeners: set[Callable[[str], None]] = set()
        self.renewers: set[Renewer] = set()
        # Streams of grants, and the registration.
        self._urgent_calls = CallQueue()
        self._writes = WriteQueue()
        self._reads = CallQueue(_FIRST_READ_RESPONSE_BYTES)
        self._queues = (self._urgent_calls, self._writes, self._reads)
        self._established_streams: dict[Call, None] = {}
        self.selector: MemberSelector | None = None
        self._resolver: Resolver | None = None
        self._retired_group_id = 0
        self._member: Node | None = None
        # The members that the calls have recently left in a failover, with its time.
        self._former_members: dict[Node, float] = {}
        self._registration: UnaryCall | None = None
        self._last_refusal = ""
        # The moves since the last response. They lengthen the silence before a ping.
        self._failover_count = 0
        # Since when the calls have had no result.
        self._unserved_since = math.inf
        self._last_service_time = -math.inf
        self._next_deadline = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._is_send_scheduled = False
        pool.listeners.append(self)

    def start_call(self, call: Call) -> None:
        """Queues a read, a write or a stream. Raises an error if it can never be sent."""
        self.pool.check_usable()
        call.size = call.request.ByteSize()
        if call.size > MAX_REQUEST_BYTES:
            raise InvalidArgumentError(
                f"a request of {call.size} bytes exceeds the limit of {MAX_REQUEST_BYTES} bytes"
            )
        if call.group_id not in (0, self.group_id):
            raise create_error(proto.NAMESPACE_NOT_FOUND, self.describe_group_end())
        self._get_queue(call).add_call(call)
        self._next_deadline = min(self._next_deadline, call.deadline)
        self._schedule_send()

    def cancel_call(self, call: Call) -> None:
        """Removes `call`, if it is unfinished, without reporting to it."""
        self._end_attempt(call)
        self._established_streams.pop(call, None)
        queue = self._get_queue(call)
        if call in queue.calls:
            queue.remove_call(call)

    def close(self) -> None:
        if self._writes.client_id and not self._writes.calls and self._member is not None:
            request = self._writes.create_unregistration()
            request.group_id = self.group_id
            self._member.send_request(request, lambda _: None)
        self._fail_calls(self._list_calls(), proto.UNAVAILABLE, "the client is closed")
        for renewer in list(self.renewers):
            renewer.close()
        self._stop_resolver()
        if self._timer is not None:
            self._timer.cancel()

    def describe_problem(self) -> str:
        if self.selector is None:
            return self._resolver.describe_problem() if self._resolver else "no route is known"
        failures = [node.failure.message for node in self.selector.members if node.failure]
        return self._last_refusal or "; ".join(failures) or "no member has answered"

    def on_node_changed(self, node: Node) -> None:
        if not node.is_ready:
            self._retry_calls(call for call in self._list_calls() if call.node is node)
        if self._resolver is not None:
            self._resolver.on_node_changed(node)
        for renewer in list(self.renewers):
            renewer.on_node_changed(node)
        self._schedule_send()

    def update_member(self, now: float) -> None:
        """Follows the group's changes, also while the client has only renewals."""
        former = self._member
        if self._select_member(now) is not former:
            self._schedule_send()

    def resolve_if_unserved(self, wait_start_time: float, now: float) -> None:
        """Asks for the route if the members refuse or are silent, but not if they are slow."""
        selector = self.selector
        if selector is None or (
            now - max(wait_start_time, self._last_service_time) > _RESOLVE_DELAY_SECONDS
            and (
                selector.has_recent_refusal()
                or not any(node.is_responsive(now) for node in selector.members)
            )
        ):
            self._poll_resolver(now)

    def on_notice(self, sender: Node, response: proto.Response) -> None:
        if response.HasField("route_change"):
            self._on_view_reported(sender, response.route_change)
            if self.selector is not None and response.route_change.group_id == self.group_id:
                self.selector.update_sick_members(sender, response.route_change)
                self._leave_sick_members(self.selector, clock.get_time())
        elif response.HasField("address_change") and self.selector is not None:
            self.selector.update_address(response.address_change)

    def uses_node(self, node: Node) -> bool:
        return node is self._member

    def leave_node(self, node: Node, now: float) -> None:
        if self.selector is None or node not in self.selector.members:
            return
        member = self._select_member(now)
        if member is not None and member is not node and not self.selector.should_leave(member):
            self._reopen_streams(node)
        self._schedule_send()

    def maintain_standby(self, node: Node, now: float) -> None:
        """Addresses the group once per standby connection, which then reports each new view."""
        selector = self.selector
        if selector is None or node is not self._member:
            return
        standby = selector.maintain_standby(node, now)
        self._spread_streams(selector, now)
        self._leave_sick_members(selector, now)
        if standby is None or not standby.is_ready:
            return

        def on_response(response: proto.Response) -> None:
            standby.forget_request(response.id)
            self._on_view_reported(standby, response.route)

        if selector.subscription != (standby, standby.connect_start_time):
            selector.subscription = (standby, standby.connect_start_time)
            request = proto.Request(group_id=self.group_id, locate_primary=proto.Empty())
            standby.send_request(request, on_response)

    def _leave_sick_members(self, selector: MemberSelector, now: float) -> None:
        """Also runs periodically, because no other member may be connected at the notice."""
        for node in selector.sick_members:
            self.leave_node(node, now)

    def _spread_streams(self, selector: MemberSelector, now: float) -> None:
        """A client without calls, such as a router, would otherwise stay at the primary."""
        target = selector.find_spread_target()
        if target is not None and self._select_member(now) is target:
            selector.has_spread_streams = True
            self._retry_calls(
                [call for call in self._established_streams if call.node is not target]
            )
            self._schedule_send()

    # Sending

    def _get_queue(self, call: Call) -> CallQueue:
        body = call.request.WhichOneof("body")
        if body == "watch_grants" or call is self._registration:
            return self._urgent_calls
        return self._writes if body == "write" else self._reads

    def _list_calls(self) -> list[Call]:
        return [call for queue in self._queues for call in queue.calls] + list(
            self._established_streams
        )

    def _schedule_send(self) -> None:
        if not self._is_send_scheduled:
            self._is_send_scheduled = True
            asyncio.get_running_loop().call_soon(self._send_calls)

    def _send_calls(self) -> None:
        self._is_send_scheduled = False
        if not any(queue.calls for queue in self._queues):
            self._unserved_since = math.inf
            if not self.renewers:
                self._stop_resolver()
            return
        now = clock.get_time()
        self._unserved_since = min(self._unserved_since, now)
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(_TICK_SECONDS, self._run_timer)
        self.resolve_if_unserved(self._unserved_since, now)
        member = self._select_member(now)
        if member is None:
            return
        if self._writes.calls and not self._writes.client_id and self._registration is None:
            command = proto.Command(register_client=proto.Empty())
            self._start_registration(proto.Request(write=proto.Write(command=command)))
        is_probed = self.selector is not None and self.selector.is_probed(member, now)
        for queue in self._queues:
            while not (is_probed and queue.in_flight_count):
                if (call := queue.take_sendable(now)) is None:
                    break
                request = call.request
                if (
                    member.feature_level < _KEY_HASHING_LEVEL
                    and request.write.command.join_shard_set.hashes_keys
                ):
                    self._refuse_key_hashing(call, member)
                    continue
                request.group_id = self.group_id
                call.update_timeout(now)
                call.node = member
                call.attempt_id = member.send_request(
                    request, partial(self._on_response, queue, call, member)
                )
            if queue.shed_calls:
                shed_calls, queue.shed_calls = queue.shed_calls, []
                self._fail_calls(shed_calls, proto.UNAVAILABLE, self._describe_timeout())

    def _refuse_key_hashing(self, call: Call, member: Node) -> None:
        self._writes.record_attempt_end(call)
        self._writes.restart_wait(clock.get_time())
        message = (
            f"key_hashing needs feature_level={_KEY_HASHING_LEVEL}, "
            f"but node {member.address} has {member.feature_level}"
        )
        self._fail_calls([call], proto.UNSUPPORTED, message)

    def _select_member(self, now: float) -> Node | None:
        if self._former_members:
            self._stop_abandoned_transfers(now)
        selector, current = self.selector, self._member
        if selector is None:
            return None
        is_stalled = any(
            queue.is_stalled(now, selector.get_progress_time) for queue in self._queues
        )
        if current is not None and is_stalled:
            selector.demote_member(current, now)
        best = selector.select_member(now)
        self._writes.is_held = False
        if best is None or best is current:
            return best
        if current is not None and (
            is_stalled or current in selector.sick_members or not selector.is_usable(current, now)
        ):
            self._failover_count = min(self._failover_count + 1, _MAX_FAILOVER_COUNT)
            self._former_members[current] = now
            # The grants must not wait until the connection to a silent member times out.
            self._retry_calls(
                call
                for call in self._list_calls()
                if call.node not in (None, best)
                and (call not in self._established_streams or call.request.HasField("watch_grants"))
            )
        elif self._writes.in_flight_count:
            # In a planned move the writes in flight finish first, so that none is repeated.
            self._writes.is_held = True
            return current
        self._member = best
        for queue in self._queues:
            queue.restart_wait(now)
        return best

    def _stop_abandoned_transfers(self, now: float) -> None:
        """Such a transfer would take half of a slow link from the attempt that replaces it."""
        former_members = self._former_members
        self._former_members = {
            node: leave_time
            for node, leave_time in former_members.items()
            if node.get_progress_time() <= leave_time and now - leave_time <= _FORMER_MEMBER_SECONDS
        }
        for node, leave_time in former_members.items():
            if node.get_progress_time() > leave_time >= now - _FORMER_MEMBER_SECONDS:
                node.close_unused_transfer()

    def _run_timer(self) -> None:
        self._timer = None
        now = clock.get_time()
        if now >= self._next_deadline:
            self._expire_calls(now)
        if self._member is not None:
            late_seconds = self._member.get_late_seconds() * (1 << max(0, self._failover_count - 2))
            in_flight_bytes = sum(queue.in_flight_bytes for queue in self._queues)
            late_seconds += self._member.get_transfer_seconds(in_flight_bytes, now)
            if any(queue.get_wait_seconds(now) > late_seconds for queue in self._queues):
                self._member.ping_if_silent(now, late_seconds)
        self._send_calls()

    def _describe_timeout(self) -> str:
        return f"timeout elapsed for namespace {self.namespace!r}: {self.describe_problem()}"

    def _expire_calls(self, now: float) -> None:
        calls = [call for queue in self._queues for call in queue.calls]
        self._fail_calls(
            [call for call in calls if call.deadline <= now],
            proto.UNAVAILABLE,
            self._describe_timeout(),
        )
        deadlines = (call.deadline for call in calls if call.deadline > now)
        # A scan of a long queue must not take most of the loop's time.
        self._next_deadline = max(min(deadlines, default=math.inf), now + len(calls) * 5e-6)

    # Responses

    def _on_response(
        self, queue: CallQueue, call: Call, member: Node, response: proto.Response
    ) -> None:
        is_failure, now = response.HasField("failure"), clock.get_time()
        if call.is_stream and call in self._established_streams:
            if not is_failure:
                call.handle_response(response)
                return
            self._end_attempt(call)
            del self._established_streams[call]
            queue.calls[call] = None
        else:
            self._failover_count = 0
            queue.record_attempt_end(call)
            queue.restart_wait(now)
            member.record_result(call.send_time, now)
            if is_failure or not call.is_stream:
                member.forget_request(call.attempt_id)
                call.node = None
        self._schedule_send()
        if is_failure:
            self._handle_failure(queue, call, member, response.failure)
            return
        queue.remove_call(call)
        queue.record_result(call, member.response_bytes, now)
        self.record_service(now)
        call.group_id = self.group_id
        if call.is_stream:
            call.deadline = math.inf
            self._established_streams[call] = None
        call.handle_response(response)

    def record_service(self, now: float) -> None:
        self._unserved_since, self._last_service_time = math.inf, now
        self._last_refusal = ""
        if self.selector is not None:
            self.selector.record_result()
        self._stop_resolver()

    def record_refusal(self, node: Node, failure: proto.Failure) -> None:
        """Applies what a failed attempt tells about the group and its members."""
        self._last_refusal = failure.message
        if failure.code == proto.NAMESPACE_NOT_FOUND:
            self._retire_group()
        elif failure.code in _MEMBER_REFUSALS and self.selector is not None:
            now = clock.get_time()
            self.selector.record_refusal(node.owner, now, failure.retry_delay_millis / 1000)
            if failure.code == proto.NOT_PRIMARY:
                self.selector.record_redirect(node.owner, now)
            self.offer_route(failure.route)

    def _handle_failure(
        self, queue: CallQueue, call: Call, member: Node, failure: proto.Failure
    ) -> None:
        code, now, delay_seconds = failure.code, clock.get_time(), failure.retry_delay_millis / 1000
        self._last_refusal = failure.message
        if code in _FINAL_FAILURES:
            self.record_service(now)
            call.is_unresolved = False
            self._fail_calls([call], code, failure.message)
        elif code in _MEMBER_REFUSALS or code == proto.NAMESPACE_NOT_FOUND:
            call.is_unresolved |= code == proto.OUTCOME_UNKNOWN and queue is self._writes
            queue.retry_call(call)
            self.record_refusal(member, failure)
        elif code in (proto.OVERLOADED, proto.OUT_OF_ORDER):
            write = call.request.write
            # No predecessor explains OUT_OF_ORDER for the lowest number, which must not spin.
            if code == proto.OVERLOADED or write.request_number == write.lowest_pending_number:
                queue.record_overload(call, now, delay_seconds)
            self._unserved_since = math.inf
            queue.retry_call(call)
        elif code == proto.CLIENT_EVICTED and queue is self._writes:
            # The pause keeps a full client table from causing a loop of registrations.
            queue.record_overload(call, now, delay_seconds)
            self._start_registration(self._writes.create_unregistration())
            self._discard_client_id(code, failure.message)
        else:
            self._fail_calls([call], code, failure.message)

    def _end_attempt(self, call: Call) -> None:
        """Stops waiting for the call's attempt, which may still execute."""
        node, call.node = call.node, None
        if node is None:
            return
        node.forget_request(call.attempt_id)
        queue = self._get_queue(call)
        call.is_unresolved |= queue is self._writes
        if call in queue.calls:
            queue.record_attempt_end(call)
        if call.is_stream:
            node.send_message(
                proto.Request(
                    id=call.attempt_id, group_id=call.request.group_id, cancel_stream=proto.Empty()
                )
            )

    def _retry_calls(self, calls: Iterable[Call]) -> None:
        for call in calls:
            self._end_attempt(call)
            queue = self._get_queue(call)
            self._established_streams.pop(call, None)
            queue.calls[call] = None
            queue.retry_call(call)

    def _reopen_streams(self, node: Node) -> None:
        self._retry_calls(
            call for call in self._list_calls() if call.node is node and call.is_stream
        )

    def _fail_calls(self, calls: list[Call], code: int, message: str) -> None:
        for call in calls:
            self.cancel_call(call)
        for call in calls:
            if call.is_unresolved:
                call.handle_error(
                    OutcomeUnknownError(f"the write may have been applied: {message}")
                )
            else:
                call.handle_error(create_error(code, message))

    # Client ids

    def _start_registration(self, request: proto.Request) -> None:
        """Sends a registration, or the unregistration that precedes one. Both may be repeated."""
        self._registration = call = UnaryCall(request, math.inf, self.group_id)
        self._urgent_calls.add_call(call)
        call.future.add_done_callback(lambda _: self._finish_registration(call))

    def _finish_registration(self, call: UnaryCall) -> None:
        self._registration = None
        self._schedule_send()
        error = call.future.exception()
        if call.group_id != self.group_id:
            return
        if error is None:
            self._writes.client_id = call.future.result().write.client_id
        elif isinstance(error, ViewstampError) and error.code != "CLIENT_EVICTED":
            for write in list(self._writes.calls):
                self.cancel_call(write)
                write.handle_error(copy.copy(error))

    def _discard_client_id(self, code: int, message: str) -> None:
        uncertain_calls = self._writes.discard_client_id()
        for call in self._writes.calls:
            self._end_attempt(call)
            call.is_unresolved = False
        for call in uncertain_calls:
            call.is_unresolved = True
        self._fail_calls(uncertain_calls, code, message)

    # Routes

    def _on_view_reported(self, sender: Node, route: proto.Route) -> None:
        """Leaves a replaced primary that is not `sender`, because it may be paused."""
        selector = self.selector
        former = selector.find_primary() if selector else None
        self.offer_route(route)
        if selector and former and former not in (sender, selector.find_primary()):
            now = clock.get_time()
            selector.demote_member(former, now)
            is_silent = former.is_silent(now)
            self._retry_calls(
                call
                for call in self._list_calls()
                if call.node is former and (call.is_stream or is_silent)
            )

    def offer_route(self, route: proto.Route) -> None:
        is_current_group = route.group_id == self.group_id != 0
        if not is_current_group:
            if route.namespace != self.namespace or route.group_id <= max(
                self.group_id, self._retired_group_id
            ):
                return
            if self.group_id:
                self._retire_group()
            self._stop_resolver()
            self.group_id = route.group_id
            self.selector = MemberSelector(self.pool, route)
        elif self.selector is not None and self.selector.offer_route(route):
            for renewer in list(self.renewers):
                renewer.on_new_view()
        self._schedule_send()

    def _retire_group(self) -> None:
        message = self.describe_group_end()
        self._stop_resolver()
        for renewer in list(self.renewers):
            renewer.close()
        self._retired_group_id, self.group_id = self.group_id, 0
        self.selector = self._member = None
        self._discard_client_id(proto.NAMESPACE_NOT_FOUND, message)
        pinned_calls = [call for call in self._list_calls() if call.group_id]
        self._fail_calls(pinned_calls, proto.NAMESPACE_NOT_FOUND, message)
        self._retry_calls(call for call in self._list_calls() if call.node is not None)
        for listener in list(self.group_end_listeners):
            listener(message)

    def describe_group_end(self) -> str:
        return f"namespace {self.namespace!r} was deleted or replaced"

    def _poll_resolver(self, now: float) -> None:
        if self._resolver is None:
            members = self.selector.members if self.selector else []
            nodes = list(dict.fromkeys(self.pool.endpoints + members))
            nodes.sort(key=lambda node: not node.is_responsive(now))
            request = proto.ResolveRequest(
                namespace=self.namespace, retired_group_id=self._retired_group_id
            )
            self._resolver = Resolver(request, nodes, self.offer_route, self._on_resolve_failure)
        self._resolver.poll(now)

    def _stop_resolver(self) -> None:
        if self._resolver is not None:
            self._resolver.close()
            self._resolver = None

    def _on_resolve_failure(self, failure: proto.Failure) -> None:
        # With a route, the members decide whether the group still exists.
        if self.selector is None:
            self._stop_resolver()
            self._fail_calls(self._list_calls(), failure.code, failure.message)
