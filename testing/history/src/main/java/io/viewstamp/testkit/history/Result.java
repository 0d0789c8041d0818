package io.viewstamp.testkit.history;

import org.jspecify.annotations.Nullable;

/**
 * The answer to an operation.
 *
 * @param revision the namespace's revision in the answer; for a write that changed a key, that of the change
 * @param changed whether a write changed its key
 * @param value the value read; null for an absent key and for a deletion event
 * @param modRevision the modification revision read; 0 for an absent key
 * @param token the current token that a leader query returned; 0 for no leader
 * @param error the error's name unless the outcome is {@link Outcome#OK}
 */
public record Result(
        long revision, boolean changed, @Nullable String value, long modRevision, long token, String error) {

    /** The error of a write that was rejected because its token was not current. */
    public static final String FENCED = "FENCED";

    public static final Result NONE = atRevision(0);

    /** A put, a successful compare-and-set, or a delete that removed the key. */
    public static Result written(long revision) {
        return new Result(revision, true, null, 0, 0, "");
    }

    /** Any answer that has only a revision: an absent key, a false comparison, a resignation, a watch position. */
    public static Result atRevision(long revision) {
        return new Result(revision, false, null, 0, 0, "");
    }

    public static Result found(long revision, String value, long modRevision) {
        return new Result(revision, false, value, modRevision, 0, "");
    }

    /** A watch event; {@code value} is null for a deletion. */
    public static Result event(long revision, @Nullable String value) {
        return new Result(revision, false, value, revision, 0, "");
    }

    public static Result leader(long revision, long token) {
        return new Result(revision, false, null, 0, token, "");
    }

    public static Result failure(String error) {
        return new Result(0, false, null, 0, 0, error);
    }
}
