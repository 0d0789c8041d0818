package io.viewstamp.statemachine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The watches of keys. Watches with equal parameters form a group that shares each response. Groups are indexed by
 * the common prefix of their range, so a change costs one lookup per distinct prefix length.
 *
 * <p>A group collects the events of one iteration of the event loop in one response. Under load the iterations grow,
 * so the number of responses follows the iterations and not the writes.
 */
final class Watches {
    private static final int MAX_CHANGES_PER_STEP = 4096;
    /** A response that has reached this size gets no further revision. */
    private static final int MAX_BATCH_BYTES = 64 * 1024;

    private static final int MAX_SILENT_PROGRESS_ROUNDS = 4;

    private static final class Group {
        /** The request without its start revision. */
        final WatchRequest parameters;

        final KeyRange range;
        final Set<Watch> watches = new LinkedHashSet<>();

        /** The events that have not been offered to the watches yet, in whole revisions. */
        WatchResponse.@Nullable Builder response;

        long responseBytes;

        Group(WatchRequest parameters) {
            this.parameters = parameters;
            this.range = KeyRange.of(parameters.getKey(), parameters.getRangeEnd());
        }

        boolean matches(History.Change change) {
            boolean isExcluded =
                    Records.isTombstone(change.record) ? parameters.getExcludeDeletes() : parameters.getExcludePuts();
            return !isExcluded && range.containsRecord(change.record);
        }

        void flushResponse() {
            if (response != null) {
                WatchResponse sharedResponse = response.build();
                response = null;
                responseBytes = 0;
                for (Watch watch : watches) {
                    watch.publishResponse(sharedResponse);
                }
            }
        }

        Event toEvent(History.Change change) {
            Event.Builder event = Event.newBuilder()
                    .setDeleted(Records.isTombstone(change.record))
                    .setKeyValue(Records.toKeyValue(change.record, true));
            if (parameters.getWithPrevious() && change.previous != null) {
                event.setPrevious(Records.toKeyValue(change.previous, true));
            }
            return event.build();
        }
    }

    private final ServiceContext context;
    private final NamespaceState state;
    private final KeyStore keys;
    private final Map<WatchRequest, Group> groups = new LinkedHashMap<>();
    private final Map<ByteString, Set<Group>> groupsByPrefix = new HashMap<>();
    private final TreeMap<Integer, Integer> groupCountByPrefixLength = new TreeMap<>();
    private final List<Group> unflushedGroups = new ArrayList<>();

    Watches(ServiceContext context, NamespaceState state) {
        this.context = context;
        this.state = state;
        this.keys = state.keys;
    }

    Watch createWatch(Request request, Caller caller) {
        return new Watch(request, caller);
    }

    private Group createGroup(WatchRequest parameters) {
        Group group = new Group(parameters);
        ByteString prefix = group.range.getCommonPrefix();
        groupsByPrefix.computeIfAbsent(prefix, _ -> new LinkedHashSet<>()).add(group);
        groupCountByPrefixLength.merge(prefix.size(), 1, Integer::sum);
        return group;
    }

    private void removeGroup(Group group) {
        groups.remove(group.parameters);
        ByteString prefix = group.range.getCommonPrefix();
        groupsByPrefix.computeIfPresent(
                prefix, (_, siblings) -> siblings.remove(group) && siblings.isEmpty() ? null : siblings);
        groupCountByPrefixLength.computeIfPresent(prefix.size(), (_, count) -> count == 1 ? null : count - 1);
    }

    /** Adds the last {@code changeCount} changes, which form the current revision, to the responses of their groups. */
    void publishChanges(int changeCount) {
        if (groups.isEmpty()) {
            return;
        }
        for (int index = keys.history.getChangeCount() - changeCount; index < keys.history.getChangeCount(); index++) {
            addToGroups(keys.history.getChange(index));
        }
    }

    void flushResponses() {
        unflushedGroups.forEach(Group::flushResponse);
        unflushedGroups.clear();
    }

    private void addToGroups(History.Change change) {
        ByteString key = Records.getKey(change.record);
        for (int prefixLength :
                groupCountByPrefixLength.headMap(key.size(), true).keySet()) {
            for (Group group : groupsByPrefix.getOrDefault(key.substring(0, prefixLength), Set.of())) {
                if (group.matches(change)) {
                    addEvent(group, change);
                }
            }
        }
    }

    private void addEvent(Group group, History.Change change) {
        if (group.response != null
                && group.responseBytes >= MAX_BATCH_BYTES
                && group.response.getCompleteRevision() < change.revision) {
            group.flushResponse();
        }
        if (group.response == null) {
            group.response = WatchResponse.newBuilder();
            if (unflushedGroups.isEmpty()) {
                context.runAtIterationEnd(this::flushResponses);
            }
            unflushedGroups.add(group);
        }
        Event event = group.toEvent(change);
        group.responseBytes += event.getSerializedSize();
        group.response.addEvents(event).setCompleteRevision(change.revision).setRevision(change.revision);
    }

