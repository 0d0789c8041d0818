package io.viewstamp.client;

/** An open watch. */
public interface Watch extends Subscription {
    /** Asks for a progress report, which follows all events up to its revision. */
    void requestProgress();

    /** Stops receiving; messages already received are still delivered. History may be compacted meanwhile. */
    void pause();

    /** Continues after the last received revision. */
    void resume();
}
