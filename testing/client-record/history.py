"""Reads a record into calls. All orders are line indexes of the record, which agree with real time; no check compares clocks of two processes."""

import bisect
import collections
import dataclasses
import functools
import json
import math
import typing

NUMBER_FIELDS = {"revision", "token", "create_revision", "mod_revision", "version", "session_id", "deleted_count", "incremented_value",
                 "expected_revision", "start_revision", "delta"}
KEY_OPERATIONS = {"get", "list", "put", "compare_and_set", "delete", "commit"}


class Entry(typing.NamedTuple):
    key: str
    value: str
    create_revision: int
    mod_revision: int
    version: int
    session_id: int


@dataclasses.dataclass(slots=True, eq=False)
class Call:
    process: str
    language: str
    namespace: str
    op: str
    arguments: dict
    target: "Call | None"
    session: "Call | None"
    start: int
    end: float = math.inf
    result: dict | None = None
    error: str | None = None
    events: list | tuple = ()

    def is_refused(self):
        return self.error not in (None, "outcome_unknown")

    def is_write(self):
        if self.op == "commit":
            return any(operation["op"] != "get" for operation in self.arguments["then"] + self.arguments.get("otherwise", []))
        return self.op in ("put", "compare_and_set", "delete")

    def __repr__(self):
        return f"{self.process} lines={self.start + 1}..{self.end + 1} {self.op} {str(self.arguments)[:300]} result={str(self.result)[:300]} error={self.error}"


@dataclasses.dataclass
class LoadedRecord:
    calls: dict
    marks: dict
    workers: dict
    times: list

    def get_mark_index(self, name):
        return self.marks[name][-1]["index"]


def decode_object(fields):
    for name in NUMBER_FIELDS.intersection(fields):
        if fields[name] is not None:
            fields[name] = int(fields[name])
    return Entry(**fields) if "create_revision" in fields else fields


def load_record(path):
    record = LoadedRecord(collections.defaultdict(list), collections.defaultdict(list), {}, [])
    calls_by_id = {}
    decode = json.JSONDecoder(object_hook=decode_object).decode
    with open(path) as lines:
        for index, line in enumerate(lines):
            time, process, message = decode(line)
            record.times.append(time)
            if not process:
                record.marks[message["mark"]].append(message | {"index": index})
                if message["mark"] == "worker":
                    record.workers[message["process"]] = message
            elif "op" in message:
                target, session = (calls_by_id.get((process, message.get(name))) for name in ("target", "session"))
                call = calls_by_id[process, message["id"]] = Call(
                    process, record.workers[process]["language"], target.namespace if target else message["namespace"], message["op"], message, target, session, index)
                record.calls[call.namespace].append(call)
            elif "event" in message:
                call = calls_by_id[process, message["id"]]
                call.events = call.events or []
                call.events.append((index, message["event"]))
            else:
                call = calls_by_id[process, message["id"]]
                call.end, call.result, call.error = index, message.get("result"), message.get("error", {}).get("type")
    return record


def get_directory(key):
    return key[:key.rindex("/") + 1]


def list_changes(watch):
    """Returns (line index, revision, key, entry), with the entry None for a deletion."""
    return [(index, event["entry"].mod_revision, event["entry"].key, None if event["deleted"] else event["entry"])
            for index, event in watch.events if event["type"] == "change"]


class RunningMaximum:
    """The greatest value among the (line index, value) pairs before a line."""

    def __init__(self, pairs):
        self._indexes, self._values = [], [0]
        for index, value in sorted(pairs):
            if value > self._values[-1]:
                self._indexes.append(index)
                self._values.append(value)

    def get_before(self, index):
        return self._values[bisect.bisect_left(self._indexes, index)]


class NamespaceHistory:
    """The calls of one namespace, and its changes as the auditor's watch has reported them."""

    def __init__(self, record, namespace):
        self.record, self.namespace = record, namespace
        self.calls = record.calls[namespace]
        self.calls_by_op = collections.defaultdict(list)
        for call in self.calls:
            self.calls_by_op[call.op].append(call)
        self.key_calls = [call for call in self.calls if call.op in KEY_OPERATIONS]
        self.audit_watch = self.calls_by_op["watch"][0]
        self.changes = collections.defaultdict(dict)
        self.report_indexes = {}
        self.versions = collections.defaultdict(lambda: ([0], [None]))
        self.keys_by_directory = collections.defaultdict(set)
        for index, revision, key, entry in list_changes(self.audit_watch):
            self.changes[revision][key] = entry
            self.report_indexes.setdefault(revision, index)
            self.versions[key][0].append(revision)
            self.versions[key][1].append(entry)
            self.keys_by_directory[get_directory(key)].add(key)

    def get_entry(self, key, revision):
        revisions, entries = self.versions[key]
        return entries[bisect.bisect_right(revisions, revision) - 1]

    def list_keys(self, key_range):
        if "prefix" not in key_range:
            return [key_range["key"]]
        return sorted(key for directory, keys in self.keys_by_directory.items() if directory.startswith(key_range["prefix"]) for key in keys)

    @functools.cached_property
    def value_revisions(self):
        """The revisions at which each value was stored. Counters and locks have no unique values."""
        revisions = collections.defaultdict(set)
        for revision, changes in self.changes.items():
            for entry in changes.values():
                if entry and entry.value.startswith("v"):
                    revisions[entry.value].add(revision)
        return revisions

    def list_applied_revisions(self, call):
        """The revisions that have one of the unique values of call."""
        arguments = call.arguments
        operations = arguments["then"] + arguments.get("otherwise", []) if call.op == "commit" else [arguments]
        return sorted(revision for revisions in {frozenset(self.value_revisions.get(operation.get("value"), ())) for operation in operations} for revision in revisions)

    @functools.cached_property
    def session_ends(self):
        """By session id, the revisions that have deleted its ephemeral keys."""
        ends = collections.defaultdict(set)
        for key in self.keys_by_directory["d/ephemeral/"]:
            revisions, entries = self.versions[key]
            if entries[-1] is None and entries[-2]:
                ends[entries[-2].session_id].add(revisions[-1])
        return ends
