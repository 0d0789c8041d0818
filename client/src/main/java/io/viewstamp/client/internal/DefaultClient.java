package io.viewstamp.client.internal;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ClientCounter;
import io.viewstamp.client.ConnectionListener;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.core.call.ClientCore;
import io.viewstamp.client.core.call.NamespaceChannel;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.internal.admin.DefaultAdmin;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.concurrent.VoidFuture;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.client.internal.session.DefaultSession;
import io.viewstamp.client.internal.session.SessionKeeper;
import io.viewstamp.client.internal.worker.ShardMemberships;
import io.viewstamp.client.internal.worker.ShardRegistry;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.SessionRegistrar;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Creates the namespace handles and closes them in order. */
public final class DefaultClient implements ViewstampClient {
    /** Sessions that cannot be closed in this time expire by themselves. */
    private static final long CLOSE_TIMEOUT_NANOS = 5 * Durations.SECOND_NANOS;

    private final ClientContext context;
    private final ShardRegistry shardRegistry;
    private final long timeoutNanos;
    private final @Nullable SessionRegistrar registrar;

    private final NamespaceHandles namespaces = new NamespaceHandles();
    private final Signal closed = new Signal();

    public DefaultClient(
            ClientCore core,
            @Nullable Executor callbackExecutor,
            @Nullable ConnectionListener listener,
            @Nullable SessionRegistrar registrar) {
        this.registrar = registrar;
        this.context = new ClientContext(core, callbackExecutor);
        this.shardRegistry = new ShardRegistry(context);
        this.timeoutNanos = Durations.toPositiveNanos(
                "timeout", core.getRuntime().getSettings().timeout());
        if (listener != null) {
            SerialExecutor executor = context.createSerialExecutor();
            // A separate task, because a direct executor would run the listener inside the core.
            core.getRuntime()
                    .getMonitor()
                    .setListener((namespace, state) ->
                            context.runOnLoop(() -> executor.execute(() -> listener.onStateChanged(namespace, state))));
        }
    }

    @Override
    public long getCount(ClientCounter counter) {
        return context.getRuntime().getMonitor().getCount(counter);
    }

    @Override
    public Namespace getNamespace(String name) {
        return getHandle(name);
    }

    private DefaultNamespace getHandle(String name) {
        return namespaces.getOrCreate(name, key -> {
            NamespaceChannel channel = new NamespaceChannel(context.getCore(), key);
            return new DefaultNamespace(
                    new DefaultRawNamespace(context, channel, timeoutNanos),
                    new SessionKeeper(
                            context, channel, registrar, session -> new ShardMemberships(session, shardRegistry)));
        });
    }

    @Override
    public Admin getAdmin() {
        return new DefaultAdmin(this, name -> getHandle(name).getRaw(), context, timeoutNanos);
    }

    @Override
    public CompletableFuture<Void> closeAsync() {
        VoidFuture future = new VoidFuture(context.getResultExecutor());
        context.runOnLoop(() -> runCloseStep(() -> {
            closed.addListener(failure -> future.finish(null));
            context.refuseNewSessions();
            Signal sessionsEnded = Signal.allOf(
                    listSessions().stream().map(DefaultSession::startClose).toList());
            Signal stopped = shardRegistry.createStoppedSignal();
            stopped.addListener(failure -> shutDownAfter(sessionsEnded));
            shardRegistry.createHangSignal().addListener(failure -> future.finish(null));
        }));
        if (shardRegistry.isCallbackBlocking()) {
            future.finish(null);
        }
        return future;
    }

    @Override
    public void abort() {
        context.runOnLoop(() -> shutDown(false));
    }

    private List<DefaultSession> listSessions() {
        return namespaces.listHandles().stream()
                .flatMap(namespace -> namespace.getSessionKeeper().listSessions().stream())
                .toList();
    }

    private void shutDownAfter(Signal sessionsEnded) {
        ClientLoop.Timer timer = context.getRuntime()
                .getLoop()
                .schedule(() -> shutDown(false), Math.min(timeoutNanos, CLOSE_TIMEOUT_NANOS));
        // A separate task, because a session's last completion runs inside the core.
        sessionsEnded.addListener(failure -> context.runOnLoop(() -> shutDown(true)));
        closed.addListener(failure -> timer.cancel());
    }

    private void shutDown(boolean unregister) {
        runCloseStep(() -> {
            listSessions().forEach(session -> session.end(LossReason.RESIGNED, Failures.CLIENT_CLOSED));
            context.getCore().close(unregister);
            context.failSuspendedOperations();
            closed.fire(null);
        });
    }

    /** A close must return also after an error, such as that of a closed class loader in a shutdown hook. */
    private void runCloseStep(Runnable step) {
        try {
            step.run();
        } catch (Throwable e) {
            closed.fire(null);
            LoggerFactory.getLogger(DefaultClient.class).error("the client did not close cleanly", e);
        }
    }
}
