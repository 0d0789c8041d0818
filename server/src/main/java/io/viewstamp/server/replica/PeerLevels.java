package io.viewstamp.server.replica;

import io.viewstamp.protocol.FeatureLevel;
import java.util.List;
import java.util.function.ToIntFunction;

/** Keeps a group's {@link FeatureLevel} and the releases of its replicas' nodes compatible. */
public final class PeerLevels {
    /** Far longer than the time for which a learner's last report can still make it a member. */
    private static final int LEARNER_LIFETIME_TICKS = 250;

    private final ToIntFunction<String> nodeLevels;

    private int lowestSenderLevel = FeatureLevel.CURRENT;
    private int remainingTicks;

    public PeerLevels(ToIntFunction<String> nodeLevels) {
        this.nodeLevels = nodeLevels;
    }

    /** Returns false if {@code sender} could not execute the group's log, so that it never becomes a member. */
    public boolean admitMessage(String sender, int groupLevel) {
        int level = nodeLevels.applyAsInt(sender);
        if (level >= groupLevel && level <= lowestSenderLevel) {
            lowestSenderLevel = level;
            remainingTicks = LEARNER_LIFETIME_TICKS;
        }
        return level >= groupLevel;
    }

    public void tick() {
        if (remainingTicks > 0 && --remainingTicks == 0) {
            lowestSenderLevel = FeatureLevel.CURRENT;
        }
    }

    /** Returns true unless a sender of an earlier level has to be forgotten later. */
    public boolean isIdle() {
        return lowestSenderLevel == FeatureLevel.CURRENT;
    }

    /** Returns the lowest level among {@code members} and the recent senders, which include every learner. */
    public int getSupportedLevel(List<String> members) {
        return members.stream().mapToInt(nodeLevels).reduce(lowestSenderLevel, Math::min);
    }
}
