package io.viewstamp.testkit.load;

/** One line on a generator's standard input. The generator answers with a {@link Reply} when every loop is done. */
record GeneratorCommand(Step step, double rateFactor, String namespace, int shareIndex, int shareCount) {
    enum Step {
        PRELOAD,
        /** Opens connections, sessions and watches, and elects the initial leaders. */
        CONNECT,
        /** Adds the other candidates. */
        CAMPAIGN,
        START_OPEN_LOOP,
        /** Applies to {@code namespace} only, unless that is empty. */
        CHANGE_RATE,
        START_CLOSED_LOOP,
        START_DEPLOY,
        FINISH_DEPLOY,
        /** Only produces a reply. */
        REPORT_COUNTS,
        /** Stops scheduling, and waits for every scheduled operation. */
        STOP,
        /** Waits until the watches have delivered every event. */
        FINISH_WATCHES,
        DISCONNECT,
        READ_BACK
    }

    /** {@code error} is empty on success. The counts are totals since the start of the process. */
    record Reply(String error, long expiredSessionCount, long failedWatchCount) {}
}
