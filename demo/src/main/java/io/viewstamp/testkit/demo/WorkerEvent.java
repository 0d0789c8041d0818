package io.viewstamp.testkit.demo;

/**
 * One output line of a worker process. On Linux, {@link System#nanoTime} is one clock for all processes.
 *
 * @param writeNumber identifies a write within its worker; 0 for other events
 * @param detail the revision of a successful write, or the failure code of any other
 */
record WorkerEvent(Type type, int shard, long token, long writeNumber, String detail, long timeNanos) {
    enum Type {
        ACQUIRED,

        /** The worker considered itself the owner at this time, and is about to send a write. */
        WRITE_STARTED,
        WRITE_SUCCEEDED,
        WRITE_FAILED
    }

    static WorkerEvent parse(String line) {
        String[] fields = line.split(" ", -1);
        return new WorkerEvent(
                Type.valueOf(fields[0]),
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                fields[4],
                Long.parseLong(fields[5]));
    }

    String format() {
        return type + " " + shard + " " + token + " " + writeNumber + " " + detail + " " + timeNanos;
    }
}
