package io.viewstamp.cli.migration;

import java.util.concurrent.TimeUnit;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes gRPC's warnings to the log at a limited rate, because each failed connection attempt can cause one. */
final class GrpcLog extends Handler {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcLog.class);
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The field keeps the settings of the logger, which is otherwise only weakly reachable. */
    private static final java.util.logging.Logger ROOT_LOG = java.util.logging.Logger.getLogger("io.grpc");

    private static final GrpcLog HANDLER = new GrpcLog();

    private long nextRecordNanos = System.nanoTime();

    private GrpcLog() {}

    static synchronized void installHandler() {
        ROOT_LOG.setLevel(Level.WARNING);
        ROOT_LOG.setUseParentHandlers(false);
        ROOT_LOG.removeHandler(HANDLER);
        ROOT_LOG.addHandler(HANDLER);
    }

    @Override
    public synchronized void publish(LogRecord record) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextRecordNanos >= 0) {
            nextRecordNanos = nowNanos + MIN_INTERVAL_NANOS;
            LOG.warn("{}: {}", record.getLoggerName(), new SimpleFormatter().formatMessage(record), record.getThrown());
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
