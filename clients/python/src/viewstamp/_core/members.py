"""The choice of the member that gets a namespace's calls."""

import math
import random

from viewstamp import _proto as proto
from viewstamp._core.nodes import Node, NodePool, compute_backoff

# A paused node accepts a connection but does not finish the handshake.
_CONNECT_STAGGER_SECONDS = 0.05
_DEMOTION_SECONDS = 2
_REDIRECT_DEMOTION_SECONDS = 5

# Keeps a standby connection open, and reveals its silent failure.
_STANDBY_PING_SECONDS = 10


class MemberSelector:
    """Keeps the newest route of one group, and orders its members by preference."""

    def __init__(self, pool: NodePool, route: proto.Route) -> None:
        self.route = route
        self.members: list[Node] = []
        self._pool = pool
        self._addresses_by_name: dict[str, str] = {}
        # Set once the group has asked its clients to spread over the members.
        self._spread_salt: float | None = None
        self._avoided_until: dict[Node, float] = {}
        self._demoted_until: dict[Node, float] = {}
        self._refusal_count = 0
        self.offer_route(route)

    def offer_route(self, route: proto.Route) -> None:
        version, known_version = (route.epoch, route.view), (self.route.epoch, self.route.view)
        if version < known_version:
            return
        if version > known_version:
            # A view change explains the earlier refusals.
            self._avoided_until.clear()
            self._refusal_count = 0
        if version > known_version or route.primary:
            self.route = route
        if route.spread_clients and self._spread_salt is None:
            self._spread_salt = random.random()
        self._addresses_by_name = {
            member.node: member.address or self._addresses_by_name.get(member.node, "")
            for member in route.members
        }
        self._order_members()

    def update_address(self, member: proto.RouteMember) -> None:
        if member.node in self._addresses_by_name and member.address:
            self._addresses_by_name[member.node] = member.address
            self._order_members()

    def record_refusal(self, node: Node, now: float, min_delay_seconds: float) -> None:
        delay_seconds = compute_backoff(self._refusal_count, 0.005, 0.5)
        self._refusal_count += 1
        end_time = now + max(min_delay_seconds, delay_seconds)
        self._avoided_until[node] = max(end_time, self._avoided_until.get(node, 0))

    def record_redirect(self, node: Node, now: float) -> None:
        """Demotes a backup that has answered NOT_PRIMARY, since it is sick or cut off."""
        primary_address = self._addresses_by_name.get(self.route.primary)
        if node.address != primary_address:
            self._demoted_until[node] = now + _REDIRECT_DEMOTION_SECONDS

    def record_result(self) -> None:
        self._refusal_count = 0

    def demote_member(self, node: Node, now: float) -> None:
        """Prefers all other members for a while."""
        self._demoted_until[node] = now + _DEMOTION_SECONDS

    def is_usable(self, node: Node, now: float) -> bool:
        return node.is_responsive(now) and now >= self._avoided_until.get(node, 0)

    def select_member(self, now: float) -> Node | None:
        """Returns the most preferred usable member, and starts to connect to a better one."""
        may_connect = True
        for node in sorted(self.members, key=lambda node: self._get_demotion_end(node, now)):
            if self.is_usable(node, now):
                return node
            if may_connect:
                node.connect(now)
                may_connect = not (
                    node.is_connecting()
                    and now - node.connect_start_time < _CONNECT_STAGGER_SECONDS
                )
        return None

    def maintain_standby(self, current: Node, now: float) -> None:
        """Keeps a connection to a second member, so that a failover needs no handshake."""
        for node in self.members:
            if node is not current and not node.is_stopping:
                node.connect(now)
                node.ping_if_silent(now, _STANDBY_PING_SECONDS)
                if node.failure is None:
                    return

    def _get_demotion_end(self, node: Node, now: float) -> float:
        return math.inf if node.is_stopping else max(now, self._demoted_until.get(node, 0))

    def _order_members(self) -> None:
        names = [name for name, address in self._addresses_by_name.items() if address]
        if self._spread_salt is None:
            names.sort(key=lambda name: name != self.route.primary)
        else:
            names.sort(key=lambda name: hash((self._spread_salt, name)))
        self.members = [self._pool.get_node(self._addresses_by_name[name]) for name in names]
