"""Plants corruptions in copies of a record. Each one is a violation wherever it is planted, and its promise must report it."""

import multiprocessing
import os
import random
import traceback

from checker import PROMISES, Findings, check_namespace
from grant_checks import Grants, list_tables, was_process_evicted
from history import Call, NamespaceHistory, list_changes
from key_checks import claims_change

CORRUPTIONS = []


def violates(promise, namespace="three"):
    def register(corrupt):
        CORRUPTIONS.append((corrupt, promise, namespace))
        return corrupt

    return register


def choose(items):
    return random.choice(list(items))


def choose_call(history, op, is_suitable=lambda call: True):
    return choose(call for call in history.calls_by_op[op] if call.result is not None and is_suitable(call))


def remove_revision(history, revision):
    history.audit_watch.events = [item for item in history.audit_watch.events if item[1]["entry"].mod_revision != revision]


def append_change(history, entry, deleted=False):
    revision = max(history.changes) + 1
    history.audit_watch.events.append((len(history.record.times) - 1, {"type": "change", "deleted": deleted, "entry": entry._replace(mod_revision=revision)}))


def choose_stored_entry(history):
    call = choose_call(history, "put")
    return history.changes[call.result["revision"]][call.arguments["key"]]


def add_call(history, template, op, target, start, result, arguments=None):
    """The call lies between the lines start and start + 1."""
    history.calls.append(Call(template.process, template.language, template.namespace, op, arguments or {}, target, None, start, start + 0.5, result))


@violates("audit-complete")
def truncate_audit(history, _grants):
    history.audit_watch.events.pop()


@violates("durability")
def lose_acknowledged_put(history, _grants):
    remove_revision(history, choose_call(history, "put").result["revision"])


@violates("durability")
def change_stored_value(history, _grants):
    choose_call(history, "put").arguments["value"] += "x"


@violates("at-most-once")
def apply_put_twice(history, _grants):
    append_change(history, choose_stored_entry(history))


@violates("not-applied")
def report_applied_put_as_refused(history, _grants):
    call = choose_call(history, "put")
    call.result, call.error = None, "unavailable"


@violates("unknown-outcomes")
def apply_unknown_compare_and_set_despite_mismatch(history, _grants):
    call = choose_call(history, "compare_and_set", claims_change)
    call.result, call.error = None, "outcome_unknown"
    call.arguments["expected_revision"] += 1


@violates("one-cause-per-revision")
def invent_put(history, _grants):
    append_change(history, choose_stored_entry(history)._replace(value="v0"))


@violates("one-cause-per-revision")
def invent_deletion(history, _grants):
    append_change(history, history.versions["d/audit/last"][1][-1], deleted=True)


@violates("compare-and-set")
def succeed_despite_mismatch(history, _grants):
    choose_call(history, "compare_and_set", claims_change).arguments["expected_revision"] += 1


@violates("compare-and-set")
def fail_despite_match(history, _grants):
    call = choose_call(history, "compare_and_set", lambda call: call.result.get("current") and not call.result["succeeded"])
    call.arguments["expected_revision"] = call.result["current"][0].mod_revision


@violates("atomic-transactions")
def apply_half_of_transaction(history, _grants):
    call = choose_call(history, "commit", lambda call: "conditions" in call.arguments and call.result["succeeded"])
    history.audit_watch.events = [item for item in history.audit_watch.events if item[1]["entry"].value != call.arguments["then"][0]["value"]]


@violates("atomic-increments")
def return_wrong_sum(history, _grants):
    choose_call(history, "commit", lambda call: call.arguments["then"][0]["op"] == "increment").result["results"][0]["incremented_value"] += 1


@violates("deletions")
def return_wrong_deleted_count(history, _grants):
    choose_call(history, "delete", claims_change).result["deleted_count"] += 1


@violates("consistent-paging")
def omit_listed_entry(history, _grants):
    choose_call(history, "list", lambda call: call.result["entries"]).result["entries"].pop()


def find_overwritten_entry(history, call):
    """Returns the key's entry before the one that call has read, if the auditor had reported that one before the call."""
    if call.result["entries"] and history.report_indexes[call.result["entries"][0].mod_revision] < call.start:
        return history.get_entry(call.arguments["key"], call.result["entries"][0].mod_revision - 1)
    return None


