"""The look-up of a namespace's route."""

from collections.abc import Callable
from functools import partial

from viewstamp import _proto as proto
from viewstamp._core.nodes import Node, compute_backoff

# A node answers from gossip, which may not have a new namespace yet.
_REQUIRED_DENIAL_COUNT = 4

_TEMPORARY_CODES = (proto.UNAVAILABLE, proto.OVERLOADED, proto.NOT_PRIMARY, proto.OUTCOME_UNKNOWN)


class Resolver:
    """Asks one node after another for a route, without waiting long for any, until `close`."""

    def __init__(
        self,
        request: proto.ResolveRequest,
        nodes: list[Node],
        on_route: Callable[[proto.Route], None],
        on_failure: Callable[[proto.Failure], None],
    ) -> None:
        self._request = request
        self._nodes = nodes
        self._on_route = on_route
        self._on_failure = on_failure
        self._request_ids: dict[Node, int] = {}
        self._last_refusal = ""
        self._attempt_count = 0
        self._denial_count = 0
        self._next_attempt_time = 0.0

    def poll(self, now: float) -> None:
        if now >= self._next_attempt_time:
            round_index, node_index = divmod(self._attempt_count, len(self._nodes))
            self._attempt_count += 1
            self._next_attempt_time = now + compute_backoff(round_index, 0.1, 1)
            self._nodes[node_index].connect(now)
            self._send_request(self._nodes[node_index])

    def on_node_changed(self, node: Node) -> None:
        if node not in self._nodes:
            return
        self._request_ids.pop(node, None)
        self._send_request(node)
        if not node.is_ready and self._attempt_count < len(self._nodes):
            self._next_attempt_time = 0
        failures = [other.failure for other in self._nodes if other.failure is not None]
        rejections = [failure for failure in failures if failure.code not in _TEMPORARY_CODES]
        if rejections and len(failures) == len(self._nodes):
            self._on_failure(rejections[0])

    def describe_problem(self) -> str:
        return self._last_refusal or "; ".join(
            node.failure.message if node.failure else f"no response from node {node.address}"
            for node in self._nodes[:3]
        )

    def close(self) -> None:
        for node, request_id in self._request_ids.items():
            node.forget_request(request_id)

    def _send_request(self, node: Node) -> None:
        if node.is_ready and node not in self._request_ids:
            request = proto.Request(resolve=self._request)
            self._request_ids[node] = node.send_request(request, partial(self._on_response, node))

    def _on_response(self, node: Node, response: proto.Response) -> None:
        node.forget_request(self._request_ids.pop(node))
        failure = response.failure
        if response.route.group_id > self._request.retired_group_id:
            self._on_route(response.route)
        elif failure.code in _TEMPORARY_CODES:
            self._last_refusal = f"node {node.address}: {failure.message}"
        elif response.HasField("failure") and failure.code != proto.NAMESPACE_NOT_FOUND:
            self._on_failure(failure)
        else:
            self._last_refusal = f"namespace {self._request.namespace!r} does not exist"
            self._denial_count += 1
            if self._denial_count >= _REQUIRED_DENIAL_COUNT:
                self._on_failure(
                    proto.Failure(code=proto.NAMESPACE_NOT_FOUND, message=self._last_refusal)
                )
