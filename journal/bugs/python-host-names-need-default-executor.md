# The Python client could not connect to host names again

**Found by** two independent testers (models), in 0.4.0.

**Symptom.** Nodes with host names restarted in turn. A client whose main thread had returned, or whose application filled the default executor, never connected again and logged nothing.

**Cause.** asyncio resolves names on that executor. After the main thread's return it raises `RuntimeError`, which ended the connection's task and left the node connecting.

**Fix.** Each look-up has a daemon thread, and the previous addresses apply if none can start. Every exception fails the connection.
Node's look-ups share libuv's pool with the application, so it uses the previous addresses after 500 ms.

**Cost.** A short-lived thread per connection to a name.

**Tests.** `test_hosts.py`, `hosts.test.mjs`.
