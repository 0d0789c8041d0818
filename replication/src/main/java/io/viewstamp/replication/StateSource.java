package io.viewstamp.replication;

import io.viewstamp.replication.Message.CheckpointChunk;
import io.viewstamp.replication.Message.CheckpointOffer;
import io.viewstamp.replication.Message.GetCheckpointChunk;
import io.viewstamp.replication.Message.GetLogDigest;
import io.viewstamp.replication.Message.GetState;
import io.viewstamp.replication.Message.LogDigest;
import io.viewstamp.replication.Message.NewState;
import io.viewstamp.replication.Message.TransferProbe;
import io.viewstamp.replication.Message.TransferProbeReply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves state transfers. While a node keeps asking, its checkpoint stays open and the log after that checkpoint
 * stays in memory, so that one checkpoint transfer suffices.
 */
final class StateSource {
    private static final int MIN_REPLY_BYTES = 256 * 1024;
    private static final int MAX_REPLY_BYTES = 4 * 1024 * 1024;
    private static final long MAX_PINNED_BYTES = 256L * 1024 * 1024;

    /** The log after {@code opNumber}, and the checkpoint at {@code opNumber} if there is a reader.
     *
     * @param readMillis when the pin was set or data was last requested
     * @param isAdvancing the node has requested a chunk or later entries, and not only repeated its first request
     */
    private record Pin(
            long opNumber,
            Checkpoints.@Nullable Reader reader,
            long usedMillis,
            long readMillis,
            boolean isAdvancing) {}

    private final ReplicaContext context;
    private final ReplicaState state;
    private final Map<String, Pin> pins = new TreeMap<>();

    StateSource(ReplicaContext context) {
        this.context = context;
        state = context.state;
    }

    void onGetState(String node, GetState request, boolean includeUncommitted) {
        long afterOpNumber = request.afterOpNumber();
        // No entry commits without a member that the quorum needs, so one checkpoint reaches the commit number.
        if (afterOpNumber == GetState.NEW_CHECKPOINT
                && state.getCommitNumber() > state.getCheckpointOpNumber()
                && context.isNeededForQuorum(node)
                && context.host.getCheckpoints().tryRequestCheckpoint()) {
            return;
        }
        if (afterOpNumber < state.log.getBaseOpNumber()) {
            Pin pin = pins.get(node);
            // A node that leaves an offer unused may have no memory for it, and a later checkpoint may be smaller.
            if (pin != null
                    && pin.reader() != null
                    && afterOpNumber >= 0
                    && context.clock.getMillisSince(pin.readMillis()) <= Timeouts.DOWNLOAD_STALL_MILLIS) {
                renewPin(node);
                context.send(
                        node,
                        new CheckpointOffer(
                                request.transferId(),
                                pin.opNumber(),
                                pin.reader().getSizeBytes()));
                return;
            }
            long opNumber = state.getCheckpointOpNumber();
            Checkpoints.Reader reader = pinCheckpoint(node, opNumber, false);
            if (reader != null) {
                context.send(node, new CheckpointOffer(request.transferId(), opNumber, reader.getSizeBytes()));
            }
            return;
        }
        pinLog(node, afterOpNumber);
        long lastOpNumber = includeUncommitted ? state.getOpNumber() : state.getCommitNumber();
        // A reply exists three times while it is sent, and a returning node asks for one in each group at once.
        long maxBytes = Math.clamp(context.host.getMaxDownloadWindowBytes(node), MIN_REPLY_BYTES, MAX_REPLY_BYTES);
        List<byte[]> entries =
                afterOpNumber < lastOpNumber ? state.log.getEntries(afterOpNumber, lastOpNumber, maxBytes) : List.of();
        context.send(node, new NewState(request.transferId(), afterOpNumber + 1, entries, state.getCommitNumber()));
    }

    void onGetLogDigest(String node, GetLogDigest request, boolean includeUncommitted) {
        long afterOpNumber = request.afterOpNumber();
        long lastOpNumber = Math.min(request.lastOpNumber(), state.getOpNumber());
        if (!includeUncommitted || afterOpNumber < state.log.getBaseOpNumber() || afterOpNumber >= lastOpNumber) {
            onGetState(node, new GetState(request.transferId(), afterOpNumber, false), includeUncommitted);
            return;
        }
        pinLog(node, afterOpNumber);
        List<byte[]> entries = state.log.getEntries(afterOpNumber, lastOpNumber, MAX_REPLY_BYTES);
        byte[] digest = ReceivedEntries.computeDigest(entries);
        context.send(
                node,
                new LogDigest(request.transferId(), afterOpNumber, entries.size(), digest, state.getCommitNumber()));
    }

