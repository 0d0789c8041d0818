package io.viewstamp.client;

import io.viewstamp.client.spi.SimulatedExecutor;
import java.util.ArrayDeque;
import java.util.Queue;

/** Runs callbacks at once, except those that a test defers to simulate a slow listener. */
final class DeferringExecutor implements SimulatedExecutor {
    private final VirtualLoop loop;
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private boolean defersNextTask;

    DeferringExecutor(VirtualLoop loop) {
        this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
        if (defersNextTask) {
            defersNextTask = false;
            deferredTasks.add(task);
        } else {
            task.run();
        }
    }

    void deferNextTask() {
        defersNextTask = true;
    }

    void runDeferredTask() {
        deferredTasks.remove().run();
        loop.runDueTasks();
    }
}
