package io.viewstamp.server.netty;

import io.netty.channel.SingleThreadEventLoop;
import io.viewstamp.server.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** A Netty event loop. Tasks that arrive after its shutdown are discarded, as they are when a process ends. */
record NettyEventLoop(SingleThreadEventLoop executor) implements EventLoop {
    @Override
    public long getCpuNanos() {
        return Math.max(
                0,
                ManagementFactory.getThreadMXBean()
                        .getThreadCpuTime(executor.threadProperties().id()));
    }

    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(task);
        } catch (RejectedExecutionException e) {
            rethrowUnlessShuttingDown(e);
        }
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        if (delayNanos <= 0 && executor instanceof PacedEventLoop paced && paced.inEventLoop()) {
            paced.getPacer().skipNextSleep();
        }
        try {
            var _ = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException e) {
            rethrowUnlessShuttingDown(e);
        }
    }

    @Override
    public void executeAfterIteration(Runnable task) {
        try {
            executor.executeAfterEventLoopIteration(task);
        } catch (RejectedExecutionException e) {
            rethrowUnlessShuttingDown(e);
        }
    }

    @Override
    public void suspendPacing() {
        if (executor instanceof PacedEventLoop paced) {
            paced.getPacer().suspend(System.nanoTime());
        }
    }

    @Override
    public long getUnreadNanos() {
        return executor instanceof PacedEventLoop paced ? paced.getReadQueue().getUnreadNanos() : 0;
    }

    private void rethrowUnlessShuttingDown(RejectedExecutionException e) {
        if (!executor.isShuttingDown()) {
            throw e;
        }
    }
}
