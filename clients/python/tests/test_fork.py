"""Each program forks while it holds grants. The child leaves through all its context managers."""

import pytest
from support import run_program

PRELUDE = """
import asyncio, contextlib, os, sys, threading, viewstamp
endpoints, name = sys.argv[1:]
acquired = threading.Event()

class Listener(viewstamp.ShardListener):
    def on_acquired(self, shard, token): print("acquired", flush=True); acquired.set()
    def on_released(self, shard, reason): print("released", flush=True)

def check_child(session, leadership, shards):
    assert not (session.is_open() or leadership.is_leader() or shards.is_owner(0))
    with viewstamp.connect(endpoints, timeout=60) as own_client:
        assert own_client.get_namespace("default").get_leader(name).token == leadership.token

def check_parent(leadership, shards):
    assert os.wait()[1] == 0
    assert leadership.is_leader() and shards.is_owner(0)
"""

BLOCKING = """
with viewstamp.connect(endpoints, timeout=60) as client:
    namespace = client.get_namespace("default")
    with namespace.open_session(60) as session, session.campaign(name) as leadership:
        with session.join_shard_set(name, 1, "w", Listener()) as shards:
            acquired.wait()
            routes = namespace.observe_shard_set(name)
            if os.fork() == 0:
                with contextlib.suppress(viewstamp.UnavailableError):
                    sys.exit(f"the child routes with {routes.current}")
                check_child(session, leadership, shards)
                assert leadership.wait_until_lost() is not None
                try:
                    namespace.put(name, "child")
                except viewstamp.UnavailableError as error:
                    sys.exit("after a fork" not in str(error))
                sys.exit("the child has used the parent's client")
            check_parent(leadership, shards)
            namespace.with_fence(leadership.fencing_token).put(name, "parent")
"""

ASYNCIO = """
async def main():
    async with viewstamp.aio.connect(endpoints, timeout=60) as client:
        namespace = client.get_namespace("default")
        async with await namespace.open_session(60) as session:
            leadership = await session.campaign(name)
            async with leadership, await session.join_shard_set(name, 1, "w", Listener()) as shards:
                while not shards.is_owner(0):
                    await asyncio.sleep(0.01)
                if os.fork() == 0:
                    check_child(session, leadership, shards)
                    return True
                check_parent(leadership, shards)
                await namespace.with_fence(leadership.fencing_token).put(name, "parent")

async def exit_child():
    if await main():
        os._exit(0)

asyncio.run(exit_child())
"""


@pytest.mark.parametrize("program", [BLOCKING, ASYNCIO], ids=["blocking", "asyncio"])
def test_forked_child_owns_nothing_and_ends_nothing(program, endpoints, namespace, name):
    assert run_program(PRELUDE + program, endpoints, name) == ["acquired", "released"]
    assert namespace.get(name).value == b"parent"


CHILD_OF_CALLBACK = """
import time

class SlowListener(Listener):
    def on_released(self, shard, reason): time.sleep(0.2); super().on_released(shard, reason)

class ForkingListener(viewstamp.ShardListener):
    def on_released(self, shard, reason): pass
    def on_acquired(self, shard, token):
        if os.fork() == 0:
            with viewstamp.connect(endpoints, timeout=60) as own_client:
                session = own_client.get_namespace("default").open_session(60)
                session.join_shard_set(name + "-child", 1, "w", SlowListener())
                acquired.wait()
            os._exit(0)
        os.wait()
        acquired.set()

with viewstamp.connect(endpoints, timeout=60) as client:
    client.get_namespace("default").open_session(60).join_shard_set(name, 1, "w", ForkingListener())
    acquired.wait()
"""


def test_child_of_a_callback_waits_for_its_own_close(endpoints, namespace, name):
    assert run_program(PRELUDE + CHILD_OF_CALLBACK, endpoints, name) == ["acquired", "released"]
    assert namespace.get_leader(f"{name}-child/0") is None
