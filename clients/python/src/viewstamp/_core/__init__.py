"""Connections, routing and retries. Everything here is confined to one asyncio event loop."""
