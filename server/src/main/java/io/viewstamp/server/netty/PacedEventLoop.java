package io.viewstamp.server.netty;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** An event loop that sleeps before it polls, as its {@link LoopPacer} decides. Neither input nor tasks end that sleep. */
final class PacedEventLoop extends SingleThreadIoEventLoop {
    /** After this time in tasks, the loop flushes and polls. */
    private static final long TASK_QUANTUM_MILLIS = 2;

    private final LoopPacer pacer = new LoopPacer(System.nanoTime(), SchedulerStatistics::readForCurrentThread);

    private final ReadQueue reads;

    private PacedEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory ioHandler, ReadQueue reads) {
        super(
                parent,
                executor,
                reads.wrapFactory(ioHandler),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
        this.reads = reads;
    }

    static IoEventLoopGroup createGroup(int loopCount, ThreadFactory threadFactory, IoHandlerFactory ioHandler) {
        return new MultiThreadIoEventLoopGroup(loopCount, threadFactory, ioHandler) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new PacedEventLoop(this, executor, factory, new ReadQueue(System::nanoTime));
            }
        };
    }

    /** Only this loop may use the pacer. */
    LoopPacer getPacer() {
        return pacer;
    }

    /** Only this loop may use the queue. */
    ReadQueue getReadQueue() {
        return reads;
    }

    @Override
    protected int runIo() {
        long sleepNanos = pacer.computeSleepNanos(System.nanoTime());
        if (sleepNanos > 0) {
            LockSupport.parkNanos(sleepNanos);
        }
        int eventCount = super.runIo();
        if (reads.runSlice()) {
            pacer.skipNextSleep();
        }
        return eventCount;
    }
}
