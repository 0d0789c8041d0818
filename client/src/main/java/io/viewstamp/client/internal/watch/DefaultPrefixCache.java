package io.viewstamp.client.internal.watch;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Page;
import io.viewstamp.client.PrefixCache;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.WatchResponse;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists a range, applies a watch from the next revision, and starts again after any error. */
public final class DefaultPrefixCache implements PrefixCache, StreamListener<WatchResponse> {
    private static final Logger LOG = LoggerFactory.getLogger(DefaultPrefixCache.class);
    private static final ExponentialBackoff RELOAD_DELAY_NANOS =
            new ExponentialBackoff(100 * Durations.MILLISECOND_NANOS, 5 * Durations.SECOND_NANOS);

    private final Namespace namespace;
    private final ClientContext context;
    private final KeyRange keys;
    private final ClientFuture<PrefixCache> openFuture;

    // The lock of this object guards the following fields.
    private NavigableMap<ByteString, Entry> entries = createMap();
    private long revision;
    private @Nullable Watch watch;
    private int failureCount;
    private boolean opened;
    private boolean closed;

    public DefaultPrefixCache(Namespace namespace, ClientContext context, KeyRange keys) {
        this.namespace = namespace;
        this.context = context;
        this.keys = keys;
        this.openFuture = new ClientFuture<>(context.getResultExecutor());
    }

    public CompletableFuture<PrefixCache> open() {
        openFuture.runOnFailure(this::close);
        context.runOnLoop(this::load);
        return openFuture;
    }

    @Override
    public synchronized Optional<Entry> get(ByteString key) {
        return Optional.ofNullable(entries.get(key));
    }

    @Override
    public synchronized Page getSnapshot() {
        return new Page(List.copyOf(entries.values()), revision, false);
    }

    @Override
    public synchronized long getRevision() {
        return revision;
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (watch != null) {
            watch.close();
        }
    }

    @Override
    public synchronized void onMessage(WatchResponse response) {
        for (Event event : response.getEventsList()) {
            if (event.getDeleted()) {
                entries.remove(event.getKeyValue().getKey());
            } else {
                entries.put(event.getKeyValue().getKey(), Entry.from(event.getKeyValue()));
            }
        }
        revision = Math.max(revision, response.getCompleteRevision());
    }

    @Override
    public void onError(ViewstampException error) {
        scheduleReload(error);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
    private synchronized void load() {
        if (!closed) {
            namespace
                    .listAsync(keys)
                    .thenCompose(page -> {
                        installPage(page);
                        return namespace
                                .getRaw()
                                .watch(WatchEventDispatcher.createWatch(keys, page.revision() + 1), this);
                    })
                    .thenAccept(this::installWatch)
                    .whenComplete((unused, error) -> {
                        if (error != null) {
                            scheduleReload(Objects.requireNonNullElse(error.getCause(), error));
                        }
                    });
        }
    }

    private void installPage(Page page) {
        NavigableMap<ByteString, Entry> loaded = createMap();
        page.entries().forEach(entry -> loaded.put(entry.key(), entry));
        synchronized (this) {
            entries = loaded;
            revision = page.revision();
        }
    }

    private void installWatch(Watch newWatch) {
        synchronized (this) {
            watch = newWatch;
            failureCount = 0;
            opened = true;
            if (closed) {
                newWatch.close();
            }
        }
        openFuture.complete(this);
    }

    private void scheduleReload(Throwable cause) {
        int retryCount;
        boolean wasOpened;
        synchronized (this) {
            retryCount = failureCount++;
            wasOpened = opened;
        }
        if (!wasOpened) {
            openFuture.completeExceptionally(cause);
            return;
        }
        ClientRuntime runtime = context.getRuntime();
        context.runOnLoop(() -> {
            if (!runtime.isClosed()) {
                LOG.warn("reloading a cache of namespace '{}': {}", namespace.getName(), cause.getMessage());
                runtime.getLoop()
                        .schedule(this::load, RELOAD_DELAY_NANOS.getJitteredDelay(retryCount, runtime.getRandom()));
            }
        });
    }

    private static NavigableMap<ByteString, Entry> createMap() {
        return new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    }
}