@violates("current-reads")
@violates("leased-reads", "leased")
def return_stale_value(history, _grants):
    call = choose_call(history, "get", lambda call: find_overwritten_entry(history, call))
    call.result["entries"] = [find_overwritten_entry(history, call)]


@violates("current-reads")
def return_value_that_was_never_written(history, _grants):
    call = choose_call(history, "get", lambda call: call.result["entries"])
    call.result["entries"] = [call.result["entries"][0]._replace(value="v0")]


@violates("real-time-order")
def start_put_after_its_effect(history, _grants):
    call = choose_call(history, "put")
    call.start = history.report_indexes[call.result["revision"]] + 1
    call.end = call.start + 1
    history.calls.sort(key=lambda call: call.start)


@violates("client-order")
def swap_writes_of_one_client(history, _grants):
    client = choose_call(history, "compare_and_set", lambda call: call.language != "etcd").target
    first, second = random.sample([index for index, call in enumerate(history.calls) if call.target is client and call.op == "put" and call.result], 2)
    history.calls[first], history.calls[second] = history.calls[second], history.calls[first]


@violates("minority-refuses")
def answer_on_minority_side(history, _grants):
    marks, workers = history.record.marks, history.record.workers
    call = choose(call for started, ended in zip(marks["minority_started"], marks["minority_ended"]) for call in history.calls_by_op["get"]
                  if started["index"] < call.start and call.end < ended["index"] and workers[call.process]["host"] in started["hosts"])
    call.result, call.error = {"entries": []}, None


def choose_watch_event(history):
    """Returns the events of a watch, and the index of one that is followed by an event of a later revision."""
    watch = choose(watch for watch in history.calls_by_op["watch"][1:] if len({change[1] for change in list_changes(watch)}) > 1)
    changes = list_changes(watch)
    return watch.events, choose(index for index in range(len(changes) - 1) if changes[index][1] < changes[index + 1][1])


@violates("watches")
def drop_event(history, _grants):
    events, index = choose_watch_event(history)
    del events[index]


@violates("watches")
def repeat_event(history, _grants):
    events, index = choose_watch_event(history)
    events.insert(index, events[index])


@violates("watches")
def swap_events(history, _grants):
    events, index = choose_watch_event(history)
    events[index], events[index + 1] = events[index + 1], events[index]


def list_surviving_calls(history, op):
    record = history.record
    killed_processes = {mark["process"] for mark in record.marks["worker_killed"] if mark["index"] < record.get_mark_index("ended")}
    closed_calls = {call.target for call in history.calls_by_op["close"]}
    return [call for call in history.calls_by_op[op] if call.result is not None and call.process not in killed_processes and not {call, call.target} & closed_calls]


@violates("watches-complete")
def stall_watch(history, _grants):
    settled_index = history.record.get_mark_index("settled")
    choose(watch for watch in list_surviving_calls(history, "watch")[1:]
           if len(list_changes(watch)) == len(watch.events) > 0 and history.report_indexes[list_changes(watch)[0][1]] < settled_index).events = []


@violates("calls-end")
def omit_response(history, _grants):
    choose(call for call in list_surviving_calls(history, "get") if call.start < history.record.get_mark_index("faults_ended")).result = None


@violates("documented-errors")
def raise_untyped_error(history, _grants):
    call = choose_call(history, "get")
    call.result, call.error = None, "untyped"


@violates("automatic-recovery")
def exit_node(history, _grants):
    history.record.marks["unexpected_exit"].append({"process": "n1"})


def choose_succession(grants, is_suitable):
    """Returns a grant, and a later one of the same election."""
    latest_grants, pairs = {}, []
    for grant in sorted(grants.all, key=lambda grant: grant.token):
        previous = latest_grants.get(grant.election)
        if previous and previous.token < grant.token and previous.index < grant.index and is_suitable(previous):
            pairs.append((previous, grant))
        latest_grants[grant.election] = grant
    return choose(pairs)


@violates("one-leader")
def lead_after_successor(history, grants):
    previous, successor = choose_succession(grants, lambda grant: grant.holder.op == "campaign")
    add_call(history, previous.holder, "is_leader", previous.holder, successor.index + 1, {"is_leader": True})


@violates("one-shard-owner")
def own_after_successor(history, grants):
    previous, successor = choose_succession(grants, lambda grant: "/" in grant.election)
    shards = [{"shard": int(previous.election.split("/")[1]), "token": previous.token}]
    add_call(history, previous.holder, "get_owned_shards", previous.holder, successor.index + 1, {"shards": shards})


