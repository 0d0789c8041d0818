"""Runs all checks on a record, and prints each promise's cases and violations."""

import collections
import functools

import grant_checks
import key_checks
from history import NamespaceHistory

LANGUAGES = ["java", "go", "node", "python", "etcd"]
DOCUMENTED_ERRORS = {"outcome_unknown", "unavailable", "fenced", "session_ended", "compacted", "quota_exceeded", "cancelled", "limit_exceeded", "failed_precondition"}


def check_calls(history, report):
    """Key calls have a timeout of at most 10 s, and the load stops earlier than that before the end."""
    record = history.record
    killed_processes = {mark["process"] for mark in record.marks["worker_killed"] if mark["index"] < record.get_mark_index("ended")}
    last_start_time = record.times[record.get_mark_index("ended")] - 12
    for call in history.key_calls:
        if call.process not in killed_processes and record.times[call.start] < last_start_time:
            report("calls-end", call, call.result is not None or call.error is not None, None)
        if call.error:
            report("documented-errors", call, call.error in DOCUMENTED_ERRORS, None)


def check_recovery(history, report):
    marks = history.record.marks
    problems = marks["unexpected_exit"] + marks["driver_failure"] + [mark for mark in marks["recovery"] if not mark["is_healthy"]]
    report("automatic-recovery", None, not problems, problems)


# Each check with the promises that it reports.
KEY_CHECKS = {
    key_checks.check_audit: ["audit-complete"],
    key_checks.check_results: ["durability", "at-most-once", "not-applied", "unknown-outcomes", "one-cause-per-revision", "compare-and-set",
                               "atomic-transactions", "atomic-increments", "deletions", "consistent-paging"],
    key_checks.check_real_time: ["real-time-order", "current-reads", "leased-reads"],
    key_checks.check_client_order: ["client-order"],
    key_checks.check_minority: ["minority-refuses"],
    key_checks.check_watches: ["watches", "watches-complete"],
    check_calls: ["calls-end", "documented-errors"],
    check_recovery: ["automatic-recovery"],
}
GRANT_CHECKS = {
    grant_checks.check_exclusion: ["one-leader", "one-shard-owner", "increasing-tokens", "shard-moves-after-release", "token-names-its-holder"],
    grant_checks.check_locks: ["etcd-lock-keeps-its-key"],
    grant_checks.check_fencing: ["stale-token-fenced", "fenced-write-within-grant", "current-token-accepted"],
    grant_checks.check_observations: ["current-leader-reads", "ordered-leader-observations", "owner-table-matches-revision"],
    grant_checks.check_callbacks: ["alternating-shard-callbacks", "loss-is-final"],
    grant_checks.check_final_owners: ["all-shards-owned", "shard-observations"],
    grant_checks.check_sessions: ["session-ends-in-one-revision", "no-early-expiry", "sessions-survive-outages", "exit-ends-sessions", "ephemeral-keys-disappear"],
}
PROMISES = [promise for promises in (KEY_CHECKS | GRANT_CHECKS).values() for promise in promises]


class Findings:
    def __init__(self):
        self.case_counts = {promise: collections.Counter() for promise in PROMISES}
        self.violations = {promise: [] for promise in PROMISES}

    def count_violations(self, namespace):
        return {promise: sum(violation[0] == namespace for violation in violations) for promise, violations in self.violations.items()}

    def add_case(self, namespace, promise, call, is_valid, detail):
        self.case_counts[promise][call.language if call else None] += 1
        if not is_valid:
            self.violations[promise].append((namespace, f"{call} detail={str(detail)[:1500]}"))


def check_namespace(record, namespace, findings, promises=PROMISES):
    history, report = NamespaceHistory(record, namespace), functools.partial(findings.add_case, namespace)
    for check, reported_promises in KEY_CHECKS.items():
        if set(promises) & set(reported_promises):
            check(history, report)
    if checks := [check for check, reported_promises in GRANT_CHECKS.items() if set(promises) & set(reported_promises)]:
        grants = grant_checks.Grants(history)
        for check in checks:
            check(grants, report)


def check_record(record):
    findings = Findings()
    for namespace in record.calls:
        check_namespace(record, namespace, findings)
    return findings


def print_report(record, findings):
    """Returns whether each promise has a case and no violation."""
    outcomes = collections.Counter("ok" if call.result is not None else call.error or "unanswered" for calls in record.calls.values() for call in calls
                                   if call.op in key_checks.RESULT_PROMISES or call.op == "get")
    commands = collections.Counter(" ".join(mark["arguments"][:2]) for mark in record.marks["command"] if mark["exit_code"] == 0)
    print("key calls:", dict(outcomes))
    print("faults:", dict(collections.Counter(mark["fault"] for mark in record.marks["fault"])))
    print("successful commands:", dict(commands))
    print(f"{'promise':30}", *(f"{title:>9}" for title in [*LANGUAGES, "all", "violations"]))
    for promise, counts in findings.case_counts.items():
        print(f"{promise:30}", *(f"{count:9}" for count in [*(counts[language] for language in LANGUAGES), counts.total(), len(findings.violations[promise])]))
    for promise, violations in findings.violations.items():
        for violation in violations[:3]:
            print("VIOLATION", promise, *violation)
        if not findings.case_counts[promise]:
            print("NO CASE", promise)
    return all(findings.case_counts.values()) and not any(findings.violations.values())
