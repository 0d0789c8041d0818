package io.viewstamp.management;

import java.util.Set;

/**
 * The data directory that holds the name of a node. See journal/decisions/disk-identity.md.
 *
 * @param version orders the records of one name
 * @param seedsHash {@link ManagerSettings#computeSeedsHash} of the node's latest run
 * @param supersededDiskIds the directories that had the name earlier
 */
public record NodeDisk(
        String node, long diskId, long version, String address, long seedsHash, Set<Long> supersededDiskIds) {

    /**
     * Returns true if the described process must not use the name. One at the holder's own address may, because the holder
     * cannot be running beside it. It is then an old copy, whose replicas recover.
     */
    public boolean supersedes(long otherDiskId, long otherVersion, String otherAddress) {
        return supersededDiskIds.contains(otherDiskId) && otherVersion < version && !otherAddress.equals(address);
    }
}
