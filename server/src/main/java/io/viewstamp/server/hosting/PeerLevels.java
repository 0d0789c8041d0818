package io.viewstamp.server.hosting;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.replication.Message;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/** Keeps a group's {@link FeatureLevel} and the releases of its replicas' nodes compatible. */
final class PeerLevels {
    /** Far longer than the time for which a learner's last report can still make it a member. */
    private static final int LEARNER_LIFETIME_TICKS = 250;

    private final ToIntFunction<String> nodeLevels;
    private final Set<String> withheldRecipients = new TreeSet<>();
    private int lowestSenderLevel = FeatureLevel.CURRENT;
    private int remainingTicks;

    PeerLevels(ToIntFunction<String> nodeLevels) {
        this.nodeLevels = nodeLevels;
    }

    /** Returns false if {@code sender} could not execute the group's log, so that it never becomes a member. */
    boolean admitMessage(String sender, int groupLevel) {
        int level = nodeLevels.applyAsInt(sender);
        if (level >= groupLevel && level <= lowestSenderLevel) {
            lowestSenderLevel = level;
            remainingTicks = LEARNER_LIFETIME_TICKS;
        }
        return level >= groupLevel;
    }

    /**
     * Returns true if a suspended replica must drop {@code message}. A release up to 0.2.0 suspends no replica, so it would
     * use the message to commit a write or to answer a read of a replaced group. A recipient of unknown level has sent this
     * process no request.
     */
    boolean tryWithholdMessage(String recipient, Message message) {
        int level = nodeLevels.applyAsInt(recipient);
        boolean isAcknowledgement = message instanceof Message.PrepareOk
                || message instanceof Message.ConfirmViewOk
                || message instanceof Message.CommitNumber;
        if (!isAcknowledgement || level == FeatureLevel.UNKNOWN || level >= 3) {
            return false;
        }
        withheldRecipients.add(recipient);
        return true;
    }

    /** Returns the recipients of the messages that were withheld since the last call. */
    List<String> pollWithheldRecipients() {
        if (withheldRecipients.isEmpty()) {
            return List.of();
        }
        List<String> recipients = List.copyOf(withheldRecipients);
        withheldRecipients.clear();
        return recipients;
    }

    void tick() {
        if (remainingTicks > 0 && --remainingTicks == 0) {
            lowestSenderLevel = FeatureLevel.CURRENT;
        }
    }

    /** Returns the lowest level among {@code members} and the recent senders, which include every learner. */
    int getSupportedLevel(List<String> members) {
        return members.stream().mapToInt(nodeLevels).reduce(lowestSenderLevel, Math::min);
    }
}
