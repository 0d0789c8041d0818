"""The shard loads of one session, divided among its renewals."""

import math
from collections.abc import Callable, Iterable, Iterator

from viewstamp import _proto as proto
from viewstamp.errors import InvalidArgumentError

_MAX_FLOAT32 = 3.4028234663852886e38

# A node reads a frame of up to 4,096 bytes without waiting for a buffer.
_MAX_BYTES_PER_LOAD = 7
_MAX_BYTES_PER_RENEWAL = 512 * _MAX_BYTES_PER_LOAD
_MAX_REPORT_HEADER_BYTES = 24

# Returns the shards of one membership that have a load, with that load.
LoadSource = Callable[[], Iterable[tuple[int, float]]]


def check_load(shard: int, load: float) -> float:
    if not isinstance(load, int | float) or not 0 <= load < math.inf:
        raise InvalidArgumentError(f"load={load!r} of shard={shard} is negative or not finite")
    return min(load, _MAX_FLOAT32)


class LoadCursor:
    def __init__(self, session_id: int) -> None:
        # By shard set. A membership adds itself from any thread.
        self.sources: dict[str, LoadSource] = {}
        self._session_id = session_id
        self._remaining_loads: Iterator[tuple[str, int, float]] = iter(())
        self._next_load: tuple[str, int, float] | None = None

    def has_unsent_loads(self) -> bool:
        return self._next_load is not None

    def take_reports(self) -> list[proto.ShardLoadReport]:
        """Returns the next loads of the present round, and starts a round if the last has ended."""
        if self._next_load is None:
            self._remaining_loads = (
                (shard_set, shard, load)
                for shard_set, source in self.sources.copy().items()
                for shard, load in source()
            )
            self._next_load = next(self._remaining_loads, None)
        reports: list[proto.ShardLoadReport] = []
        remaining_bytes = _MAX_BYTES_PER_RENEWAL
        while self._next_load is not None:
            shard_set, shard, load = self._next_load
            starts_report = not reports or reports[-1].shard_set != shard_set
            remaining_bytes -= _MAX_BYTES_PER_LOAD
            if starts_report:
                remaining_bytes -= _MAX_REPORT_HEADER_BYTES + len(shard_set.encode())
            if remaining_bytes < 0:
                break
            if starts_report:
                reports.append(
                    proto.ShardLoadReport(session_id=self._session_id, shard_set=shard_set)
                )
            reports[-1].shards.append(shard)
            reports[-1].loads.append(load)
            self._next_load = next(self._remaining_loads, None)
        return reports
