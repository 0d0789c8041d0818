"""The client's own tasks."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


class InternalTask(asyncio.Task[T]):
    """A task that `asyncio.all_tasks` does not list. Its creator must keep a reference to it.

    The exit of `asyncio.run` cancels all listed tasks, as do many shutdown routines. The close that
    follows needs the renewals, the deadline timer and the callbacks. It also bypasses the loop's
    task factory, so it never starts eagerly.
    """

    def __init__(self, coroutine: Coroutine[Any, Any, T]) -> None:
        super().__init__(coroutine, loop=asyncio.get_running_loop())
        asyncio._unregister_task(self)

    def __del__(self) -> None:
        """The tasks of a client that is never closed remain pending, which is no error."""
        if self.done():
            super().__del__()