    /** Advances the resume revision of silent watches before compaction reaches it; called about once a second. */
    void reportProgress() {
        long middleRevision = keys.getCompactRevision() + (keys.getRevision() - keys.getCompactRevision()) / 2;
        for (Group group : groups.values()) {
            for (Watch watch : group.watches) {
                boolean isDue =
                        ++watch.silentRoundCount > MAX_SILENT_PROGRESS_ROUNDS || watch.nextRevision <= middleRevision;
                if (isDue && watch.nextRevision <= keys.getRevision()) {
                    watch.sendProgress();
                }
            }
        }
    }

    final class Watch extends ResponseStream {
        private final WatchRequest request;
        private @Nullable Group group;

        /** Every matching event below this revision has been sent; unless behind, also up to the current one. */
        private long nextRevision;

        private int silentRoundCount;
        private boolean isProgressRequested;

        private Watch(Request request, Caller caller) {
            super(caller, request.getId());
            this.request = request.getWatch();
        }

        @Override
        void start() {
            nextRevision = request.getStartRevision() == 0 ? keys.getRevision() + 1 : request.getStartRevision();
            checkNotCompacted();
            group = groups.computeIfAbsent(
                    request.toBuilder().clearStartRevision().build(), Watches.this::createGroup);
            group.watches.add(this);
            isBehind = nextRevision <= keys.getRevision();
            sendResponse(WatchResponse.newBuilder(), nextRevision - 1);
        }

        @Override
        void stop() {
            if (group != null && group.watches.remove(this) && group.watches.isEmpty()) {
                removeGroup(group);
            }
        }

        private void checkNotCompacted() {
            if (nextRevision < keys.getCompactRevision()) {
                throw keys.newCompactedException(nextRevision);
            }
        }

        private void publishResponse(WatchResponse response) {
            if (isBehind || response.getCompleteRevision() < nextRevision) {
                return;
            }
            long firstRevision = getRevision(response.getEvents(0));
            if (!checkReady()) {
                nextRevision = Math.max(nextRevision, firstRevision);
            } else if (firstRevision >= nextRevision) {
                sendResponse(response);
            } else {
                // This watch started, or finished its catch-up, after the first of these events.
                sendResponse(response.toBuilder()
                        .clearEvents()
                        .addAllEvents(response.getEventsList().stream()
                                .filter(event -> getRevision(event) >= nextRevision)
                                .toList())
                        .build());
            }
        }

        private static long getRevision(Event event) {
            return event.getKeyValue().getModRevision();
        }

        /** Reports the current revision; a watch that is behind does so with the last response of its catch-up. */
        void sendProgress() {
            requireNonNull(group).flushResponse();
            if (isBehind) {
                return;
            }
            if (checkReady()) {
                sendResponse(WatchResponse.newBuilder(), Math.max(nextRevision - 1, keys.getRevision()));
            } else {
                nextRevision = Math.max(nextRevision, keys.getRevision() + 1);
            }
        }

        /** Answers a request for progress with a response that has no events, after the catch-up if there is one. */
        void requestProgress() {
            sendProgress();
            isProgressRequested = isBehind;
        }

        @Override
        void catchUp() {
            checkNotCompacted();
            Group filter = requireNonNull(group);
            History history = keys.history;
            WatchResponse.Builder response = WatchResponse.newBuilder();
            int firstIndex = history.findRevision(nextRevision);
            int index = firstIndex;
            long responseBytes = 0;
            for (; index < history.getChangeCount(); index++) {
                boolean isFull = index - firstIndex >= MAX_CHANGES_PER_STEP
                        || responseBytes >= state.settings.getMaxResponseBytes();
                if (isFull && history.getRevision(index) != history.getRevision(index - 1)) {
                    break;
                }
                if (!filter.range.containsRecord(history.getKeyRecord(index))) {
                    continue;
                }
                History.Change change = history.getChange(index);
                if (filter.matches(change)) {
                    Event event = filter.toEvent(change);
                    responseBytes += event.getSerializedSize();
                    response.addEvents(event);
                }
            }
            isBehind = index < history.getChangeCount();
            sendResponse(
                    response,
                    isBehind ? history.getRevision(index) - 1 : Math.max(nextRevision - 1, keys.getRevision()));
            if (isProgressRequested && !isBehind) {
                isProgressRequested = false;
                if (response.getEventsCount() > 0) {
                    sendResponse(WatchResponse.newBuilder(), nextRevision - 1);
                }
            }
        }

        private void sendResponse(WatchResponse.Builder response, long completeRevision) {
            sendResponse(response.setCompleteRevision(completeRevision)
                    .setRevision(keys.getRevision())
                    .build());
        }

        private void sendResponse(WatchResponse response) {
            nextRevision = response.getCompleteRevision() + 1;
            silentRoundCount = 0;
            send(Response.newBuilder().setWatch(response));
        }
    }
}
