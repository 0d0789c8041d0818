"""The asyncio form of the client. A client belongs to the event loop of its first call."""

from viewstamp.aio.client import Client, connect
from viewstamp.aio.leadership import Leadership
from viewstamp.aio.membership import ShardMembership
from viewstamp.aio.namespace import Namespace
from viewstamp.aio.owners import ShardSetObservation
from viewstamp.aio.session import Session
from viewstamp.aio.streams import LeaderObservation, Watch
from viewstamp.aio.worker import OwnedShard

__all__ = [
    "Client",
    "LeaderObservation",
    "Leadership",
    "Namespace",
    "OwnedShard",
    "Session",
    "ShardMembership",
    "ShardSetObservation",
    "Watch",
    "connect",
]
