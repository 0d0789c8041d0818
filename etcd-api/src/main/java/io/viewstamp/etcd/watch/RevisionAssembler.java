package io.viewstamp.etcd.watch;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.kv.EtcdResponses;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.WatchResponse;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins the fragments of a native watch, because etcd's clients resume only at a revision. The events of an incomplete
 * revision are kept encoded: as objects, millions of small ones would take ten times the memory.
 */
final class RevisionAssembler {
    private static final int MAX_FRAGMENT_BYTES = 1024 * 1024;

    /**
     * Whole revisions.
     *
     * @param chunks encoded etcd responses with the events of the complete revision, if {@code response} has none
     */
    record Batch(WatchResponse response, List<ByteString> chunks) {
        Batch(WatchResponse response) {
            this(response, List.of());
        }

        long getSizeBytes() {
            return response.getSerializedSize()
                    + chunks.stream().mapToLong(ByteString::size).sum();
        }
    }

    private List<ByteString> chunks = new ArrayList<>(0);
    private long revision;
    private long sizeBytes;

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns what {@code response} completes, in order. The last batch has its complete revision. */
    List<Batch> addResponse(WatchResponse response) {
        if (chunks.isEmpty() && response.getNextChangeIndex() == 0) {
            return List.of(new Batch(response));
        }
        List<Batch> batches = new ArrayList<>();
        List<Event> events = response.getEventsList();
        int startIndex = 0;
        if (!chunks.isEmpty() && response.getCompleteRevision() >= revision) {
            startIndex = countEventsThrough(events, revision);
            addChunks(events.subList(0, startIndex));
            batches.add(new Batch(
                    response.toBuilder()
                            .clearEvents()
                            .setCompleteRevision(revision)
                            .build(),
                    chunks));
            discardFragments();
        }
        int endIndex = countEventsThrough(events, response.getCompleteRevision());
        batches.add(new Batch(response.toBuilder()
                .clearEvents()
                .addAllEvents(events.subList(startIndex, endIndex))
                .build()));
        addChunks(events.subList(endIndex, events.size()));
        return batches;
    }

    void discardFragments() {
        chunks = new ArrayList<>(0);
        sizeBytes = 0;
    }

    private static int countEventsThrough(List<Event> events, long lastRevision) {
        return (int) events.stream()
                .takeWhile(event -> event.getKeyValue().getModRevision() <= lastRevision)
                .count();
    }

    private void addChunks(List<Event> events) {
        for (List<Event> fragment : splitIntoFragments(events)) {
            Etcd.WatchResponse.Builder chunk = Etcd.WatchResponse.newBuilder();
            fragment.forEach(event -> chunk.addEvents(EtcdResponses.toEvent(event)));
            chunks.add(chunk.build().toByteString());
            sizeBytes += chunks.getLast().size();
            revision = fragment.getFirst().getKeyValue().getModRevision();
        }
    }

    static List<List<Event>> splitIntoFragments(List<Event> events) {
        List<List<Event>> fragments = new ArrayList<>();
        long fragmentBytes = 0;
        for (Event event : events) {
            if (fragments.isEmpty() || fragmentBytes + event.getSerializedSize() > MAX_FRAGMENT_BYTES) {
                fragments.add(new ArrayList<>());
                fragmentBytes = 0;
            }
            fragments.getLast().add(event);
            fragmentBytes += event.getSerializedSize();
        }
        return fragments;
    }
}
