"""A shard set membership of the blocking client."""

from typing import Self

from viewstamp import aio
from viewstamp.blocking._runner import LoopRunner
from viewstamp.blocking.leadership import Leadership


class ShardMembership:
    """The blocking form of `viewstamp.aio.ShardMembership`."""

    def __init__(self, runner: LoopRunner, delegate: aio.ShardMembership) -> None:
        self._runner = runner
        self._delegate = delegate

    def get_ownership(self, shard: int) -> Leadership | None:
        ownership = self._delegate.get_ownership(shard)
        return Leadership(self._runner, ownership) if ownership else None

    def is_owner(self, shard: int) -> bool:
        return self._delegate.is_owner(shard)

    def get_owned_shards(self) -> list[int]:
        return self._delegate.get_owned_shards()

    def report_load(self, shard: int, load: float) -> None:
        self._delegate.report_load(shard, load)

    def is_replaced(self) -> bool:
        return self._delegate.is_replaced()

    def leave(self) -> None:
        self._runner.run_unless_stopped(self._delegate.leave)

    def leave_after_failure(self) -> None:
        self._runner.run_unless_stopped(self._delegate.leave_after_failure)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _trace: object) -> None:
        if isinstance(error, Exception):
            self.leave_after_failure()
        else:
            self.leave()
