package io.viewstamp.statemachine.keys;

/** Tells whether a failed etcd Lock or Campaign may withdraw a version of its key. Checkpoints contain these values. */
public final class AdoptionState {
    public static final int NONE = 0;

    /** A Lock or Campaign wrote this version, and no client has named it since. */
    public static final int WITHDRAWABLE = 1;

    /** A client may rely on this version. */
    public static final int ADOPTED = 2;

    private AdoptionState() {}
}
