package io.viewstamp.management;

/** The node that last announced itself as a group's primary. Hints are ordered by (epoch, view). */
public record PrimaryHint(long epoch, long view, String node) {}
