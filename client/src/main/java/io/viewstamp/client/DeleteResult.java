package io.viewstamp.client;

/** How many keys a deletion removed, and the namespace's revision after it. */
public record DeleteResult(long deletedCount, long revision) {}
