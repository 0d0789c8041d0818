package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.Durations;
import io.viewstamp.client.LockWait;
import io.viewstamp.protocol.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The statement of the commands that replace a namespace. */
final class LockWaitOption {
    static final String OVERRIDE_DESCRIPTION = "Accept a lock wait below the longest known TTL.";

    @Option(
            names = "--lock-wait",
            paramLabel = "DURATION",
            converter = Converter.class,
            description =
                    "How long earlier lock holders can still act: the longest TTL of any client's lock, or 0 if all"
                            + " have stopped. Leases and leased keys wait that long. A value below the longest known TTL needs --yes.")
    @Nullable
    Duration duration;

    @Nullable
    LockWait toLockWait(boolean overridesKnownTtl) {
        return duration == null ? null : new LockWait(duration, overridesKnownTtl);
    }

    static final class Converter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Durations.parseInRange(text, Duration.ZERO, Duration.ofMillis(Limits.MAX_LOCK_WAIT_MILLIS));
        }
    }
}
