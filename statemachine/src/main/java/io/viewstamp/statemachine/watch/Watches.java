package io.viewstamp.statemachine.watch;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.keys.History;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.namespace.NamespaceState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The watches of keys. Watches with equal parameters form a group that shares each response.
 *
 * <p>A group collects the events of one iteration of the event loop in one response. Under load the iterations grow,
 * so the number of responses follows the iterations and not the writes.
 *
 * <p>Watches that are behind share their scans of the history. After a failover all of them are, and one scan each would
 * take longer than the history is kept. A revision whose entry took several steps, or that has too many events for all
 * groups together, reaches its watches in the same way.
 */
public final class Watches {
    private static final int MAX_WATCHES_PER_STEP = 256;
    private static final int MAX_BYTES_PER_STEP = 4 * 1024 * 1024;
    /** A response that has reached this size gets no further revision. */
    private static final int MAX_BATCH_BYTES = 64 * 1024;

    /** Bounds the events in the unsent responses of all groups, which overlapping ranges multiply. */
    private static final int MAX_UNFLUSHED_EVENT_COUNT = 128 * 1024;

    private static final byte[] NO_EVENTS = {};

    private static final int MAX_MISSED_PROGRESS_ROUNDS = 4;
    private static final long PROGRESS_ROUND_MILLIS = 1000;

    /** A client suspends a watch by cancelling it, but only once it has a backlog. */
    private static final int MIN_BACKLOG_BYTES = 32 * 1024;

    /** Owns the pin of a watch that may be opened again. */
    private record SuspendedWatch(Caller caller, WatchRequest parameters) {}

    private final class Group {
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

        boolean includesType(History.Change change) {
            return !(Records.isTombstone(change.record) ? parameters.getExcludeDeletes() : parameters.getExcludePuts());
        }

        void flushResponse() {
            if (response != null) {
                EventEncoder events = new EventEncoder(response.build().getEventsList(), fanOut.encodings);
                WatchResponse ownFields = response.clearEvents().build();
                response = null;
                responseBytes = 0;
                for (Watch watch : watches) {
                    watch.publishEvents(ownFields, events);
                }
            }
        }
    }

    /** The event of one change, which all groups share. */
    private static final class SharedEvent {
        final History.Change change;
        private @Nullable Event event;
        private @Nullable Event eventWithPrevious;

        SharedEvent(History.Change change) {
            this.change = change;
        }

        Event getEvent(Group group) {
            if (event == null) {
                event = Event.newBuilder()
                        .setDeleted(Records.isTombstone(change.record))
                        .setKeyValue(Records.toKeyValue(change.record, true))
                        .build();
            }
            if (!group.parameters.getWithPrevious() || change.previous == null) {
                return event;
            }
            if (eventWithPrevious == null) {
                eventWithPrevious = event.toBuilder()
                        .setPrevious(Records.toKeyValue(change.previous, true))
                        .build();
            }
            return eventWithPrevious;
        }
    }

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final NamespaceState state;
    private final KeyStore keys;
    private final HistoryPins pins;
    private final FanOut fanOut;
    private final Map<WatchRequest, Group> groups = new LinkedHashMap<>();
    private final RangeIndex<Group> groupIndex = new RangeIndex<>();
    private final List<Group> unflushedGroups = new ArrayList<>();

    /** The watches that may join another's catch-up step. One that was unwritable is absent until it is scheduled again. */
    private final Set<Watch> laggingWatches = new LinkedHashSet<>();

    /** The groups that match one of the first {@link #markedChangeCount} changes of a suspended entry. */
    private final Set<Group> affectedGroups = new LinkedHashSet<>();

    private int markedChangeCount;
    private int unflushedEventCount;

    /** Those with {@link Watch#withheldEvents}. The first always continues, so that retries cannot starve all. */
    private final LinkedHashSet<Watch> withholdingWatches = new LinkedHashSet<>();

    private long withheldBytes;

    Watches(ServiceContext context, NamespaceOptions options, NamespaceState state, HistoryPins pins, FanOut fanOut) {
        this.fanOut = fanOut;
        this.context = context;
        this.options = options;
        this.state = state;
        this.pins = pins;
        this.keys = state.keys;
    }

    Watch createWatch(Request request, Caller caller) {
        return new Watch(request, caller);
    }

    private Group createGroup(WatchRequest parameters) {
        Group group = new Group(parameters);
        groupIndex.add(group.range, group);
        return group;
    }

