package io.viewstamp.testkit.etcd;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.proto.Etcd;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Requests over so few keys and leases that conflicts and errors are frequent. */
final class RandomRequests {
    private static final List<String> KEYS =
            List.of("\0", "a", "a\0", "a/1", "a/2", "a0", "b", "b/1", "c", "d", "\377");
    private static final int LEASE_COUNT = 4;

    private final RandomGenerator random;

    /** The revisions around which requests choose theirs. */
    long currentRevision;

    long compactRevision;

    RandomRequests(RandomGenerator random) {
        this.random = random;
    }

    Etcd.RangeRequest createRange() {
        Etcd.RangeRequest.Builder range = Etcd.RangeRequest.newBuilder()
                .setKey(chooseKey())
                .setRangeEnd(chooseRangeEnd())
                .setLimit(occurs(0.4) ? random.nextInt(-1, 5) : 0)
                .setRevision(occurs(0.3) ? chooseRevision() : 0)
                .setSortOrderValue(random.nextInt(3))
                .setSortTargetValue(occurs(0.5) ? 0 : random.nextInt(5))
                .setSerializable(occurs(0.2))
                .setKeysOnly(occurs(0.2))
                .setCountOnly(occurs(0.1))
                .setMinModRevision(occurs(0.1) ? chooseRevision() : 0)
                .setMaxModRevision(occurs(0.1) ? chooseRevision() : 0)
                .setMinCreateRevision(occurs(0.1) ? chooseRevision() : 0)
                .setMaxCreateRevision(occurs(0.1) ? chooseRevision() : 0);
        if (range.getSortTargetValue() != 0 && range.getSortOrderValue() == 0) {
            // Intended difference: without a sort order, etcd applies the limit before it sorts.
            range.clearLimit();
        }
        return range.build();
    }

    Etcd.PutRequest createPut() {
        boolean ignoresValue = occurs(0.08);
        boolean ignoresLease = occurs(0.08);
        return Etcd.PutRequest.newBuilder()
                .setKey(chooseKey())
                .setValue(ignoresValue && occurs(0.8) ? ByteString.EMPTY : chooseValue())
                .setLease(occurs(ignoresLease ? 0.1 : 0.25) ? chooseLease() : 0)
                .setPrevKv(occurs(0.5))
                .setIgnoreValue(ignoresValue)
                .setIgnoreLease(ignoresLease)
                .build();
    }

    Etcd.DeleteRangeRequest createDelete() {
        return Etcd.DeleteRangeRequest.newBuilder()
                .setKey(chooseKey())
                .setRangeEnd(occurs(0.3) ? chooseRangeEnd() : ByteString.EMPTY)
                .setPrevKv(occurs(0.5))
                .build();
    }

    Etcd.TxnRequest createTxn(int depth) {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        int compareCount = occurs(0.01) ? random.nextInt(125, 131) : random.nextInt(3);
        Stream.generate(this::createCompare).limit(compareCount).forEach(txn::addCompare);
        Stream.generate(() -> createOperation(depth)).limit(random.nextInt(4)).forEach(txn::addSuccess);
        Stream.generate(() -> createOperation(depth)).limit(random.nextInt(3)).forEach(txn::addFailure);
        return txn.build();
    }

    Etcd.WatchCreateRequest.Builder createWatch() {
        Etcd.WatchCreateRequest.Builder watch = Etcd.WatchCreateRequest.newBuilder()
                .setKey(chooseKey())
                .setRangeEnd(chooseRangeEnd())
                .setPrevKv(occurs(0.5));
        long startRevision = chooseRevision();
        // Intended difference: etcd loses the deletions and previous values of the compaction revision itself.
        if (occurs(0.6) && startRevision != compactRevision) {
            watch.setStartRevision(startRevision);
        }
        // Intended difference: etcd keeps the id of a watch that a compaction has ended.
        if (occurs(0.3) && (watch.getStartRevision() == 0 || startRevision > compactRevision)) {
            watch.setWatchId(random.nextInt(100, 103));
        }
        return occurs(0.3) ? watch.addFiltersValue(random.nextInt(2)) : watch;
    }

    Etcd.LeaseGrantRequest createGrant() {
        return Etcd.LeaseGrantRequest.newBuilder()
                .setId(chooseLease())
                .setTtlSeconds(occurs(0.05) ? Long.MAX_VALUE : random.nextInt(3600, 7200))
                .build();
    }

    long chooseLease() {
        return random.nextInt(1, LEASE_COUNT + 1);
    }

    long chooseRevision() {
        return occurs(0.5)
                ? random.nextLong(Math.max(1, compactRevision - 2), currentRevision + 3)
                : Math.max(1, currentRevision + random.nextInt(-6, 2));
    }

    private Etcd.RequestOp createOperation(int depth) {
        Etcd.RequestOp.Builder operation = Etcd.RequestOp.newBuilder();
        return (switch (random.nextInt(depth < 2 ? 7 : 6)) {
                    case 0, 1 -> operation.setRange(createRange());
                    case 2, 3, 4 -> operation.setPut(createPut());
                    case 5 -> operation.setDeleteRange(createDelete());
                    default -> operation.setTxn(createTxn(depth + 1));
                })
                .build();
    }

    private Etcd.Compare createCompare() {
        Etcd.Compare.Builder compare = Etcd.Compare.newBuilder()
                .setKey(chooseKey())
                .setRangeEnd(occurs(0.2) ? chooseRangeEnd() : ByteString.EMPTY)
                .setResultValue(random.nextInt(4))
                .setTargetValue(random.nextInt(5));
        return (switch (occurs(0.05) ? random.nextInt(5) : compare.getTargetValue()) {
                    case 0 -> compare.setVersion(random.nextInt(3));
                    case 1 -> compare.setCreateRevision(occurs(0.3) ? 0 : chooseRevision());
                    case 2 -> compare.setModRevision(occurs(0.3) ? 0 : chooseRevision());
                    case 3 -> compare.setValue(chooseValue());
                    default -> compare.setLease(occurs(0.5) ? 0 : chooseLease());
                })
                .build();
    }

    private ByteString chooseKey() {
        return occurs(0.005)
                ? ByteString.EMPTY
                : ByteString.copyFrom(KEYS.get(random.nextInt(KEYS.size())), StandardCharsets.ISO_8859_1);
    }

    private ByteString chooseRangeEnd() {
        return occurs(0.25) ? ByteString.EMPTY : occurs(0.5) ? ByteString.copyFrom(new byte[1]) : chooseKey();
    }

    private ByteString chooseValue() {
        return ByteString.copyFrom(occurs(0.1) ? new byte[0] : new byte[] {(byte) (random.nextInt(6) * 50)});
    }

    private boolean occurs(double probability) {
        return random.nextDouble() < probability;
    }
}
