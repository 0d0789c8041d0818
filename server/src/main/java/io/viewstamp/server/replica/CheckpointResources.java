package io.viewstamp.server.replica;

import io.viewstamp.server.budget.DiskReservations;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.storage.Storage;

/** What the {@link GroupCheckpoints} of one loop share. */
public record CheckpointResources(
        Loop loop,
        Storage storage,
        MemoryLedger ledger,
        DiskReservations disk,
        CheckpointSlots slots,
        DownloadScheduler downloads,
        long minLogBytes) {}
