"""A shard of a worker of the blocking client."""

from typing import TYPE_CHECKING

from viewstamp import aio
from viewstamp.blocking._runner import LoopRunner
from viewstamp.grants import LossReason

if TYPE_CHECKING:
    from viewstamp.blocking.client import Namespace


class OwnedShard:
    """The blocking form of `viewstamp.aio.OwnedShard`."""

    def __init__(
        self, runner: LoopRunner, delegate: aio.OwnedShard, namespace: "Namespace"
    ) -> None:
        self.index = delegate.index
        self.fencing_token = delegate.fencing_token
        self.token = delegate.token
        self.namespace = namespace.with_fence(self.fencing_token)
        self._runner = runner
        self._delegate = delegate

    def is_owner(self) -> bool:
        return self._delegate.is_owner()

    def get_loss_reason(self) -> LossReason | None:
        return self._delegate.get_loss_reason()

    def report_load(self, load: float) -> None:
        self._delegate.report_load(load)

    def wait_until_lost(self, timeout: float | None = None) -> bool:
        self._runner.run_unless_stopped(lambda: self._delegate.wait_until_lost(timeout))
        return not self.is_owner()
