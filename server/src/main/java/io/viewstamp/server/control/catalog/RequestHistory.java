package io.viewstamp.server.control.catalog;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.PastRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Recognizes, from a name's record, the requests that have run before or are meant for an earlier group. */
final class RequestHistory {
    /** A request's binding makes it safe beyond this count. Clients up to version 0.2.0 send none. */
    private static final int MAX_PAST_REQUESTS = 64;

    private RequestHistory() {}

    static Optional<PastRequest> findRequest(NamespaceRecord record, long token) {
        return listRequests(record).stream()
                .filter(past -> past.getToken() == token)
                .findFirst();
    }

    /** Returns {@code record} with a request that has created or deleted {@code groupId}. */
    static NamespaceRecord.Builder addRequest(NamespaceRecord record, long token, long groupId) {
        List<PastRequest> requests = listRequests(record);
        addIfAbsent(requests, token, groupId);
        return record.toBuilder()
                .clearPastRequests()
                .addAllPastRequests(
                        requests.subList(Math.max(0, requests.size() - MAX_PAST_REQUESTS), requests.size()));
    }

    /** Returns {@code record} after the replacement of its active group, which cancels a deletion of that group. */
    static NamespaceRecord.Builder addReplacement(NamespaceRecord record) {
        long groupId = record.getActive().getGroupId();
        NamespaceRecord.Builder update = addRequest(record, record.getActive().getRequestToken(), groupId);
        for (int index = 0; index < update.getPastRequestsCount(); index++) {
            if (update.getPastRequests(index).getGroupId() == groupId) {
                update.getPastRequestsBuilder(index).setReplaced(true);
            }
        }
        return record.getActive().getDeleting() ? update.clearDeletionToken() : update;
    }

    /** Returns the highest id of a group that has been active or importing under the name, or 0. */
    static long getLatestGroupId(NamespaceRecord record) {
        long importingId =
                record.getPending().getImporting() ? record.getPending().getGroupId() : 0;
        return listRequests(record).stream()
                .mapToLong(PastRequest::getGroupId)
                .reduce(Math.max(record.getActive().getGroupId(), importingId), Math::max);
    }

    /** Fails with {@code code} if the name has had a later group than the one that {@code request} is bound to. */
    static void checkBinding(Entry entry, AdminRequest request, FailureCode code) {
        long latestId = getLatestGroupId(entry.record());
        if (request.hasBinding() && latestId > request.getBinding().getGroupId()) {
            throw new ControlException(
                    code,
                    "namespace " + entry.namespace() + " was created, restored or recovered as group_id=" + latestId
                            + " after this request began");
        }
    }

    /** Includes the requests that a primary of an earlier release has recorded. */
    private static List<PastRequest> listRequests(NamespaceRecord record) {
        List<PastRequest> requests = new ArrayList<>(record.getPastRequestsList());
        addIfAbsent(requests, record.getSealedRequestToken(), record.getDeletionGroupId());
        addIfAbsent(requests, record.getDeletionToken(), record.getDeletionGroupId());
        return requests;
    }

    private static void addIfAbsent(List<PastRequest> requests, long token, long groupId) {
        if (token != 0 && requests.stream().noneMatch(past -> past.getToken() == token)) {
            requests.add(
                    PastRequest.newBuilder().setToken(token).setGroupId(groupId).build());
        }
    }
}
