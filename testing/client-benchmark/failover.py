"""An open-loop load through the conformance adapter of one client."""

import json
import math
import threading
import time

OPERATIONS_PER_SECOND = 200
WINDOW_SECONDS = 5
TIMEOUT_SECONDS = 10


class AdapterLoad:
    """Alternates puts and gets, until the adapter process ends. A failed operation has an infinite latency."""

    def __init__(self, process, language, variables):
        self._process = process
        self._key = f"failover/{language}"
        # Both are by command id.
        self._due_times = {}
        self._latencies = {}
        self._send_command(
            id=1,
            op="connect",
            endpoints=variables["VIEWSTAMP_ENDPOINTS"].split(","),
            namespace="default",
            timeout_ms=TIMEOUT_SECONDS * 1000,
            ca_file=variables["VIEWSTAMP_TLS_CA"],
            certificate_file=variables["VIEWSTAMP_TLS_CERTIFICATE"],
            key_file=variables["VIEWSTAMP_TLS_KEY"],
            revocation_list_file="",
            access_token="",
        )
        if "result" not in (response := json.loads(process.stdout.readline())):
            raise RuntimeError(f"the adapter of language={language} cannot connect: {response}")
        self._is_stopped = False
        self._sender = threading.Thread(target=self._send_operations, daemon=True)
        self._sender.start()
        threading.Thread(target=self._read_responses, daemon=True).start()

    def stop(self):
        self._is_stopped = True
        self._sender.join()

    def compute_p99_millis(self, start_time):
        latencies = sorted(
            self._latencies.get(command_id, math.inf)
            for command_id, due_time in self._due_times.copy().items()
            if 0 <= due_time - start_time < WINDOW_SECONDS
        )
        return 1000 * latencies[math.ceil(0.99 * len(latencies)) - 1]

    def _send_command(self, **command):
        self._process.stdin.write(json.dumps(command) + "\n")
        self._process.stdin.flush()

    def _send_operations(self):
        command_id, due_time = 1, time.monotonic()
        while not self._is_stopped:
            command_id, due_time = command_id + 1, due_time + 1 / OPERATIONS_PER_SECOND
            time.sleep(max(0, due_time - time.monotonic()))
            self._due_times[command_id] = due_time
            operation = "get" if command_id % 2 else "put"
            self._send_command(id=command_id, target=1, op=operation, key=self._key, value="v")

    def _read_responses(self):
        for line in self._process.stdout:
            if "result" in (response := json.loads(line)):
                self._latencies[response["id"]] = time.monotonic() - self._due_times[response["id"]]
