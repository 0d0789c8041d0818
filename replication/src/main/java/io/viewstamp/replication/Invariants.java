package io.viewstamp.replication;

/** Assertions that stay on in production. A violation stops the replica. */
final class Invariants {
    private Invariants() {}

    static void requireAtMost(String name, long value, String limitName, long limit) {
        if (value > limit) {
            throw new IllegalStateException(name + "=" + value + " exceeds " + limitName + "=" + limit);
        }
    }
}
