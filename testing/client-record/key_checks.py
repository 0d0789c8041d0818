"""Executes each key call on a model at its revision, gives each revision one cause, and checks orders and watches."""

import bisect
import collections

from history import Entry, RunningMaximum, get_directory, list_changes

MAX_READ_LEASE_SECONDS = 0.5
RESULT_PROMISES = {"put": "durability", "delete": "deletions", "compare_and_set": "compare-and-set", "commit": "atomic-transactions", "list": "consistent-paging"}


class Execution:
    """Runs operations on the state at base_revision."""

    def __init__(self, history, base_revision):
        self.history, self.base_revision = history, base_revision
        self.changes = {}

    def get_entry(self, key):
        return self.changes[key] if key in self.changes else self.history.get_entry(key, self.base_revision)

    def list_entries(self, key_range):
        return [entry for key in self.history.list_keys(key_range) if (entry := self.get_entry(key))]

    def put_value(self, key, value, session_id=0):
        previous, revision = self.get_entry(key), self.base_revision + 1
        self.changes[key] = Entry(key, value, previous.create_revision if previous else revision, revision, previous.version + 1 if previous else 1, session_id)

    def is_condition_true(self, condition):
        entry = self.get_entry(condition["key"])
        if "value" in condition:
            return entry is not None and entry.value == condition["value"]
        return (entry.mod_revision if entry else 0) == condition["mod_revision"]

    def execute_operation(self, operation, session_id=0):
        if operation["op"] == "put":
            self.put_value(operation["key"], operation["value"], session_id)
            return {}
        entries = self.list_entries(operation)
        if operation["op"] == "increment":
            total = (int(entries[0].value) if entries else 0) + operation["delta"]
            self.put_value(operation["key"], str(total))
            return {"incremented_value": total}
        if operation["op"] == "delete":
            self.changes.update((entry.key, None) for entry in entries)
            return {"deleted_count": len(entries)}
        return {"entries": entries}

    def execute_call(self, call):
        arguments = call.arguments
        if call.op == "compare_and_set":
            if self.is_condition_true({"key": arguments["key"], "mod_revision": arguments["expected_revision"]}):
                self.put_value(arguments["key"], arguments["value"])
                return {"succeeded": True}
            return {"succeeded": False, "current": self.list_entries(arguments)}
        if call.op == "commit":
            succeeded = all(map(self.is_condition_true, arguments.get("conditions", [])))
            return {"succeeded": succeeded, "results": [self.execute_operation(operation) for operation in arguments["then" if succeeded else "otherwise"]]}
        return self.execute_operation(arguments, call.session.result["session_id"] if call.session else 0)


def has_fields(actual, expected):
    if isinstance(expected, dict):
        return all(name in actual and has_fields(actual[name], value) for name, value in expected.items())
    if isinstance(expected, list):
        return len(actual) == len(expected) and all(map(has_fields, actual, expected))
    return actual == expected


def claims_change(call):
    """Whether the result of call says that it has created a revision."""
    if call.op == "commit":
        operations = call.arguments["then" if call.result["succeeded"] else "otherwise"]
        return any(operation["op"] in ("put", "increment") for operation in operations)
    return call.op == "put" or bool(call.result.get("succeeded") or call.result.get("deleted_count"))


def check_results(history, report):
    causes = collections.defaultdict(list)
    unknown_deletions = []
    for call in history.key_calls:
        if call.op != "get" and call.result is not None:
            revision, has_change = call.result["revision"], claims_change(call)
            execution = Execution(history, revision - has_change)
            expected = execution.execute_call(call)
            is_increment = call.op == "commit" and call.arguments["then"][0]["op"] == "increment"
            is_valid = has_fields(call.result, expected) and execution.changes == (history.changes.get(revision) if has_change else {})
            report("atomic-increments" if is_increment else RESULT_PROMISES[call.op], call, is_valid, expected)
            if has_change:
                causes[revision].append(call)
        if not call.is_write():
            continue
        revisions = history.list_applied_revisions(call)
        report("at-most-once", call, len(set(revisions)) <= 1, revisions)
        if call.is_refused() or (call.result is not None and not claims_change(call)):
            report("not-applied", call, not revisions, revisions)
        elif call.result is None and revisions:
            execution = Execution(history, revisions[0] - 1)
            execution.execute_call(call)
            report("unknown-outcomes", call, execution.changes == history.changes[revisions[0]], execution.changes)
            causes[revisions[0]].append(call)
        elif call.result is None and call.op == "delete":
            unknown_deletions.append(call)
    for revision, changes in history.changes.items():
        if revision in causes:
            report("one-cause-per-revision", causes[revision][0], len(causes[revision]) == 1, causes[revision])
        elif not all(key.startswith(("d/lock/", "d/ephemeral/")) and (entry is None or not entry.value) for key, entry in changes.items()):
            cause = next((call for call in unknown_deletions if can_explain_deletion(history, call, revision)), None)
            report("one-cause-per-revision", cause, cause is not None, (revision, changes))
            if cause:
                unknown_deletions.remove(cause)


def can_explain_deletion(history, call, revision):
    key_range = call.arguments.get("key") or call.arguments["prefix"]
    if call.start > history.report_indexes[revision] or not next(iter(history.changes[revision])).startswith(key_range):
        return False
    execution = Execution(history, revision - 1)
    execution.execute_call(call)
    return execution.changes == history.changes[revision]


