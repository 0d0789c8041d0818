package io.viewstamp.security;

/** Receives the changes that clients have requested. Its methods run on any event loop, and must not block. */
public interface AuditLog {
    AuditLog NONE = record -> {};

    /** Returns true if ordinary writes are to be recorded too, and not only the records that are significant. */
    default boolean includesWrites() {
        return false;
    }

    void addRecord(AuditRecord record);
}
