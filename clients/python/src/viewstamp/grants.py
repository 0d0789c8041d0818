"""The values that describe grants: leaderships of elections and ownerships of shards."""

import enum
from dataclasses import dataclass
from typing import Self

from viewstamp import _proto as proto
from viewstamp._core.arguments import check_integer, check_name


@dataclass(frozen=True)
class FencingToken:
    """Identifies one grant. Each later grant of the election has a greater `token`."""

    election: str
    token: int

    def __post_init__(self) -> None:
        check_name("election", self.election)
        check_integer("token", self.token)

    @classmethod
    def for_shard(cls, shard_set: str, shard: int, token: int) -> Self:
        return cls(f"{shard_set}/{shard}", token)


@dataclass(frozen=True)
class Leader:
    token: int
    session_id: int
    value: bytes

    @property
    def value_string(self) -> str:
        return self.value.decode()


class LossReason(enum.Enum):
    """Why a grant has ended."""

    RESIGNED = "resigned"
    """The holder resigned, left the shard set, or closed its session or client."""
    RELEASE_REQUESTED = "release_requested"
    """The shard set asked for the shard, in order to move it."""
    DEADLINE_PASSED = "deadline_passed"
    """No renewal was acknowledged in time, or a shard has moved at its release timeout."""
    SESSION_ENDED = "session_ended"
    """The session expired or was revoked, or its namespace was deleted or replaced."""

    def __str__(self) -> str:
        return self.value

    def is_handoff(self) -> bool:
        """Returns True if the holder gives the grant up itself, so that no successor exists yet."""
        return self in (LossReason.RESIGNED, LossReason.RELEASE_REQUESTED)


def encode_fence(token: FencingToken) -> proto.Fence:
    return proto.Fence(election=token.election, token=token.token)


def decode_leader(info: proto.LeaderInfo) -> Leader | None:
    return Leader(info.token, info.session_id, info.value) if info.token else None
