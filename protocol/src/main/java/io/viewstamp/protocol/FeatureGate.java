package io.viewstamp.protocol;

/** Names the {@link FeatureLevel} that a request needs, because a lower one would ignore its new fields. */
public final class FeatureGate {
    private FeatureGate() {}

    public static int getRequiredLevel(RequestOrBuilder request) {
        return FeatureLevel.INITIAL;
    }
}