    private void removeGroup(Group group) {
        groups.remove(group.parameters);
        affectedGroups.remove(group);
        groupIndex.remove(group.range, group);
    }

    /** Adds the last {@code changeCount} changes, which form the current revision, to the responses of their groups. */
    void publishChanges(int changeCount) {
        if (groups.isEmpty()) {
            return;
        }
        if (unflushedEventCount > MAX_UNFLUSHED_EVENT_COUNT) {
            flushResponses();
        }
        for (int index = keys.history.getChangeCount() - changeCount; index < keys.history.getChangeCount(); index++) {
            SharedEvent event = new SharedEvent(keys.history.getChange(index));
            groupIndex.forEachMatch(event.change.record, group -> addEvent(group, event));
        }
    }

    /** Examines those of the last {@code changeCount} changes that the latest step of an entry has added. */
    void markAffectedGroups(int changeCount) {
        int endIndex = keys.history.getChangeCount();
        for (int index = endIndex - changeCount + markedChangeCount;
                index < endIndex && affectedGroups.size() < groups.size();
                index++) {
            groupIndex.forEachMatch(keys.history.getKeyRecord(index), affectedGroups::add);
        }
        markedChangeCount = Math.max(markedChangeCount, changeCount);
    }

    /** Returns true if the current revision, with its {@code changeCount} changes, needs {@link #publishLargeRevision}. */
    boolean isRevisionLarge(int changeCount) {
        if (markedChangeCount > 0 || (long) changeCount * groups.size() <= MAX_UNFLUSHED_EVENT_COUNT) {
            return markedChangeCount > 0;
        }
        int[] eventCount = {0};
        int endIndex = keys.history.getChangeCount();
        for (int index = endIndex - changeCount;
                index < endIndex && eventCount[0] <= MAX_UNFLUSHED_EVENT_COUNT;
                index++) {
            groupIndex.forEachMatch(keys.history.getKeyRecord(index), _ -> eventCount[0]++);
        }
        return eventCount[0] > MAX_UNFLUSHED_EVENT_COUNT;
    }

    /** Leaves the affected watches behind the current revision; {@code changeCount} is 0 after a rollback. */
    void publishLargeRevision(int changeCount) {
        if (changeCount > 0) {
            markAffectedGroups(changeCount);
            for (Group group : affectedGroups) {
                group.flushResponse();
                for (Watch watch : group.watches) {
                    if (!watch.isBehind) {
                        watch.nextRevision = Math.max(watch.nextRevision, keys.getRevision());
                        watch.updateLag();
                        fanOut.scheduleCatchUp(watch);
                    }
                }
            }
        }
        affectedGroups.clear();
        markedChangeCount = 0;
    }

    void flushResponses() {
        unflushedGroups.forEach(Group::flushResponse);
        unflushedGroups.clear();
        unflushedEventCount = 0;
    }

    private void addEvent(Group group, SharedEvent sharedEvent) {
        History.Change change = sharedEvent.change;
        if (!group.includesType(change)) {
            return;
        }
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
        Event event = sharedEvent.getEvent(group);
        unflushedEventCount++;
        group.responseBytes += event.getSerializedSize();
        group.response.addEvents(event).setCompleteRevision(change.revision).setRevision(change.revision);
    }

    /**
     * Advances the resume revision of silent watches before compaction reaches it; called about once a second. A response
     * may not arrive, so the revision from which its watch would then resume stays pinned.
     */
    void reportProgress() {
        long middleRevision = keys.getCompactRevision() + (keys.getRevision() - keys.getCompactRevision()) / 2;
        long resumeRevision = HistoryPins.NO_REVISION;
        long laggingRevision = HistoryPins.NO_REVISION;
        for (Group group : groups.values()) {
            for (Watch watch : group.watches) {
                if (!watch.isBehind) {
                    resumeRevision = Math.min(resumeRevision, watch.nextRevision);
                } else if (watch.missedRoundCount == 0) {
                    laggingRevision = Math.min(laggingRevision, watch.nextRevision);
                }
                watch.recentlySentBytes /= 2;
                boolean isDue =
                        ++watch.missedRoundCount > MAX_MISSED_PROGRESS_ROUNDS || watch.nextRevision <= middleRevision;
                if (isDue && watch.nextRevision <= keys.getRevision()) {
                    watch.sendProgress();
                }
            }
        }
        if (resumeRevision != HistoryPins.NO_REVISION) {
            pins.addUnownedPin(resumeRevision, options.getPinTimeoutMillis());
        }
        if (laggingRevision != HistoryPins.NO_REVISION) {
            // The last response was up to one round ago.
            pinBufferedEvents(laggingRevision, options.getPinTimeoutMillis() - PROGRESS_ROUND_MILLIS);
        }
    }

