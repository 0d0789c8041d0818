"""Keys, ranges and the results of reads and writes."""

from dataclasses import dataclass
from typing import NamedTuple, Self

from viewstamp import _proto as proto
from viewstamp._core.arguments import encode_bytes


class Entry(NamedTuple):
    """A key with its value. `session_id` is 0 unless the key is ephemeral."""

    key: bytes
    value: bytes
    create_revision: int
    mod_revision: int
    version: int
    session_id: int

    @property
    def key_string(self) -> str:
        return self.key.decode()

    @property
    def value_string(self) -> str:
        return self.value.decode()


@dataclass(frozen=True)
class KeyRange:
    """The keys from `start` up to, but without, `end`. Use the class methods to create one."""

    start: bytes
    # As in the protocol: empty for the key `start` alone, and one zero byte for no upper limit.
    end: bytes

    @classmethod
    def prefix(cls, prefix: str | bytes) -> Self:
        start = encode_bytes("prefix", prefix)
        stem = start.rstrip(b"\xff")
        return cls(start or b"\0", stem[:-1] + bytes([stem[-1] + 1]) if stem else b"\0")

    @classmethod
    def between(cls, start: str | bytes, end: str | bytes) -> Self:
        start_bytes, end_bytes = encode_bytes("start", start), encode_bytes("end", end)
        # No key is below either of these ends, to which the protocol gives other meanings.
        if end_bytes in (b"", b"\0"):
            return cls(b"\1", b"\1")
        return cls(start_bytes or b"\0", end_bytes)


@dataclass(frozen=True)
class Page:
    """The entries of a range in key order, as of `revision`."""

    entries: list[Entry]
    revision: int
    has_more: bool


@dataclass(frozen=True)
class CasResult:
    """True if the write succeeded. After a mismatch, `current` is the key's entry, if it exists."""

    succeeded: bool
    revision: int
    current: Entry | None

    def __bool__(self) -> bool:
        return self.succeeded


@dataclass(frozen=True)
class DeleteResult:
    deleted_count: int
    revision: int


class WatchEvent(NamedTuple):
    """A put or a deletion. The entry of a deletion has only its key and `mod_revision`."""

    deleted: bool
    entry: Entry

    @property
    def revision(self) -> int:
        return self.entry.mod_revision


def decode_entry(message: proto.KeyValue) -> Entry:
    return Entry(
        message.key,
        message.value,
        message.create_revision,
        message.mod_revision,
        message.version,
        message.session_id,
    )


def to_key_range(keys: str | bytes | KeyRange) -> KeyRange:
    """Takes a string as one key."""
    return keys if isinstance(keys, KeyRange) else KeyRange(encode_bytes("key", keys), b"")


def to_prefix_range(keys: str | bytes | KeyRange) -> KeyRange:
    """Takes a string as a prefix."""
    return keys if isinstance(keys, KeyRange) else KeyRange.prefix(keys)
