"""The addresses of a node's host."""

import asyncio
import concurrent.futures
import ipaddress
import random
import socket
import threading


class HostResolver:
    """Looks up one host on a thread of its own.

    The application can fill the loop's default executor, which also ends with the main thread.
    """

    def __init__(self, host: str) -> None:
        self._host = host
        self._addresses: list[str] = []
        self._attempt_index = random.randrange(1 << 16)

    async def list_addresses(self) -> list[str]:
        """Starts with another address at each call, because the first may be a paused node's."""
        try:
            return [str(ipaddress.ip_address(self._host))]
        except ValueError:
            pass
        future: concurrent.futures.Future[list[str]] = concurrent.futures.Future()
        future.set_running_or_notify_cancel()
        try:
            threading.Thread(target=self._look_up_host, args=[future], daemon=True).start()
        except RuntimeError:
            # A process at its thread limit or its exit uses the previous result.
            if not self._addresses:
                raise
        else:
            self._addresses = await asyncio.wrap_future(future)
        self._attempt_index += 1
        offset = self._attempt_index % len(self._addresses)
        return self._addresses[offset:] + self._addresses[:offset]

    def _look_up_host(self, future: concurrent.futures.Future[list[str]]) -> None:
        try:
            results = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
            future.set_result(sorted({str(result[4][0]) for result in results}))
        except Exception as error:
            future.set_exception(error)
