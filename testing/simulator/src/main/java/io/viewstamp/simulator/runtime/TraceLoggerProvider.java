package io.viewstamp.simulator.runtime;

import io.viewstamp.client.ViewstampException;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/**
 * Sends log messages to the trace of the current thread's run, selected by the system property {@code slf4j.provider}.
 * An unchecked exception that the code under test catches and logs as a warning or error fails the run.
 */
public final class TraceLoggerProvider extends NOP_FallbackServiceProvider {
    public static final ScopedValue<Scheduler> CURRENT_SCHEDULER = ScopedValue.newInstance();

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new TraceLogger();
    }

    private static final class TraceLogger extends LegacyAbstractLogger {
        @Override
        protected void handleNormalizedLoggingCall(
                Level level,
                @Nullable Marker marker,
                String pattern,
                Object @Nullable [] arguments,
                @Nullable Throwable cause) {
            if (!CURRENT_SCHEDULER.isBound()) {
                return;
            }
            Scheduler scheduler = CURRENT_SCHEDULER.get();
            if (scheduler.isTracing()) {
                String message = MessageFormatter.basicArrayFormat(pattern, arguments);
                scheduler.printTrace(level + " " + message + (cause == null ? "" : ": " + cause));
            }
            if (level.toInt() >= Level.WARN.toInt()
                    && cause instanceof RuntimeException
                    && !(cause instanceof ViewstampException || cause instanceof InjectedListenerException)) {
                scheduler.reportFailure(cause);
            }
        }

        @Override
        protected @Nullable String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return CURRENT_SCHEDULER.isBound() && CURRENT_SCHEDULER.get().isTracing();
        }

        @Override
        public boolean isInfoEnabled() {
            return isDebugEnabled();
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
