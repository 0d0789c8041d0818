"""Renews sessions from a thread while the application's code blocks their event loop."""

import asyncio
import contextlib
import math
import threading
from collections.abc import Callable
from functools import partial

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.channel import Channel
from viewstamp._core.nodes import NodePool, logger
from viewstamp._core.renewals import Renewer
from viewstamp.aio._lease import MAX_SLEEP_SECONDS, Lease


class StallGuard:
    """The thread has its own event loop, and connects only after a stall.

    On the stalled loop a timer needs two of the application's steps, and a response two more.
    """

    def __init__(self, pool: NodePool) -> None:
        self._original_pool = pool
        self._pool: NodePool | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._stop_requested = asyncio.Event()

    def add_lease(self, lease: Lease) -> None:
        if self._pool is None:
            self._start_thread()
        if self._pool is not None:
            guarded = _GuardedLease(lease, self._pool)
            lease.stall_listener = partial(self._submit, guarded.renew_session)
            lease.end_listeners.append(partial(self._submit, guarded.close))
            self._submit(guarded.check_timer)

    def close(self) -> None:
        self._submit(self._stop_requested.set)

    def _start_thread(self) -> None:
        loop, pool = asyncio.new_event_loop(), self._original_pool.create_copy()
        thread = threading.Thread(
            target=self._run_loop, args=[loop, pool], name="viewstamp-renewals", daemon=True
        )
        try:
            thread.start()
        except RuntimeError as error:
            loop.close()
            logger.warning("renewals will wait for a blocked event loop: %s", error)
        else:
            self._loop, self._pool = loop, pool

    def _run_loop(self, loop: asyncio.AbstractEventLoop, pool: NodePool) -> None:
        async def serve_leases() -> None:
            await self._stop_requested.wait()
            pool.close()

        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(serve_leases())

    def _submit(self, callback: Callable[[], None]) -> None:
        if self._loop is not None and not self._original_pool.is_inherited():
            # The loop may be closed.
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(callback)


class _GuardedLease:
    """Renews once at the start of each stall and once at its end, so a hung loop loses its grants.

    Its methods run on the guard's thread.
    """

    def __init__(self, lease: Lease, pool: NodePool) -> None:
        self._lease = lease
        self._pool = pool
        self._sender: tuple[Channel, Renewer] | None = None
        # The lease's `timer_time` at the start of the latest stall.
        self._stall_start_time = -math.inf

    def check_timer(self) -> None:
        lease = self._lease
        if lease.ended.is_set():
            return
        timer_time, sleep_seconds = lease.timer_time, lease.stall_seconds
        if timer_time != self._stall_start_time:
            sleep_seconds += timer_time - clock.get_time()
        if sleep_seconds <= 0:
            self._stall_start_time = timer_time
            self.renew_session()
        sleep_seconds = min(sleep_seconds, MAX_SLEEP_SECONDS)
        asyncio.get_running_loop().call_later(sleep_seconds, self.check_timer)

    def renew_session(self) -> None:
        lease, now = self._lease, clock.get_time()
        selector = lease.channel.selector
        if lease.find_loss_reason() is not None or selector is None:
            return
        if self._sender is None:
            channel = Channel(self._pool, lease.channel.namespace)
            self._sender = channel, Renewer(channel, lease.ttl)
        channel, renewer = self._sender
        # The route of a notice has no namespace.
        route = proto.Route(namespace=channel.namespace)
        route.MergeFrom(selector.route)
        channel.offer_route(route)
        if channel.group_id == lease.group_id:
            renewer.start_renewal(lease.create_renewal(), now, partial(self._on_renewed, now))

    def close(self) -> None:
        if self._sender is not None:
            channel, _ = self._sender
            channel.close()
            self._pool.listeners.remove(channel)

    def _on_renewed(self, send_time: float, response: proto.Response) -> None:
        if response.renew_sessions.ttl_millis[0]:
            self._lease.try_extend_deadline(send_time)
