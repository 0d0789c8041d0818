package io.viewstamp.server.api;

/** What handshakes need to know of the data directory that holds a node's name. The control plane supplies the rule. */
public record PeerDisk(String node, long diskId, long version, String address, long seedsHash, SupersessionRule rule) {
    public interface SupersessionRule {
        /** Returns true if the described process must not use the name. */
        boolean supersedes(long otherDiskId, long otherVersion, String otherAddress);
    }
}