@violates("increasing-tokens")
def grant_token_twice(_history, grants):
    previous, successor = choose_succession(grants, lambda grant: grant.election.startswith("election"))
    successor.holder.result["token"] = previous.token


@violates("shard-moves-after-release")
def grant_during_release_callback(history, grants):
    grant = choose(grant for grant in grants.all if grants.get_protected_index(grant) > grant.handoff_index + 1)
    add_call(history, grant.holder, "get_leader", grant.holder.target.target, grant.handoff_index, {"token": grant.token + 1, "value": ""}, {"election": grant.election})


@violates("token-names-its-holder")
def report_wrong_leader(history, grants):
    known_grants = {(grant.election, grant.token) for grant in grants.all}
    choose_call(history, "get_leader", lambda call: (call.arguments["election"], call.result["token"]) in known_grants).result["value"] = "other"


@violates("etcd-lock-keeps-its-key")
def hold_lock_after_deletion(history, grants):
    previous, _ = choose_succession(grants, lambda grant: grant.holder.language == "etcd")
    add_call(history, previous.holder, "is_leader", previous.holder, len(history.record.times) - 1, {"is_leader": True})


@violates("stale-token-fenced")
def accept_stale_token(history, grants):
    call = choose(call for call in history.calls_by_op["put"] if call.error == "fenced"
                  and grants.known_tokens[call.arguments["fence"]["election"]].get_before(call.start) > call.arguments["fence"]["token"])
    call.result, call.error = {"revision": max(history.changes)}, None


def get_next_token(grants, call):
    fence = call.arguments["fence"]
    return grants.get_next_token(fence["election"], fence["token"])


@violates("fenced-write-within-grant")
def apply_fenced_write_after_next_grant(history, grants):
    call = choose_call(history, "put", lambda call: "fence" in call.arguments and call.language != "etcd" and get_next_token(grants, call) < max(history.changes))
    remove_revision(history, call.result["revision"])
    call.result["revision"] = get_next_token(grants, call) + 1


@violates("fenced-write-within-grant")
def apply_fenced_write_before_lock(history, _grants):
    call = choose_call(history, "put", lambda call: "fence" in call.arguments and call.language == "etcd")
    remove_revision(history, call.result["revision"])
    call.result["revision"] = call.arguments["fence"]["token"] - 1


@violates("current-token-accepted")
def fence_current_holder(history, grants):
    by_token = {(grant.election, grant.token): grant for grant in grants.all if not was_process_evicted(history, grant.holder.process)}

    def is_within_grant(call):
        grant = "fence" in call.arguments and by_token.get((call.arguments["fence"]["election"], call.arguments["fence"]["token"]))
        return grant and grant.index < call.start and call.end < grant.get_last_claim_index()

    call = choose_call(history, "put", is_within_grant)
    call.result, call.error = None, "fenced"


@violates("current-leader-reads")
def return_previous_leader(history, grants):
    previous, successor = choose_succession(grants, lambda grant: grant.election.startswith("election"))
    add_call(history, previous.holder, "get_leader", None, successor.index + 1, {"token": previous.token, "value": ""}, {"election": previous.election})


@violates("ordered-leader-observations")
def observe_earlier_leader(history, _grants):
    events = choose_call(history, "observe_leader", lambda call: len({event.get("token") for _, event in call.events} - {0, None}) > 1).events
    events.append(next(item for item in events if item[1].get("token")))


@violates("owner-table-matches-revision")
def show_owner_before_its_grant(history, _grants):
    table = choose(table for call in history.calls_by_op["observe_shard_set"] for _, table in list_tables(call) if table["owners"])
    table["owners"][0]["token"] = table["revision"] + 1


@violates("alternating-shard-callbacks")
def omit_acquisition(history, _grants):
    events, index = choose((join.events, index) for join in history.calls_by_op["join_shard_set"] for index, (_, event) in enumerate(join.events)
                           if event["type"] == "released")
    shard = events[index][1]["shard"]
    del events[max(earlier for earlier in range(index) if events[earlier][1]["type"] == "acquired" and events[earlier][1]["shard"] == shard)]


@violates("loss-is-final")
def lead_after_loss(history, _grants):
    call = choose_call(history, "is_leader", lambda call: not call.result["is_leader"])
    add_call(history, call, "is_leader", call.target, call.end + 1, {"is_leader": True})


