package io.viewstamp.testkit.cluster;

/** One server of a system under test. It keeps its name, address and data across restarts. */
public interface ServerProcess {
    String getName();

    /** Returns the HOST:PORT on which the server listens for clients. */
    String getDirectAddress();

    long getPid();

    /** Starts the process and returns at once. */
    void launch();

    /** Sends SIGKILL and waits for the exit. Does nothing to a stopped server. */
    void kill();

    /** Sends SIGTERM and waits for the exit. Does nothing to a stopped server. */
    void terminate();

    void pause();

    void resume();

    /** Deletes what a stopped server would lose in a reboot. */
    void deleteRuntimeDirectory();
}