def find_read_revision(history, call, min_revision):
    """Returns the first revision from min_revision on at which the result of a get is true, or None."""
    revisions, entries = history.versions[call.arguments["key"]]
    entry = next(iter(call.result["entries"]), None)
    index = bisect.bisect_right(revisions, max(min_revision, entry.mod_revision if entry else 0)) - 1
    while entry is None and index < len(entries) - 1 and entries[index] is not None:
        index += 1
    return max(min_revision, revisions[index]) if entries[index] == entry else None


def check_real_time(history, report):
    """Every response, event and grant shows that its revision exists. A later read must not be older, and a later write must be newer."""
    reported = RunningMaximum(
        [(index, revision) for watch in history.calls_by_op["watch"] for index, revision, _, _ in list_changes(watch)]
        + [(call.end, call.result["token"]) for call in history.calls_by_op["campaign"] + history.calls_by_op["get_leader"] if call.result]
        + [(index, event["token"]) for call in history.calls_by_op["join_shard_set"] for index, event in call.events if event["type"] == "acquired"])
    completions = sorted((call for call in history.key_calls if call.result is not None), key=lambda call: call.end, reverse=True)
    revisions, completed_revision = {}, 0
    for call in history.key_calls:
        while completions and completions[-1].end < call.start:
            completed_revision = max(completed_revision, revisions.pop(completions.pop()))
        min_revision = max(completed_revision, reported.get_before(call.start))
        if call.result is None:
            if call.is_write() and (applied := history.list_applied_revisions(call)):
                report("real-time-order", call, applied[0] > min_revision, min_revision)
        elif call.op == "get":
            revision = find_read_revision(history, call, min_revision)
            report("leased-reads" if history.namespace == "leased" else "current-reads", call, revision is not None, min_revision)
            revisions[call] = revision or 0
        else:
            revisions[call] = call.result["revision"]
            report("real-time-order", call, revisions[call] - claims_change(call) >= min_revision, min_revision)


def check_client_order(history, report):
    last_revisions = collections.defaultdict(int)
    for call in history.key_calls:
        if call.language == "etcd" or not call.is_write():
            continue
        if call.result is not None:
            revision, has_change = call.result["revision"], claims_change(call)
        elif applied := history.list_applied_revisions(call):
            revision, has_change = applied[0], True
        else:
            continue
        report("client-order", call, revision - has_change >= last_revisions[call.target], last_revisions[call.target])
        last_revisions[call.target] = revision


def check_minority(history, report):
    record = history.record
    starts = [call.start for call in history.key_calls]
    for started, ended in zip(record.marks["minority_started"], record.marks["minority_ended"]):
        for call in history.key_calls[bisect.bisect(starts, started["index"]):bisect.bisect(starts, ended["index"])]:
            may_use_lease = history.namespace == "leased" and not call.is_write() and record.times[call.start] < record.times[started["index"]] + MAX_READ_LEASE_SECONDS
            if record.workers[call.process]["host"] in started["hosts"] and call.end < ended["index"] and not may_use_lease:
                report("minority-refuses", call, call.result is None, started)


def check_watches(history, report):
    """The events of one revision may have any order. A watch that has neither failed nor been closed must be complete."""
    record = history.record
    changes_by_directory = collections.defaultdict(list)
    for revision, changes in history.changes.items():
        for key, entry in changes.items():
            changes_by_directory[get_directory(key)].append((revision, key, entry))
    closed_watches = {call.target for call in history.calls_by_op["close"]}
    killed_processes = {mark["process"] for mark in record.marks["worker_killed"] if mark["index"] < record.get_mark_index("ended")}
    settled_revision = max(revision for revision, index in history.report_indexes.items() if index < record.get_mark_index("settled"))
    for watch in history.calls_by_op["watch"][1:]:
        expected = changes_by_directory[watch.arguments["prefix"]]
        expected = expected[bisect.bisect_left(expected, (watch.arguments["start_revision"],)):]
        actual = [change[1:] for change in list_changes(watch)]
        if actual:
            remaining = set(expected[:bisect.bisect_left(expected, actual[-1][0] + 1, key=lambda change: change[0])])
        for index, change in enumerate(actual):
            is_valid = index < len(expected) and change[0] == expected[index][0] and change in remaining
            remaining.discard(change)
            report("watches", watch, is_valid, (change, expected[index:index + 1]))
            if not is_valid:
                break
        has_ended = watch in closed_watches or watch.target in closed_watches or watch.process in killed_processes or len(actual) < len(watch.events)
        if watch.result is not None and not has_ended:
            report("watches-complete", watch, len(actual) >= len(expected) or expected[len(actual)][0] > settled_revision, expected[len(actual):][:1])


def check_audit(history, report):
    """The other checks rely on the auditor's watch. Its own events must be ordered, and end with the auditor's last write."""
    changes = list_changes(history.audit_watch)
    revisions = [revision for _, revision, _, _ in changes]
    is_valid = (len(changes) == len(history.audit_watch.events) and revisions == sorted(revisions) and "d/audit/last" in history.keys_by_directory["d/audit/"]
                and len(changes) == sum(map(len, history.changes.values())))
    report("audit-complete", history.audit_watch, is_valid, history.audit_watch.events[-1])
