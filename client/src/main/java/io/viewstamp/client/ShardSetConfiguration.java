package io.viewstamp.client;

import io.viewstamp.protocol.Limits;
import java.util.OptionalInt;

/**
 * The settings that {@link ShardSetAdmin#configure} changes; the others keep their values. Immutable: a {@code with} method
 * returns a copy, or throws an {@link IllegalArgumentException} that names the setting.
 */
public final class ShardSetConfiguration {
    private final OptionalInt standbyCount;
    private final OptionalInt maxMoves;

    private ShardSetConfiguration(OptionalInt standbyCount, OptionalInt maxMoves) {
        this.standbyCount = standbyCount;
        this.maxMoves = maxMoves;
    }

    /** Returns a configuration that changes nothing. */
    public static ShardSetConfiguration empty() {
        return new ShardSetConfiguration(OptionalInt.empty(), OptionalInt.empty());
    }

    /** Sets how many other workers keep each shard prepared, up to 4. A new set has none. */
    public ShardSetConfiguration withStandbyCount(int count) {
        return new ShardSetConfiguration(checkRange("standbyCount", count, Limits.MAX_STANDBY_COUNT), maxMoves);
    }

    /**
     * Limits the handoffs and preparations in flight. The shards of a failed or leaving worker never wait for it. With 0, as
     * in a new set, only preparations are limited, to 1,024.
     */
    public ShardSetConfiguration withMaxMoves(int moveCount) {
        return new ShardSetConfiguration(standbyCount, checkRange("maxMoves", moveCount, Limits.MAX_SHARD_COUNT));
    }

    public OptionalInt getStandbyCount() {
        return standbyCount;
    }

    public OptionalInt getMaxMoves() {
        return maxMoves;
    }

    private static OptionalInt checkRange(String name, int value, int maximum) {
        if (value < 0 || value > maximum) {
            throw new IllegalArgumentException(name + "=" + value + " is not between 0 and " + maximum);
        }
        return OptionalInt.of(value);
    }
}
