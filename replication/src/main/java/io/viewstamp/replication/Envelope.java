package io.viewstamp.replication;

/** A message with the sender's epoch, view and incarnation. The transport adds the group id and the sender. */
public record Envelope(long epoch, long view, long incarnation, Message message) {}
