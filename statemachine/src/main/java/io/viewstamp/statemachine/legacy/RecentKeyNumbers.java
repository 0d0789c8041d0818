package io.viewstamp.statemachine.legacy;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.format.RecentKeyNumbersState;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * A bounded, replicated map from keys to the highest number recorded for each. An eviction or a hash collision can only raise
 * the number of a key. Snapshots and execution depend on the capacity and the hash function.
 */
final class RecentKeyNumbers {
    private static final int MAX_ENTRY_COUNT = 512;
    private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    /** The least recently recorded key first. */
    private final Long2LongLinkedOpenHashMap numbersByKeyHash = new Long2LongLinkedOpenHashMap(0);

    private long maxEvictedNumber;

    int getEntryCount() {
        return numbersByKeyHash.size();
    }

    void recordNumber(ByteString key, long number) {
        long keyHash = computeHash(key);
        numbersByKeyHash.putAndMoveToLast(
                keyHash, Math.max(number, numbersByKeyHash.getOrDefault(keyHash, maxEvictedNumber)));
        if (numbersByKeyHash.size() > MAX_ENTRY_COUNT) {
            maxEvictedNumber = Math.max(maxEvictedNumber, numbersByKeyHash.removeFirstLong());
        }
    }

    /** Empties this map, and returns its highest number, or 0. */
    long discardNumbers() {
        long maxNumber = numbersByKeyHash.values().longStream().reduce(maxEvictedNumber, Math::max);
        numbersByKeyHash.clear();
        numbersByKeyHash.trim();
        maxEvictedNumber = 0;
        return maxNumber;
    }

    boolean containsKey(ByteString key) {
        return numbersByKeyHash.containsKey(computeHash(key));
    }

    long getUpperBound(ByteString key) {
        return numbersByKeyHash.isEmpty() ? 0 : numbersByKeyHash.getOrDefault(computeHash(key), maxEvictedNumber);
    }

    private static long computeHash(ByteString key) {
        long hash = FNV_OFFSET_BASIS;
        for (int index = 0; index < key.size(); index++) {
            hash = (hash ^ Byte.toUnsignedInt(key.byteAt(index))) * FNV_PRIME;
        }
        return hash;
    }

    RecentKeyNumbersState captureState() {
        return RecentKeyNumbersState.newBuilder()
                .addAllKeyHashes(numbersByKeyHash.keySet())
                .addAllNumbers(numbersByKeyHash.values())
                .setMaxEvictedNumber(maxEvictedNumber)
                .build();
    }

    void restoreState(RecentKeyNumbersState state) {
        if (state.getKeyHashesCount() != state.getNumbersCount()) {
            throw new IllegalStateException("key_hashes has " + state.getKeyHashesCount()
                    + " elements, but numbers has " + state.getNumbersCount());
        }
        for (int index = 0; index < state.getKeyHashesCount(); index++) {
            numbersByKeyHash.put(state.getKeyHashes(index), state.getNumbers(index));
        }
        maxEvictedNumber = state.getMaxEvictedNumber();
    }
}