    /** On a slow connection, the events before {@code unsentRevision} can stay in buffers for longer than a pin lasts. */
    private void pinBufferedEvents(long unsentRevision, long timeoutMillis) {
        History history = keys.history;
        int index = history.findSuffix(
                history.getBytesFrom(history.findRevision(unsentRevision)) + options.maxHistoryBytes());
        pins.addUnownedPin(index == 0 ? keys.getCompactRevision() : history.getRevision(index - 1), timeoutMillis);
    }

    /** The watches of one group in a {@link CatchUpStep}, and their events. */
    private final class Recipients {
        final Group group;
        final List<Watch> watches = new ArrayList<>();
        final List<Event> events = new ArrayList<>();

        /** The index in the history of each event. */
        final IntArrayList changeIndexes = new IntArrayList();

        final EventEncoder encoder = new EventEncoder(events, fanOut.encodings);

        Recipients(Group group) {
            this.group = group;
        }

        int countEventsBefore(int changeIndex) {
            return History.findFirst(events.size(), index -> changeIndexes.getInt(index) >= changeIndex);
        }
    }

    /** One bounded scan of the history, for a watch and for lagging ones that are at most as far behind. */
    private final class CatchUpStep {
        private final Map<Group, Recipients> recipientsByGroup = new LinkedHashMap<>();
        private final RangeIndex<Recipients> recipientIndex = new RangeIndex<>();
        private final List<Recipients> matches = new ArrayList<>();
        private final long firstRevision;
        private final int firstIndex;

        /** The size of the responses to all watches. */
        private long responseBytes;

        /** The size of the previous records that were read from the history. */
        private long copiedBytes;

        CatchUpStep(Watch first) {
            firstRevision = first.nextRevision;
            firstIndex = first.findNextChange();
            addWatch(first);
            for (Watch watch :
                    laggingWatches.stream().limit(MAX_WATCHES_PER_STEP).toList()) {
                if (!watch.caller.isWritable()) {
                    laggingWatches.remove(watch);
                } else if (watch.nextRevision >= firstRevision && watch.findNextChange() >= firstIndex) {
                    addWatch(watch);
                }
            }
        }

        private void addWatch(Watch watch) {
            laggingWatches.remove(watch);
            recipientsByGroup
                    .computeIfAbsent(requireNonNull(watch.group), this::createRecipients)
                    .watches
                    .add(watch);
        }

        private Recipients createRecipients(Group group) {
            Recipients recipients = new Recipients(group);
            recipientIndex.add(group.range, recipients);
            return recipients;
        }

        void run() {
            History history = keys.history;
            int endIndex = keys.getCommittedChangeCount();
            int index = firstIndex;
            for (; index < endIndex; index++) {
                if (endsBefore(index)) {
                    break;
                }
                collectEvents(index);
            }
            long completeRevision = index < endIndex ? history.getRevision(index) - 1 : keys.getRevision();
            for (Recipients recipients : recipientsByGroup.values()) {
                for (Watch watch : recipients.watches) {
                    watch.finishStep(recipients, completeRevision, index);
                }
            }
        }

        /** A revision is split only if it would fill a step by itself. */
        private boolean endsBefore(int index) {
            int changeCount = index - firstIndex;
            long sizeBytes = Math.max(responseBytes, copiedBytes);
            if (changeCount > 0 && keys.history.getRevision(index) != keys.history.getRevision(index - 1)) {
                return changeCount >= options.recordsPerStep() || sizeBytes >= state.settings.getMaxResponseBytes();
            }
            return changeCount >= 2 * options.recordsPerStep() || sizeBytes >= MAX_BYTES_PER_STEP;
        }

        private void collectEvents(int index) {
            recipientIndex.forEachMatch(keys.history.getKeyRecord(index), matches::add);
            if (matches.isEmpty()) {
                return;
            }
            History.Change change = keys.history.getChange(index);
            copiedBytes += change.previous == null ? 0 : change.previous.length;
            SharedEvent sharedEvent = new SharedEvent(change);
            for (Recipients recipients : matches) {
                if (recipients.group.includesType(change)) {
                    Event event = sharedEvent.getEvent(recipients.group);
                    responseBytes += (long) event.getSerializedSize() * recipients.watches.size();
                    recipients.events.add(event);
                    recipients.changeIndexes.add(index);
                }
            }
            matches.clear();
        }
    }

