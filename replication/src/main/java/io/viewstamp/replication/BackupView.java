package io.viewstamp.replication;

/** The view in which one incarnation of a member is a normal backup. A {@link Message.ConfirmViewOk} states the same. */
public record BackupView(long epoch, long view, long incarnation) {}
