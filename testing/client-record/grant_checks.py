"""Checks elections, etcd locks, shard sets, fenced writes and sessions."""

import bisect
import collections
import dataclasses
import math

from grant_workload import SHARD_COUNT
from history import Call, RunningMaximum

HANDOFF_REASONS = ("release_requested", "resigned")
RELEASE_TIMEOUT_SECONDS = 30
MAX_EXIT_SECONDS = 20


@dataclasses.dataclass(eq=False)
class Grant:
    """holder is the campaign or the join. claims has the calls that were answered with "still held"."""

    election: str
    token: int
    holder: Call
    index: int
    claims: list = dataclasses.field(default_factory=list)
    # The line of the event "released" of a handoff, and that of the command that lets its callback return.
    handoff_index: float = math.inf
    handoff_end_index: float = math.inf
    resignation_index: float = math.inf

    def get_last_claim_index(self):
        return self.claims[-1].start if self.claims else -1


class Grants:
    def __init__(self, history):
        self.history, calls = history, history.calls_by_op
        self.callback_ends = {(call.target, call.arguments["callback"]): call.start for call in calls["finish_callback"]}
        self.by_campaign = {call: Grant(call.arguments["election"], call.result["token"], call, call.end) for call in calls["campaign"] if call.result}
        self.by_shard = {}
        self.all = list(self.by_campaign.values())
        for join in calls["join_shard_set"]:
            self._add_shard_grants(join)
        # (line index, election, token, owner), from every source.
        self.reports = [(grant.index, grant.election, grant.token, None) for grant in self.all]
        self.claims = []
        self._add_claims()
        self._add_observations()
        for close in calls["close"]:
            if close.result is not None and close.target in self.by_campaign and close.target.end < close.start:
                self.by_campaign[close.target].resignation_index = close.end
        pairs = collections.defaultdict(list)
        for index, election, token, _ in self.reports:
            pairs[election].append((index, token))
        self.known_tokens = collections.defaultdict(lambda: RunningMaximum([]), {election: RunningMaximum(pairs[election]) for election in pairs})
        self.tokens = collections.defaultdict(list, {election: sorted({token for _, token in pairs[election]}) for election in pairs})
        self.sentinels = collections.defaultdict(list)
        for grant in self.by_campaign.values():
            if grant.election.startswith("sentinel"):
                self.sentinels[grant.holder.target].append(grant)

    def _add_shard_grants(self, join):
        current = {}
        for index, event in join.events:
            if event["type"] == "acquired":
                grant = current[event["shard"]] = Grant(f"{join.arguments['shard_set']}/{event['shard']}", event["token"], join, index)
                self.by_shard[join, event["shard"], event["token"]] = grant
                self.all.append(grant)
            elif event["type"] == "released" and event["reason"] in HANDOFF_REASONS and (grant := current.get(event["shard"])):
                grant.handoff_index, grant.handoff_end_index = index, self.callback_ends.get((join, event["callback"]), math.inf)

    def _add_claims(self):
        for call in self.history.calls_by_op["is_leader"]:
            if call.result and call.result["is_leader"]:
                grant = self.by_campaign[call.target]
                grant.claims.append(call)
                self.claims.append((call, grant.election, grant.token))
        for call in self.history.calls_by_op["get_owned_shards"]:
            for owned in call.result["shards"] if call.result else ():
                election = f"{call.target.arguments['shard_set']}/{owned['shard']}"
                self.claims.append((call, election, owned["token"]))
                self.reports.append((call.end, election, owned["token"], call.process))
                if grant := self.by_shard.get((call.target, owned["shard"], owned["token"])):
                    grant.claims.append(call)

    def _add_observations(self):
        calls = self.history.calls_by_op
        leaders = [(call.end, call, call.result) for call in calls["get_leader"] if call.result]
        leaders += [(index, call, event) for call in calls["observe_leader"] for index, event in call.events if event["type"] == "leader"]
        self.reports += [(index, call.arguments["election"], leader["token"], leader["value"]) for index, call, leader in leaders if leader["token"]]
        for call in calls["observe_shard_set"]:
            previous_owners = []
            for index, table in list_tables(call):
                self.reports += [(index, f"{call.arguments['shard_set']}/{owner['shard']}", owner["token"], owner["worker"])
                                 for owner in table["owners"] if owner not in previous_owners]
                previous_owners = table["owners"]

    def get_next_token(self, election, token):
        tokens = self.tokens[election]
        index = bisect.bisect_right(tokens, token)
        return tokens[index] if index < len(tokens) else math.inf

    def get_protected_index(self, grant):
        """Until this line, the client has either held grant, or run its handoff callback within the session's deadline and the release timeout."""
        times = self.history.record.times
        sentinel_index = max((sentinel.get_last_claim_index() for sentinel in self.sentinels[grant.holder.target] if sentinel.token < grant.token), default=-1)
        handoff_index = min(grant.handoff_end_index, sentinel_index)
        if grant.handoff_index < handoff_index and times[handoff_index] < times[grant.handoff_index] + RELEASE_TIMEOUT_SECONDS / 2:
            return max(handoff_index, grant.get_last_claim_index())
        return grant.get_last_claim_index()