    public final class Watch extends ResponseStream {
        private final WatchRequest request;
        private @Nullable Group group;

        /** Every matching event below this revision has been sent; unless behind, also up to the current one. */
        private long nextRevision;

        /** The number of changes of {@link #nextRevision} that have been sent in fragments, or withheld. */
        private int nextChangeIndex;

        /** The first events of {@link #nextRevision}, for a client that needs the whole revision in one response. */
        private @Nullable ResponseChunks withheldEvents;

        /** Halved about once a second. */
        private long recentlySentBytes;

        private int missedRoundCount;
        private boolean isProgressRequested;

        /** Another watch's step has advanced this one, which therefore skips its own turn. */
        private boolean hasJoinedStep;

        private Watch(Request request, Caller caller) {
            super(fanOut, caller, request.getId());
            this.request = request.getWatch();
        }

        @Override
        boolean startsAtOnce() {
            return true;
        }

        @Override
        boolean isBulk() {
            return true;
        }

        @Override
        void start() {
            nextRevision = request.getStartRevision() == 0 ? keys.getRevision() + 1 : request.getStartRevision();
            nextChangeIndex = nextRevision <= keys.getRevision() ? Math.max(0, request.getStartChangeIndex()) : 0;
            checkNotCompacted();
            group = groups.computeIfAbsent(
                    request.toBuilder()
                            .clearStartRevision()
                            .clearStartChangeIndex()
                            .clearAcceptFragments()
                            .build(),
                    Watches.this::createGroup);
            group.watches.add(this);
            pins.releasePin(new SuspendedWatch(caller, group.parameters));
            pins.addUnownedPin(nextRevision, options.getPinTimeoutMillis());
            updateLag();
            sendResponse(NO_EVENTS, nextRevision - 1);
        }

        @Override
        void stop() {
            laggingWatches.remove(this);
            if (group == null) {
                return;
            }
            discardWithheldEvents();
            pins.releasePin(this);
            if (isBehind || recentlySentBytes >= MIN_BACKLOG_BYTES) {
                pins.addPin(new SuspendedWatch(caller, group.parameters), nextRevision);
                pinBufferedEvents(nextRevision, options.getPinTimeoutMillis());
            }
            if (group.watches.remove(this) && group.watches.isEmpty()) {
                removeGroup(group);
            }
        }

        private void updateLag() {
            isBehind = nextRevision <= keys.getRevision();
            pins.releasePin(this);
            if (isBehind) {
                laggingWatches.add(this);
                pins.addPin(this, nextRevision);
            }
        }

        private void checkNotCompacted() {
            if (nextRevision < keys.getCompactRevision()) {
                KeyRange range = KeyRange.of(request.getKey(), request.getRangeEnd());
                throw new RequestException(keys.newCompactedException(nextRevision).getFailure().toBuilder()
                        .setCompactedChanges(keys.deletions.describeRange(range, keys.getCompactRevision()))
                        .build());
            }
        }

        private void publishEvents(WatchResponse ownFields, EventEncoder encoder) {
            if (isBehind || ownFields.getCompleteRevision() < nextRevision) {
                return;
            }
            long firstRevision = getRevision(encoder.events.getFirst());
            if (!checkReady()) {
                nextRevision = Math.max(nextRevision, firstRevision);
                pins.addPin(this, nextRevision);
            } else {
                // This watch may have started, or finished its catch-up, after the first of these events.
                int eventCount = encoder.events.size();
                int firstEvent =
                        History.findFirst(eventCount, index -> getRevision(encoder.events.get(index)) >= nextRevision);
                sendResponse(ownFields, encoder.encodeRange(firstEvent, eventCount));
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
                sendResponse(NO_EVENTS, Math.max(nextRevision - 1, keys.getRevision()));
            } else {
                nextRevision = Math.max(nextRevision, keys.getRevision() + 1);
                pins.addPin(this, nextRevision);
            }
        }

        /** Answers a request for progress with a response that has no events, after the catch-up if there is one. */
        public void requestProgress() {
            sendProgress();
            isProgressRequested = isBehind;
        }

        @Override
        void onCatchUpScheduled() {
            laggingWatches.add(this);
        }

        @Override
        void catchUp() {
            checkWithheldBytes();
            if (!hasJoinedStep) {
                checkNotCompacted();
                new CatchUpStep(this).run();
            }
            hasJoinedStep = false;
        }

