package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.ShardLoadReport;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.elections.ElectionRequestValidator;
import org.jspecify.annotations.Nullable;

/** The checks of requests to shard sets that need no state. */
public final class ShardRequestValidator {
    private ShardRequestValidator() {}

    public static void validateName(String name) {
        // Reserves characters for the suffix that makes the name of a shard.
        checkBounds(
                "shard_set name length", name.length(), 1, ElectionRequestValidator.MAX_NAME_CHARS - "/65535".length());
    }

    public static void validateJoin(JoinShardSetRequest request) {
        validateName(request.getShardSet());
        checkCount("shard_count", request.getShardCount(), Limits.MAX_SHARD_COUNT);
        ElectionRequestValidator.validateCandidateValue(request.getValue());
        checkBounds("instance_id length", request.getInstanceId().length(), 0, Limits.MAX_INSTANCE_ID_CHARS);
        checkBounds("incarnation", request.getIncarnation(), 0, Long.MAX_VALUE);
        if (request.hasProcess() && request.getProcess().getId() == 0) {
            throw new RequestException(FailureCode.INVALID_ARGUMENT, "process.id must not be 0");
        }
        checkBounds("rejoin_timeout_millis", request.getRejoinTimeoutMillis(), 0, Limits.MAX_SHARD_TIMEOUT_MILLIS);
        checkBounds("release_timeout_millis", request.getReleaseTimeoutMillis(), 0, Limits.MAX_SHARD_TIMEOUT_MILLIS);
        checkBounds(
                "preparation_timeout_millis",
                request.getPreparationTimeoutMillis(),
                0,
                Limits.MAX_SHARD_TIMEOUT_MILLIS);
        checkBounds("zone length", request.getZone().length(), 0, Limits.MAX_WORKER_LABEL_CHARS);
        checkBounds("version length", request.getVersion().length(), 0, Limits.MAX_WORKER_LABEL_CHARS);
        if (request.getRejoinTimeoutMillis() > 0 && request.getInstanceId().isEmpty()) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "rejoin_timeout_millis=" + request.getRejoinTimeoutMillis() + " needs an instance_id");
        }
        if (request.getHashesKeys() && request.getHashesNoKeys()) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT, "the options for key hashing and for no key hashing are both set");
        }
        Worker.Capacity capacity = Worker.Capacity.of(request);
        checkCount("weight", capacity.weight(), Limits.MAX_WORKER_WEIGHT);
        checkCount("max_shards", capacity.maxShards(), Limits.MAX_SHARD_COUNT);
    }

    public static void validateOperation(ManageShardSetRequest request) {
        validateName(request.getShardSet());
        switch (request.getActionCase()) {
            case RESIZE -> checkCount("shard_count", request.getResize(), Limits.MAX_SHARD_COUNT);
            case MOVE -> validateWorkerName(request.getMove().getWorker());
            case UNPIN -> {}
            case DRAIN -> validateWorkerName(request.getDrain());
            case RESUME -> validateWorkerName(request.getResume());
            case EVICT -> validateWorkerName(request.getEvict());
            case CONFIGURE -> validateSettings(request.getConfigure());
            case ACTION_NOT_SET ->
                throw new RequestException(FailureCode.INVALID_ARGUMENT, "manage_shard_set has no known action");
        }
    }

    static void validateSettings(ShardSetSettings settings) {
        checkBounds("standby_count", Integer.toUnsignedLong(settings.getStandbyCount()), 0, Limits.MAX_STANDBY_COUNT);
        checkBounds("max_moves", Integer.toUnsignedLong(settings.getMaxMoves()), 0, Limits.MAX_SHARD_COUNT);
    }

    public static void validateResignations(ResignShardsRequest request) {
        validateName(request.getShardSet());
        int count = request.getShardsCount();
        checkCount("shards count", count, Limits.MAX_RESIGNED_SHARDS);
        checkBounds("tokens count", request.getTokensCount(), count, count);
        checkBounds("reasons count", request.getReasonsCount(), count, count);
    }

    public static void validateReport(ReportPreparationsRequest request) {
        validateName(request.getShardSet());
        checkBounds("results count", request.getResultsCount(), 0, Limits.MAX_SHARD_COUNT);
    }

    /** Returns why the loads of {@code request} must be ignored, or null. The renewal is valid in either case. */
    public static @Nullable String findLoadError(RenewSessionsRequest request) {
        int loadCount = 0;
        for (ShardLoadReport report : request.getShardLoadsList()) {
            loadCount += report.getLoadsCount();
            if (loadCount > Limits.MAX_LOADS_PER_RENEWAL) {
                return "shard_loads has more than " + Limits.MAX_LOADS_PER_RENEWAL + " loads";
            }
            if (report.getShardsCount() == 0 || report.getShardsCount() != report.getLoadsCount()) {
                return "a report has " + report.getShardsCount() + " shards and " + report.getLoadsCount() + " loads";
            }
            for (int position = 0; position < report.getLoadsCount(); position++) {
                float load = report.getLoads(position);
                long shard = Integer.toUnsignedLong(report.getShards(position));
                if (shard >= Limits.MAX_SHARD_COUNT) {
                    return "shard=" + shard + " is not below " + Limits.MAX_SHARD_COUNT;
                }
                if (!Float.isFinite(load) || load < 0) {
                    return "load=" + load + " of shard=" + shard + " is negative or not finite";
                }
            }
        }
        return null;
    }

    private static void validateWorkerName(String name) {
        checkBounds("worker name length", name.length(), 1, ElectionRequestValidator.MAX_CANDIDATE_VALUE_BYTES);
    }

    static void checkCount(String name, int unsignedCount, int maxCount) {
        checkBounds(name, Integer.toUnsignedLong(unsignedCount), 1, maxCount);
    }
}
