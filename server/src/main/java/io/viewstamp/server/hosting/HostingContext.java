package io.viewstamp.server.hosting;

import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.DiskReservations;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.serving.BackupVersion;
import io.viewstamp.server.serving.RenewalBacklog;
import io.viewstamp.server.serving.RouteTable;
import io.viewstamp.server.transport.Transport;
import io.viewstamp.storage.Storage;
import io.viewstamp.timing.SharedUseDetector;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What all loops of one run of the node share.
 *
 * @param groupActivity tells whether several groups have work on this node
 * @param controlPlane runs an action on the control plane, as soon as that has started; for the control loop only
 * @param exitHandler ends the process with a message; any thread may call it
 */
public record HostingContext(
        String nodeName,
        NodeOptions options,
        NodeBudget budget,
        MemoryLedger ledger,
        NodeObserver observer,
        Transport transport,
        Storage storage,
        Executor blockingExecutor,
        RouteTable routes,
        DiskReservations diskReservations,
        RenewalBacklog renewalBacklog,
        SharedUseDetector groupActivity,
        BackupVersion backupVersion,
        Consumer<Consumer<ControlPlane>> controlPlane,
        Consumer<String> exitHandler) {}