        /** Returns the index in the history of the first change that is neither sent nor withheld. */
        private int findNextChange() {
            int index = keys.history.findRevision(nextRevision);
            return nextChangeIndex == 0
                    ? index
                    : index + Math.min(nextChangeIndex, keys.history.findRevision(nextRevision + 1) - index);
        }

        /** {@code recipients} has all events from {@link #findNextChange} or earlier up to the change at {@code endIndex}. */
        private void finishStep(Recipients recipients, long completeRevision, int endIndex) {
            if (!fanOut.canSendNow(this)) {
                // Earlier watches of this step have filled the same connection, or used up the delivery capacity.
                laggingWatches.add(this);
                return;
            }
            int startIndex = findNextChange();
            hasJoinedStep = completeRevision >= nextRevision || endIndex > startIndex;
            boolean hasEvents =
                    withheldEvents != null || recipients.countEventsBefore(startIndex) < recipients.events.size();
            if (hasJoinedStep || completeRevision == keys.getRevision()) {
                sendEvents(recipients, Math.max(nextRevision - 1, completeRevision), startIndex, endIndex);
            }
            updateLag();
            hasJoinedStep &= isBehind;
            if (isProgressRequested && !isBehind) {
                isProgressRequested = false;
                if (hasEvents) {
                    sendResponse(NO_EVENTS, nextRevision - 1);
                }
            }
        }

        private void sendEvents(Recipients recipients, long completeRevision, int startIndex, int endIndex) {
            int completeIndex = Math.min(endIndex, keys.history.findRevision(completeRevision + 1));
            boolean sendsFragments = request.getAcceptFragments()
                    && state.hasFeatureLevel(FeatureLevel.WATCH_FRAGMENTS)
                    && withheldEvents == null;
            int sentEndIndex = sendsFragments ? endIndex : completeIndex;
            int firstEvent = recipients.countEventsBefore(startIndex);
            int firstWithheldEvent = Math.max(firstEvent, recipients.countEventsBefore(sentEndIndex));
            if (firstEvent < firstWithheldEvent || completeRevision >= nextRevision || endIndex == completeIndex) {
                nextChangeIndex = sentEndIndex - completeIndex;
                sendResponse(recipients.encoder.encodeRange(firstEvent, firstWithheldEvent), completeRevision);
            }
            nextChangeIndex = endIndex - completeIndex;
            if (firstWithheldEvent < recipients.events.size()) {
                if (withheldEvents == null) {
                    withheldEvents = new ResponseChunks(Response.WATCH_FIELD_NUMBER);
                    withholdingWatches.add(this);
                }
                ByteString chunk = UnsafeByteOperations.unsafeWrap(
                        recipients.encoder.encodeRange(firstWithheldEvent, recipients.events.size()));
                withheldEvents.addChunk(chunk);
                withheldBytes += chunk.size();
            }
        }

        private void checkWithheldBytes() {
            if (withheldEvents != null) {
                long memoryBytes = context.getHistoryLimits().pinnedBytes();
                withheldEvents.checkSize(memoryBytes);
                if (withheldBytes > ResponseChunks.getMaxBytes(memoryBytes) && !equals(withholdingWatches.getFirst())) {
                    throw RequestException.newOverloaded(
                            "other watches hold " + withheldBytes + " bytes of a large revision");
                }
            }
        }

        private void discardWithheldEvents() {
            withheldBytes -= withheldEvents == null ? 0 : withheldEvents.getSizeBytes();
            withholdingWatches.remove(this);
            withheldEvents = null;
        }

        private void sendResponse(byte[] encodedEvents, long completeRevision) {
            sendResponse(
                    WatchResponse.newBuilder()
                            .setCompleteRevision(completeRevision)
                            .setNextChangeIndex(nextChangeIndex)
                            .setRevision(keys.getRevision())
                            .build(),
                    encodedEvents);
        }

        private void sendResponse(WatchResponse ownFields, byte[] encodedEvents) {
            nextRevision = ownFields.getCompleteRevision() + 1;
            missedRoundCount = 0;
            recentlySentBytes += ownFields.getSerializedSize() + encodedEvents.length;
            if (withheldEvents == null) {
                sendShared(Response.WATCH_FIELD_NUMBER, ownFields, encodedEvents);
                return;
            }
            ResponseChunks chunks = withheldEvents;
            recentlySentBytes += chunks.getSizeBytes();
            discardWithheldEvents();
            chunks.addChunk(UnsafeByteOperations.unsafeWrap(encodedEvents));
            send(chunks.appendTo(Response.newBuilder().setWatch(ownFields)));
        }
    }
}
