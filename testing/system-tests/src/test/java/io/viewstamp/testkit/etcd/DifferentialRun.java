package io.viewstamp.testkit.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Sends one seed's requests to etcd and to Viewstamp, and requires equal responses, errors and events. */
final class DifferentialRun {
    private static final int STEPS_PER_ROUND = 150;

    /** etcd sends events from the past every 100 ms. */
    private static final Duration SURPLUS_EVENT_TIMEOUT = Duration.ofMillis(120);

    private static final Set<String> IDENTITY_FIELDS = Set.of("cluster_id", "member_id", "raft_term");

    private final EtcdClient etcd;
    private final EtcdClient viewstamp;
    private final long seed;
    private final SplittableRandom random;
    private final RandomRequests requests;
    private final Set<String> errors = new TreeSet<>();
    private int stepIndex;
    private int eventCount;

    DifferentialRun(EtcdClient etcd, EtcdClient viewstamp, long seed) {
        this.etcd = etcd;
        this.viewstamp = viewstamp;
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.requests = new RandomRequests(random);
    }

    Set<String> getErrors() {
        return errors;
    }

    int getEventCount() {
        return eventCount;
    }

    void runRounds(int roundCount) {
        compareCall(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8("a"))
                        .build());
        // Intended difference: a new namespace counts as compacted at its first revision.
        compareCompaction(requests.currentRevision);
        for (int round = 0; round < roundCount; round++) {
            runRound();
            // No watch is open, because whether a compaction ends a watch depends on timing.
            compareCompaction(requests.chooseRevision());
        }
    }

    private void runRound() {
        try (WatchStream expectedStream = new WatchStream(etcd);
                WatchStream actualStream = new WatchStream(viewstamp)) {
            WatchLog expected = new WatchLog(expectedStream);
            WatchLog actual = new WatchLog(actualStream);
            for (int step = 0; step < STEPS_PER_ROUND; step++, stepIndex++) {
                if (random.nextInt(15) == 0) {
                    Etcd.WatchCreateRequest.Builder watch = requests.createWatch();
                    assertThat(actual.createWatch(watch))
                            .as(() -> describeStep(watch))
                            .isEqualTo(limitCreatedRevision(expected.createWatch(watch), watch.getStartRevision()));
                } else {
                    compareRandomCall();
                }
            }
            actual.readUntilProgress();
            expected.readEntries(actual.entryCount);
            assertThat(actual.entriesByWatch).as(() -> describeStep("events")).isEqualTo(expected.entriesByWatch);
            eventCount += actual.entryCount;
        }
    }

    private void compareRandomCall() {
        Etcd.LeaseId lease =
                Etcd.LeaseId.newBuilder().setId(requests.chooseLease()).build();
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3, 4, 5 -> compareCall(EtcdMethods.PUT, requests.createPut());
            case 6, 7, 8, 9, 10 -> compareCall(EtcdMethods.RANGE, requests.createRange());
            case 11 -> compareCall(EtcdMethods.DELETE_RANGE, requests.createDelete());
            case 12, 13 -> compareCall(EtcdMethods.LEASE_GRANT, requests.createGrant());
            case 14 -> compareCall(EtcdMethods.LEASE_REVOKE, lease);
            case 15 -> compareCall(EtcdMethods.LEASE_KEEP_ALIVE, lease);
            case 16 ->
                compareCall(
                        EtcdMethods.LEASE_TIME_TO_LIVE,
                        Etcd.LeaseTimeToLiveRequest.newBuilder()
                                .setId(lease.getId())
                                .setKeys(random.nextBoolean())
                                .build());
            case 17 -> compareCall(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance());
            default -> compareCall(EtcdMethods.TXN, requests.createTxn(0));
        }
    }

    private void compareCompaction(long revision) {
        if (compareCall(
                EtcdMethods.COMPACT,
                Etcd.CompactionRequest.newBuilder()
                        .setRevision(revision)
                        .setPhysical(true)
                        .build())) {
            requests.compactRevision = revision;
        }
    }

    /** Returns true if both calls succeeded. */
    @com.google.errorprone.annotations.CanIgnoreReturnValue
    private <Q, R extends Message> boolean compareCall(MethodDescriptor<Q, R> method, Q request) {
        Object actual = observeCall(viewstamp, method, request);
        if (actual instanceof String error
                && error.contains("duplicate key")
                && hasUncheckedDelete((Etcd.TxnRequest) request, false)) {
            return false;
        }
        Object expected = observeCall(etcd, method, request);
        // Intended difference: of several errors in one transaction, each system reports the first in its own order.
        if (request instanceof Etcd.TxnRequest && isStateError(actual) && isStateError(expected)) {
            return false;
        }
        assertThat(actual)
                .as(() -> describeStep(method.getFullMethodName() + "\n" + request))
                .isEqualTo(expected);
        if (expected instanceof Message response) {
            Etcd.ResponseHeader header = (Etcd.ResponseHeader)
                    response.getField(response.getDescriptorForType().findFieldByName("header"));
            requests.currentRevision = header.getRevision();
            return true;
        }
        errors.add(expected.toString());
        return false;
    }

    private <Q, R extends Message> Object observeCall(EtcdClient client, MethodDescriptor<Q, R> method, Q request) {
        try {
            return normalizeResponse(client.call(method, request));
        } catch (StatusRuntimeException e) {
            return e.getMessage();
        }
    }

    /** Intended difference: etcd overlooks a put within an unbounded deletion, or before a nested one. */
    private static boolean hasUncheckedDelete(Etcd.TxnRequest txn, boolean isNested) {
        return Stream.concat(txn.getSuccessList().stream(), txn.getFailureList().stream())
                .anyMatch(operation -> operation.hasTxn()
                        ? hasUncheckedDelete(operation.getTxn(), true)
                        : operation.hasDeleteRange()
                                && (isNested
                                        || operation
                                                .getDeleteRange()
                                                .getRangeEnd()
                                                .toStringUtf8()
                                                .equals("\0")));
    }

    /** Intended difference: a watch of past revisions is created with the revision before its start. */
    private static Message limitCreatedRevision(Message response, long startRevision) {
        Etcd.WatchResponse.Builder created = ((Etcd.WatchResponse) response).toBuilder();
        if (!created.getCanceled()
                && startRevision > 0
                && startRevision <= created.getHeader().getRevision()) {
            created.getHeaderBuilder().setRevision(startRevision - 1);
        }
        return created.build();
    }

    private static boolean isStateError(Object reply) {
        return reply instanceof String error && (error.contains("not found") || error.contains("required revision"));
    }

    private String describeStep(Object request) {
        return "seed=" + seed + " step=" + stepIndex + ": " + request;
    }

    /** Removes what depends on the server's identity, on time, or on the order of a hash table. */
    private static Message normalizeResponse(Message response) {
        Message.Builder builder = switch (response) {
            case Etcd.LeaseTimeToLiveResponse lease ->
                lease.toBuilder()
                        .setTtlSeconds(Long.signum(lease.getTtlSeconds()))
                        .clearKeys()
                        .addAllKeys(lease.getKeysList().stream()
                                .sorted(ByteString.unsignedLexicographicalComparator())
                                .toList());
            case Etcd.LeaseLeasesResponse list ->
                list.toBuilder()
                        .clearLeases()
                        .addAllLeases(list.getLeasesList().stream()
                                .sorted(Comparator.comparingLong(Etcd.LeaseId::getId))
                                .toList());
            default -> response.toBuilder();
        };
        Message.Builder header =
                builder.getFieldBuilder(response.getDescriptorForType().findFieldByName("header"));
        IDENTITY_FIELDS.forEach(
                name -> header.clearField(header.getDescriptorForType().findFieldByName(name)));
        return builder.build();
    }

    /** The events and the end of each watch of one stream, without their division into responses. */
    private static final class WatchLog {
        final Map<Long, List<Object>> entriesByWatch = new TreeMap<>();
        int entryCount;
        private final WatchStream stream;

        WatchLog(WatchStream stream) {
            this.stream = stream;
        }

        Message createWatch(Etcd.WatchCreateRequest.Builder request) {
            stream.createWatch(request);
            return normalizeResponse(readUntil(Etcd.WatchResponse::getCreated));
        }

        void readUntilProgress() {
            stream.requestProgress();
            readUntil(response -> response.getWatchId() == -1);
        }

        void readEntries(int expectedCount) {
            while (stream.pollResponse(entryCount < expectedCount ? Duration.ofSeconds(20) : SURPLUS_EVENT_TIMEOUT)
                    .map(this::addEntries)
                    .isPresent()) {}
        }

        private Etcd.WatchResponse readUntil(Predicate<Etcd.WatchResponse> isLast) {
            Etcd.WatchResponse response = stream.takeResponse();
            while (!isLast.test(response)) {
                addEntries(response);
                response = stream.takeResponse();
            }
            return response;
        }

        private int addEntries(Etcd.WatchResponse response) {
            List<?> entries = response.getCanceled() ? List.of(normalizeResponse(response)) : response.getEventsList();
            entriesByWatch
                    .computeIfAbsent(response.getWatchId(), _ -> new ArrayList<>())
                    .addAll(entries);
            entryCount += entries.size();
            return entryCount;
        }
    }
}
