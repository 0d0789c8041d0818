package io.viewstamp.server.replica;

import com.google.protobuf.ByteString;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.api.LocalGroups.LogDigest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** Lets a forced recovery compare the logs of two replicas. */
public final class LogDigests {
    private LogDigests() {}

    public static @Nullable LogDigest compute(Replica replica, long firstOpNumber, long lastOpNumber) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java platform must provide SHA-256", e);
        }
        long opNumber = lastOpNumber;
        for (; opNumber >= firstOpNumber; opNumber--) {
            byte[] entry = replica.findEntry(opNumber);
            if (entry == null) {
                break;
            }
            digest.update(
                    ByteBuffer.allocate(Integer.BYTES).putInt(entry.length).array());
            digest.update(entry);
        }
        return opNumber == lastOpNumber ? null : new LogDigest(opNumber + 1, ByteString.copyFrom(digest.digest()));
    }
}
