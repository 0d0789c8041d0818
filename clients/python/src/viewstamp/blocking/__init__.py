"""The blocking form of the client: the asyncio form on a thread of its own.

All objects are thread-safe. Each method is documented at its counterpart in `viewstamp.aio`.
"""