@violates("all-shards-owned")
def leave_shard_unowned(history, _grants):
    for call in history.calls_by_op["get_owned_shards"]:
        if call.result:
            call.result["shards"] = [owned for owned in call.result["shards"] if owned["shard"] != 7]


@violates("shard-observations")
def stall_observer(history, _grants):
    choose(list_surviving_calls(history, "observe_shard_set")).events = []


def list_ephemeral_deletions(history, session):
    """Returns the items of the auditor's events."""
    return [item for item in history.audit_watch.events if item[1]["deleted"] and item[1]["entry"].key.startswith("d/ephemeral/")
            and item[1]["entry"].mod_revision in history.session_ends[session.result["session_id"]]
            and history.versions[item[1]["entry"].key][1][1].session_id == session.result["session_id"]]


def choose_ended_session(history, is_suitable=lambda session: True):
    return choose_call(history, "open_session", lambda session: history.session_ends[session.result["session_id"]] and is_suitable(session))


def keep_ephemeral_keys(history, session, max_count=None):
    for item in list_ephemeral_deletions(history, session)[:max_count]:
        history.audit_watch.events.remove(item)


@violates("session-ends-in-one-revision")
def delete_part_of_session(history, _grants):
    keep_ephemeral_keys(history, choose_ended_session(history, lambda session: len(list_ephemeral_deletions(history, session)) > 1), 1)


@violates("no-early-expiry")
def lead_after_expiry(history, grants):
    session = choose_ended_session(history, lambda session: grants.sentinels[session] and not was_process_evicted(history, session.process))
    add_call(history, session, "is_leader", grants.sentinels[session][0].holder, list_ephemeral_deletions(history, session)[0][0] + 1, {"is_leader": True})


@violates("sessions-survive-outages")
def end_session_of_live_worker(history, _grants):
    session = choose_ended_session(history, lambda session: history.record.workers[session.process]["host"] == "stable")
    session.events = [(session.end + 1, {"type": "ended"})]


@violates("exit-ends-sessions")
def ignore_exit(history, _grants):
    processes = {mark["process"] for mark in history.record.marks["exit_beside_agent"]}
    keep_ephemeral_keys(history, choose_ended_session(history, lambda session: session.process in processes))


@violates("ephemeral-keys-disappear")
def keep_keys_of_closed_session(history, _grants):
    sessions = {call.target for call in history.calls_by_op["close"] if call.end < history.record.get_mark_index("faults_ended")}
    keep_ephemeral_keys(history, choose_ended_session(history, lambda session: session in sessions))


def count_violations(record, namespace, promise):
    findings = Findings()
    check_namespace(record, namespace, findings, [promise])
    return len(findings.violations[promise])


# Set before the fork, so that each task corrupts its own copy.
shared_state = {}


def plant_corruption(corruption_index, seed):
    """Returns None if the corruption is reported, and otherwise the failure."""
    corrupt, promise, namespace = CORRUPTIONS[corruption_index]
    history, grants, violation_counts = shared_state[namespace]
    random.seed(seed)
    try:
        corrupt(history, grants)
        is_reported = count_violations(history.record, namespace, promise) > violation_counts[promise]
    except Exception:
        return f"{corrupt.__name__} seed={seed} has failed: {traceback.format_exc()}"
    return None if is_reported else f"{corrupt.__name__} seed={seed} is not reported as {promise}"


def run_self_test(record, findings, seed, round_count):
    for namespace in {namespace for _, _, namespace in CORRUPTIONS}:
        history = NamespaceHistory(record, namespace)
        shared_state[namespace] = history, Grants(history), findings.count_violations(namespace)
    tasks = [(index, f"{seed}-{round_index}") for round_index in range(round_count) for index in range(len(CORRUPTIONS))]
    with multiprocessing.get_context("fork").Pool(min(4, len(os.sched_getaffinity(0))), maxtasksperchild=1) as pool:
        failures = [failure for failure in pool.starmap(plant_corruption, tasks, chunksize=1) if failure]
    print(f"self-test: {len(tasks) - len(failures)} of {len(tasks)} planted corruptions are reported")
    failures += [f"promise={promise} has no corruption" for promise in set(PROMISES) - {promise for _, promise, _ in CORRUPTIONS}]
    for failure in failures:
        print("SELF-TEST FAILURE", failure)
    return not failures
