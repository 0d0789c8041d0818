package io.viewstamp.cli.backup;

import io.viewstamp.client.ViewstampClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * What the followers of all namespaces share.
 *
 * @param retention how far back a restore can reach
 * @param basePermits limits the full backups that run at once
 */
public record FollowerContext(
        ViewstampClient client,
        Path directory,
        Duration retention,
        InstantSource clock,
        Consumer<String> diagnostics,
        Semaphore basePermits) {
    private static final int MAX_RUNNING_BASE_COUNT = 8;

    public FollowerContext(ViewstampClient client, Path directory, Duration retention, Consumer<String> diagnostics) {
        this(
                client,
                directory,
                retention,
                InstantSource.system(),
                diagnostics,
                new Semaphore(MAX_RUNNING_BASE_COUNT, true));
    }
}
