"""The choice of the member that gets a namespace's calls."""

import math
import random

from viewstamp import _proto as proto
from viewstamp._core.nodes import Node, NodePool, compute_backoff

# A paused node accepts a connection but does not finish the handshake.
_CONNECT_STAGGER_SECONDS = 0.05
_DEMOTION_SECONDS = 2
_REDIRECT_DEMOTION_SECONDS = 5

# Ends a probe that the member may have accepted, and that a slow disk delays.
_MAX_PROBE_SECONDS = 1

# Keeps a standby connection open, and reveals its silent failure.
_STANDBY_PING_SECONDS = 10


class MemberSelector:
    """Keeps the newest route of one group, and orders its members by preference."""

    def __init__(self, pool: NodePool, route: proto.Route) -> None:
        self.route = route
        self.members: list[Node] = []
        # The standby, and the start of its connection, on which `locate_primary` was sent last.
        self.subscription: tuple[Node, float] | None = None
        self.has_spread_streams = False
        # According to the latest notice of a member that was not sick.
        self.sick_members: list[Node] = []
        self._pool = pool
        self._addresses_by_name: dict[str, str] = {}
        # Set once the group has asked its clients to spread over the members.
        self._spread_salt: float | None = None
        self._avoided_until: dict[Node, float] = {}
        self._demoted_until: dict[Node, float] = {}
        self._refusal_count = 0
        self.offer_route(route)

    def offer_route(self, route: proto.Route) -> bool:
        """Returns True if `route` has a new view."""
        version, known_version = (route.epoch, route.view), (self.route.epoch, self.route.view)
        if version < known_version:
            return False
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
        return version > known_version

    def update_address(self, member: proto.RouteMember) -> None:
        if member.node in self._addresses_by_name and member.address:
            self._addresses_by_name[member.node] = member.address
            self._order_members()

    def update_sick_members(self, sender: Node, notice: proto.Route) -> None:
        """Ignores the notices of a sick `sender`, which may be seconds old."""
        is_current = (notice.epoch, notice.view) == (self.route.epoch, self.route.view)
        if is_current and sender not in self.sick_members:
            addresses = (self._addresses_by_name.get(name) for name in notice.sick_nodes)
            self.sick_members = [self._pool.get_node(address) for address in addresses if address]

    def should_leave(self, node: Node) -> bool:
        """Such a member is used only while no other is usable."""
        return node.is_stopping or node in self.sick_members

    def find_primary(self) -> Node | None:
        address = self._addresses_by_name.get(self.route.primary)
        return self._pool.get_node(address) if address else None

    def record_refusal(self, node: Node, now: float, min_delay_seconds: float) -> None:
        delay_seconds = compute_backoff(self._refusal_count, 0.005, 0.5)
        self._refusal_count += 1
        end_time = now + max(min_delay_seconds, delay_seconds)
        self._avoided_until[node] = max(end_time, self._avoided_until.get(node, 0))

    def is_probed(self, node: Node, now: float) -> bool:
        """Returns True if `node` has refused a call since the last result.

        It then gets one call of each kind at a time, because the refusal of a whole backlog would
        take the CPU time that a restarted node needs to load.
        """
        avoided_until = self._avoided_until.get(node, -math.inf)
        return self._refusal_count > 0 and now < avoided_until + _MAX_PROBE_SECONDS

    def find_spread_target(self) -> Node | None:
        """Returns the preferred member from the request to spread until the streams have moved."""
        is_due = self._spread_salt is not None and not self.has_spread_streams
        return self.members[0] if is_due and self.members else None

    def record_redirect(self, node: Node, now: float) -> None:
        """Demotes a backup that has answered NOT_PRIMARY, since it is sick or cut off."""
        if node is not self.find_primary():
            self._demoted_until[node] = now + _REDIRECT_DEMOTION_SECONDS

    def record_result(self) -> None:
        self._refusal_count = 0

    def demote_member(self, node: Node, now: float) -> None:
        """Prefers all other members for a while."""
        self._demoted_until[node] = now + _DEMOTION_SECONDS

    def is_usable(self, node: Node, now: float) -> bool:
        return node.is_responsive(now) and now >= self._avoided_until.get(node, 0)

    def is_suspected(self, node: Node, now: float) -> bool:
        """Returns True if `node` is silent, has just refused a call, or should be left."""
        return (
            not node.get_renewal_node().is_responsive(now)
            or now < self._avoided_until.get(node, 0)
            or self.should_leave(node)
        )

    def get_progress_time(self) -> float:
        """The connections share the client's link, so a transfer on any can delay all."""
        return max((node.get_progress_time() for node in self.members), default=-math.inf)

    def has_recent_refusal(self) -> bool:
        return self._refusal_count > 0

    def list_members(self, now: float) -> list[Node]:
        """Returns the members in the order of preference."""
        return sorted(self.members, key=lambda node: self._get_demotion_end(node, now))

    def select_member(self, now: float, excluded: Node | None = None) -> Node | None:
        """Returns the most preferred usable member, and starts to connect to a better one."""
        may_connect = True
        for node in self.list_members(now):
            if node is excluded:
                continue
            if self.is_usable(node, now):
                return node
            if may_connect:
                node.connect(now)
                may_connect = not (
                    node.is_connecting()
                    and now - node.connect_start_time < _CONNECT_STAGGER_SECONDS
                )
        return None

    def maintain_standby(self, current: Node, now: float) -> Node | None:
        """Returns a second member, and keeps it connected so that a failover needs no handshake."""
        for node in self.members:
            if node is not current and not self.should_leave(node):
                node.connect(now)
                node.ping_if_silent(now, _STANDBY_PING_SECONDS)
                if node.failure is None:
                    return node
        return None

    def _get_demotion_end(self, node: Node, now: float) -> float:
        return math.inf if self.should_leave(node) else max(now, self._demoted_until.get(node, 0))

    def _order_members(self) -> None:
        names = [name for name, address in self._addresses_by_name.items() if address]
        if self._spread_salt is None:
            names.sort(key=lambda name: name != self.route.primary)
        else:
            names.sort(key=lambda name: hash((self._spread_salt, name)))
        self.members = [self._pool.get_node(self._addresses_by_name[name]) for name in names]
