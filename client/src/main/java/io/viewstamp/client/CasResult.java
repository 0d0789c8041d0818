package io.viewstamp.client;

import java.util.Optional;

/**
 * The result of a compare-and-set.
 *
 * @param revision the namespace's revision; on success also the key's new modification revision
 * @param current on failure the entry that did not match, if the key exists; empty on success
 */
public record CasResult(boolean succeeded, long revision, Optional<Entry> current) {}
