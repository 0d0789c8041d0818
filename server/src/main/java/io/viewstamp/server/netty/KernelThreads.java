package io.viewstamp.server.netty;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** The kernel's scheduling of this process's threads. */
interface KernelThreads {
    /** The id that stands for the calling thread in {@link #getAffinity}. */
    int CURRENT_THREAD_ID = 0;

    List<Integer> listThreadIds() throws IOException;

    SchedulerStatistics readStatistics(int threadId) throws IOException;

    int readLastCore(int threadId) throws IOException;

    /** Returns the cores that the thread may use, or none if it has ended. */
    BitSet getAffinity(int threadId);

    /** Returns false if the kernel refuses. */
    boolean trySetAffinity(int threadId, BitSet cores);
}