    void onGetChunk(String node, GetCheckpointChunk request) {
        Checkpoints.Reader reader = pinCheckpoint(node, request.opNumber(), true);
        if (reader == null || request.offset() < 0 || request.offset() >= reader.getSizeBytes()) {
            sendChunk(node, request, new byte[0]);
            return;
        }
        int length = (int) Math.min(CheckpointDownload.CHUNK_BYTES, reader.getSizeBytes() - request.offset());
        reader.read(request.offset(), length, bytes -> sendChunk(node, request, bytes));
    }

    /** The node still waits for a reply, so its pin must not expire. */
    void onProbe(String node, TransferProbe probe) {
        renewPin(node);
        context.send(node, new TransferProbeReply(probe.probeId(), false));
        context.send(node, new TransferProbeReply(probe.probeId(), true));
    }

    private void renewPin(String node) {
        pins.computeIfPresent(
                node,
                (_, pin) -> new Pin(
                        pin.opNumber(), pin.reader(), context.clock.getMillis(), pin.readMillis(), pin.isAdvancing()));
    }

    private void sendChunk(String node, GetCheckpointChunk request, byte[] bytes) {
        int checksum = CheckpointDownload.computeChecksum(bytes);
        context.send(node, new CheckpointChunk(request.opNumber(), request.offset(), bytes, checksum));
    }

    private void pinLog(String node, long afterOpNumber) {
        Pin pin = pins.get(node);
        setPin(node, afterOpNumber, null, pin == null || pin.reader() != null || afterOpNumber != pin.opNumber());
    }

    private Checkpoints.@Nullable Reader pinCheckpoint(String node, long opNumber, boolean isAdvancing) {
        Pin pin = pins.get(node);
        Checkpoints.Reader reader = pin != null && pin.opNumber() == opNumber ? pin.reader() : null;
        if (reader == null && opNumber > 0 && opNumber == state.getCheckpointOpNumber()) {
            state.writeChanges();
            reader = context.host.getCheckpoints().openReader(opNumber);
        }
        if (reader != null) {
            setPin(node, opNumber, reader, isAdvancing);
        }
        return reader;
    }

    @SuppressWarnings("ReferenceEquality")
    private void setPin(String node, long opNumber, Checkpoints.@Nullable Reader reader, boolean isAdvancing) {
        long nowMillis = context.clock.getMillis();
        Pin previous = pins.put(node, new Pin(opNumber, reader, nowMillis, nowMillis, isAdvancing));
        if (previous != null && previous.reader() != reader) {
            release(previous);
        }
    }

    /** A backup that acknowledges the log beyond the checkpoint needs none of the entries before it. */
    void onLogReceived(String node, long opNumber) {
        Pin pin = pins.isEmpty() ? null : pins.get(node);
        if (pin != null && pin.reader() == null && opNumber >= state.getCheckpointOpNumber()) {
            pins.remove(node);
        }
    }

    /** Returns true if a transfer keeps more log than the host has memory for. */
    boolean exceedsRetentionLimit() {
        return !pins.isEmpty() && isBeyondRetentionLimit(getPinnedOpNumber());
    }

    private boolean isBeyondRetentionLimit(long opNumber) {
        long checkpointOpNumber = state.getCheckpointOpNumber();
        return opNumber < checkpointOpNumber
                && state.log.getEndOffset(checkpointOpNumber) - state.log.getEndOffset(opNumber)
                        > context.host.getMaxRetainedLogBytes();
    }

    void releaseExpiredPins() {
        if (pins.isEmpty()) {
            return;
        }
        pins.entrySet().removeIf(entry -> {
            boolean expired = isExpired(entry.getKey(), entry.getValue());
            if (expired) {
                release(entry.getValue());
            }
            return expired;
        });
    }

    private boolean isExpired(String node, Pin pin) {
        long unusedMillis = context.clock.getMillisSince(pin.usedMillis());
        if (unusedMillis > Timeouts.DOWNLOAD_STALL_MILLIS
                || state.log.getBytesAfter(pin.opNumber()) > MAX_PINNED_BYTES
                || pin.opNumber() > state.getOpNumber()) {
            return true;
        }
        return isBeyondRetentionLimit(pin.opNumber())
                && (!pin.isAdvancing()
                        || context.host.getMaxRetainedLogBytes() == 0
                        || (unusedMillis > Timeouts.WINDOW_WAIT_MILLIS && !context.host.isReachable(node)));
    }

    boolean hasPins() {
        return !pins.isEmpty();
    }

    /** Returns the op-number after which transfers still need the log. */
    long getPinnedOpNumber() {
        return pins.values().stream().mapToLong(Pin::opNumber).min().orElse(Long.MAX_VALUE);
    }

    void close() {
        pins.values().forEach(StateSource::release);
        pins.clear();
    }

    private static void release(Pin pin) {
        if (pin.reader() != null) {
            pin.reader().close();
        }
    }
}
