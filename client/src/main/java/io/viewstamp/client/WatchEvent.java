package io.viewstamp.client;

/** A put or a deletion. The entry of a deletion has only the key and the revision. */
public record WatchEvent(boolean deleted, Entry entry) {
    public long revision() {
        return entry.modRevision();
    }
}
