"""Runs a client's adapter (docs/development/conformance.md), and records each line to and from it."""

import asyncio
import json
import os
import re
import subprocess
import time

NATIVE_LANGUAGES = ["java", "go", "node", "python"]
PADDING = re.compile(rb"~{64,}")


class Record:
    """One thread writes a command before it is sent, and a response after it is read. So the order of lines agrees with real time."""

    def __init__(self, path):
        self._file = open(path, "wb", buffering=1 << 20)
        self._start_time = time.monotonic()

    def add_line(self, process, line):
        if len(line) > 1000:
            line = PADDING.sub(lambda match: b"~%d" % len(match[0]), line)
        self._file.write(b'[%.4f,"%s",%s]\n' % (time.monotonic() - self._start_time, process.encode(), line))

    def add_mark(self, mark, **fields):
        self.add_line("", json.dumps({"mark": mark, **fields}).encode())

    def close(self):
        self._file.close()


def build_adapter_command(language):
    if language == "java":
        return [os.environ["JAVA_HOME"] + "/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp", os.environ["ADAPTER_CLASS_PATH"],
                "io.viewstamp.testkit.conformance.adapter.JavaAdapter"]
    if language == "etcd":
        return ["/usr/bin/python3", os.path.dirname(__file__) + "/etcd_adapter.py"]
    return [f"clients/{language}/conformance/adapter"]


class Adapter(asyncio.SubprocessProtocol):
    def __init__(self, name, language, record):
        self.name, self.language, self.record = name, language, record
        self.pending_calls = {}
        self.exited = asyncio.get_running_loop().create_future()
        self._event_handlers = {}
        self._last_id = 0
        self._partial_line = b""
        self._unsent_lines = []
        self._is_killed = False
        self._transport = None

    async def start(self, command_prefix, environment, log_path):
        with open(log_path, "a") as log:
            self._transport, _ = await asyncio.get_running_loop().subprocess_exec(
                lambda: self, *command_prefix, *build_adapter_command(self.language), env=environment,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)

    def start_call(self, op, on_event=None, **arguments):
        """Returns the command's id, and a future of its result, which is None after an error."""
        self._last_id += 1
        line = json.dumps({"id": self._last_id, "op": op, **arguments}, separators=(",", ":")).encode()
        self.record.add_line(self.name, line)
        future = self.pending_calls[self._last_id] = asyncio.get_running_loop().create_future()
        if on_event:
            self._event_handlers[self._last_id] = on_event
        if not self._unsent_lines:
            asyncio.get_running_loop().call_soon(self._flush_lines)
        self._unsent_lines.append(line)
        return self._last_id, future

    def call(self, op, **arguments):
        return self.start_call(op, **arguments)[1]

    async def create_object(self, op, **arguments):
        """Returns the id of the new object, or None after an error."""
        object_id, future = self.start_call(op, **arguments)
        return None if await future is None else object_id

    def _flush_lines(self):
        if not self._is_killed and not self.exited.done():
            self._transport.get_pipe_transport(0).write(b"\n".join(self._unsent_lines) + b"\n")
        self._unsent_lines.clear()

    def pipe_data_received(self, _descriptor, data):
        *lines, self._partial_line = (self._partial_line + data).split(b"\n")
        for line in lines:
            self.record.add_line(self.name, line)
            message = json.loads(line)
            if "event" in message:
                if handler := self._event_handlers.get(message["id"]):
                    handler(message["event"])
            elif not (future := self.pending_calls.pop(message["id"])).done():
                future.set_result(message.get("result"))

    def process_exited(self):
        if not self._is_killed:
            self.record.add_mark("unexpected_exit", process=self.name, exit_code=self._transport.get_returncode())
        self.exited.set_result(None)

    def send_signal(self, signal_number):
        if not self.exited.done():
            self._transport.send_signal(signal_number)

    def kill(self):
        if not self._is_killed and not self.exited.done():
            self._is_killed = True
            self._transport.kill()