def list_tables(observation):
    return [(index, event) for index, event in observation.events if event["type"] == "owners"]


def get_holder_value(grant):
    return grant.holder.arguments.get("value") or grant.holder.arguments["worker"]


def check_exclusion(grants, report):
    for call, election, token in grants.claims:
        known_token = grants.known_tokens[election].get_before(call.start)
        if not election.startswith("sentinel"):
            report("one-leader" if call.op == "is_leader" else "one-shard-owner", call, known_token <= token, (election, token, known_token))
    holders = {}
    for grant in sorted(grants.all, key=lambda grant: grant.index):
        is_lock = grant.holder.language == "etcd"
        # A lock whose release has not applied keeps its token for the same lease.
        first_grant = holders.setdefault((grant.election, grant.token), grant)
        is_unique = first_grant is grant or (is_lock and first_grant.holder.target is grant.holder.target)
        known_token = grants.known_tokens[grant.election].get_before(grant.holder.start)
        report("increasing-tokens", grant.holder, is_unique and grant.token + is_lock > known_token, (grant.election, grant.token, known_token))
        if (index := grants.get_protected_index(grant)) > grant.handoff_index:
            known_token = grants.known_tokens[grant.election].get_before(index)
            report("shard-moves-after-release", grant.holder, known_token <= grant.token, (grant.election, grant.token, known_token))
    for index, election, token, value in grants.reports:
        if value is not None and (grant := holders.get((election, token))):
            report("token-names-its-holder", grant.holder, value == get_holder_value(grant), (index, election, token, value))


def check_locks(grants, report):
    """The key of a held etcd lock is the oldest of its name, and exists until the holder's last claim."""
    history = grants.history
    for grant in grants.all:
        if grant.holder.language == "etcd":
            directory = f"d/lock/{grant.election}/"
            key = f"{directory}{grant.holder.target.result['session_id']:x}"
            revisions, entries = history.versions[key]
            end_revision = next((revision for revision, entry in zip(revisions, entries) if revision > grant.token and entry is None), None)
            end_index = history.report_indexes.get(end_revision, math.inf)
            older_keys = [other for other in history.keys_by_directory[directory]
                          if (entry := history.get_entry(other, (end_revision or math.inf) - 1)) and entry.create_revision < grant.token]
            is_valid = grant.token in revisions and not older_keys and end_index > grant.get_last_claim_index()
            report("etcd-lock-keeps-its-key", grant.holder, is_valid, (key, end_revision, older_keys))


def check_fencing(grants, report):
    history = grants.history
    by_token = collections.defaultdict(list)
    for grant in grants.all:
        by_token[grant.election, grant.token].append(grant)
    for call in history.calls_by_op["put"]:
        if not (fence := call.arguments.get("fence")):
            continue
        election, token = fence["election"], fence["token"]
        is_stale = grants.known_tokens[election].get_before(call.start) > token or any(grant.resignation_index < call.start for grant in by_token[election, token])
        revisions = history.list_applied_revisions(call) + ([call.result["revision"]] if call.result else [])
        next_token = grants.get_next_token(election, token)
        if is_stale:
            report("stale-token-fenced", call, not revisions, next_token)
        elif revisions and call.language == "etcd":
            # A waiter's token is the revision at which it was queued, so it can precede a valid write of the holder.
            waiters = [entry.create_revision for key in history.keys_by_directory[f"d/lock/{election}/"] if (entry := history.get_entry(key, revisions[0]))]
            report("fenced-write-within-grant", call, min(waiters, default=None) == token, waiters)
        elif revisions:
            report("fenced-write-within-grant", call, token < revisions[0] < next_token, next_token)
        was_evicted = was_process_evicted(history, call.process)
        if not was_evicted and any(grant.index < call.start and call.end < grants.get_protected_index(grant) for grant in by_token[election, token]):
            report("current-token-accepted", call, call.error != "fenced", None)


def check_observations(grants, report):
    history = grants.history
    by_token = {(grant.election, grant.token): grant for grant in grants.all}
    for call in history.calls_by_op["get_leader"]:
        if call.result:
            election, token = call.arguments["election"], call.result["token"]
            known_token = grants.known_tokens[election].get_before(call.start)
            grant = by_token.get((election, token or known_token))
            if token:
                is_valid = token >= known_token and not (grant and grant.resignation_index < call.start)
            else:
                is_valid = not grant or grant.get_last_claim_index() < call.end or was_process_evicted(history, grant.holder.process)
            report("current-leader-reads", call, is_valid, known_token)
    for call in history.calls_by_op["observe_leader"]:
        tokens = [event["token"] for _, event in call.events if event.get("token")]
        for previous, token in zip(tokens, tokens[1:]):
            report("ordered-leader-observations", call, previous <= token, (previous, token))
    for call in history.calls_by_op["observe_shard_set"]:
        previous_revision = 0
        for index, table in list_tables(call):
            is_valid = table["revision"] >= previous_revision and all(
                owner["token"] <= table["revision"] < grants.get_next_token(f"{call.arguments['shard_set']}/{owner['shard']}", owner["token"]) for owner in table["owners"])
            report("owner-table-matches-revision", call, is_valid, (index, previous_revision, table))
            previous_revision = table["revision"]


