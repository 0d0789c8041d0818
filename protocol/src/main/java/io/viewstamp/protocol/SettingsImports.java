package io.viewstamp.protocol;

import java.util.ArrayList;
import java.util.List;

/** Turns the settings of a namespace into the imports of its copy, for restores and forced recoveries alike. */
public final class SettingsImports {
    private SettingsImports() {}

    /** Each request has at most one worker, whose id is the op-number of its entry. The activation carries the other settings. */
    public static List<ImportRequest> createRequests(NamespaceSettings settings) {
        List<ImportRequest> requests = new ArrayList<>();
        for (StoredShardSet shardSet : settings.getShardSetsList()) {
            StoredShardSet definition = shardSet.toBuilder().clearWorkers().build();
            if (shardSet.getWorkersCount() == 0) {
                requests.add(ImportRequest.newBuilder().setShardSet(definition).build());
            }
            for (StoredShardSet.Worker worker : shardSet.getWorkersList()) {
                requests.add(ImportRequest.newBuilder()
                        .setShardSet(definition.toBuilder().addWorkers(worker))
                        .build());
            }
        }
        return requests;
    }
}
