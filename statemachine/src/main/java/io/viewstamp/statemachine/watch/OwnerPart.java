package io.viewstamp.statemachine.watch;

/** The encoded entries of one update of owners, which any number of streams can send. */
final class OwnerPart implements EncodingCache.Encoding {
    /**
     * The state of an observed set when a part was encoded.
     *
     * @param version rises with each change of an owner or of the count
     * @param changeRevision no owner has changed after this revision
     */
    record Source(long version, long changeRevision, long stateRevision, int shardCount, int tableSize) {}

    final Source source;

    /** The first shard of the next part, or 0 if this is the last of its pass. */
    final int nextShard;

    /** About half of the entries have changed at or after this revision. */
    final long medianRevision;

    /** How many more streams may send this part after an owner has changed, instead of encoding a later one. */
    int outdatedUseCount;

    private final byte[] bytes;

    OwnerPart(byte[] bytes, Source source, int nextShard, long medianRevision, int outdatedUseCount) {
        this.bytes = bytes;
        this.source = source;
        this.nextShard = nextShard;
        this.medianRevision = medianRevision;
        this.outdatedUseCount = outdatedUseCount;
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }
}