def was_process_evicted(history, process):
    return any(mark["process"] == process and mark["namespace"] == history.namespace for mark in history.record.marks["eviction"])


def check_callbacks(grants, report):
    """Covers all memberships and sessions of one client."""
    callbacks = collections.defaultdict(list)
    for join in grants.history.calls_by_op["join_shard_set"]:
        for index, event in join.events:
            if event["type"] in ("acquired", "released"):
                callbacks[join.target.target, join.arguments["shard_set"], event["shard"]].append((index, event, join))
    for sequence in callbacks.values():
        previous_end_index, previous_token = -1, 0
        for position, (index, event, join) in enumerate(sorted(sequence, key=lambda callback: callback[0])):
            is_valid = event["type"] == ("acquired", "released")[position % 2] and index > previous_end_index and event.get("token", math.inf) > previous_token
            report("alternating-shard-callbacks", join, is_valid, (index, event))
            previous_end_index, previous_token = grants.callback_ends.get((join, event["callback"]), math.inf), event.get("token", previous_token)
    lost_grants = set()
    for call in grants.history.calls_by_op["is_leader"]:
        lost_index = min((index for index, _ in call.target.events), default=math.inf)
        if call.result and (call.target in lost_grants or lost_index < call.start):
            report("loss-is-final", call, not call.result["is_leader"], None)
        elif call.result and not call.result["is_leader"]:
            lost_grants.add(call.target)


def check_final_owners(grants, report):
    history, record = grants.history, grants.history.record
    poll_index, settled_index = record.get_mark_index("owner_poll_started"), record.get_mark_index("settled")
    tokens = collections.defaultdict(set)
    for call, election, token in grants.claims:
        if poll_index < call.start < settled_index and call.op == "get_owned_shards":
            tokens[election].add(token)
    for shard_set in {join.arguments["shard_set"] for join in history.calls_by_op["join_shard_set"]}:
        for shard in range(SHARD_COUNT):
            report("all-shards-owned", None, bool(tokens[f"{shard_set}/{shard}"]), f"{shard_set}/{shard}")
    killed_processes = {mark["process"] for mark in record.marks["worker_killed"] if mark["index"] < settled_index}
    for call in history.calls_by_op["observe_shard_set"]:
        if call.result is not None and call.process not in killed_processes:
            tables = list_tables(call)
            owners = {owner["shard"]: owner["token"] for _, table in tables for owner in table["owners"]}
            is_valid = all(owners.get(shard, 0) >= min(tokens[f"{call.arguments['shard_set']}/{shard}"], default=0) for shard in range(SHARD_COUNT))
            report("shard-observations", call, is_valid and len(tables) == len(call.events), call.events[-1:])


def check_sessions(grants, report):
    history, record = grants.history, grants.history.record
    ended_index = record.get_mark_index("ended")
    close_calls = {call.target: call for call in reversed(history.calls_by_op["close"])}
    kill_indexes = {mark["process"]: mark["index"] for mark in record.marks["worker_killed"]}
    reported_exits = {mark["process"] for mark in record.marks["exit_beside_agent"]}
    keys_by_session = collections.defaultdict(list)
    for key in history.keys_by_directory["d/ephemeral/"]:
        keys_by_session[history.versions[key][1][1].session_id].append(key)
    for session in history.calls_by_op["open_session"]:
        if session.result is None or not (keys := keys_by_session[session.result["session_id"]]):
            continue
        end_revisions = history.session_ends[session.result["session_id"]]
        end_index = min((history.report_indexes[revision] for revision in end_revisions), default=math.inf)
        remaining_keys = [key for key in keys if history.versions[key][1][-1]]
        if end_revisions:
            report("session-ends-in-one-revision", session, len(end_revisions) == 1 and not remaining_keys, end_revisions)
        close, kill_index = close_calls.get(session), kill_indexes.get(session.process, math.inf)
        if grants.sentinels[session] and not was_process_evicted(history, session.process):
            last_claim_index = max(sentinel.get_last_claim_index() for sentinel in grants.sentinels[session])
            report("no-early-expiry", session, end_index > last_claim_index, (end_index, last_claim_index))
        if record.workers[session.process]["host"] == "stable":
            first_end_index = min([end_index] + [index for index, _ in session.events])
            report("sessions-survive-outages", session, first_end_index > min(close.start if close else math.inf, kill_index, ended_index), first_end_index)
        if session.process in reported_exits:
            report("exit-ends-sessions", session, end_index < math.inf and record.times[end_index] - record.times[kill_index] < MAX_EXIT_SECONDS, end_index)
        elif min(kill_index, close.end if close else math.inf) < record.get_mark_index("faults_ended"):
            report("ephemeral-keys-disappear", session, not remaining_keys, remaining_keys)
