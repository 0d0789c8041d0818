package io.viewstamp.management.placement;

import io.viewstamp.management.PlacementConstraints;

/** What a node needs to become a member of a group. */
public record ReplicaRequirements(long freeBytes, int featureLevel, PlacementConstraints constraints) {
    ReplicaRequirements withFreeBytes(long bytes) {
        return new ReplicaRequirements(bytes, featureLevel, constraints);
    }
}
