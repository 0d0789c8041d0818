package io.viewstamp.server.frontend;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.security.AuditLog;
import io.viewstamp.security.AuditRecord;
import io.viewstamp.security.Principal;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.commands.CommandHandlers;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Records the audited requests of one connection when they end, or when the connection does. Used on its loop. */
public final class RequestAudit {
    private static final int MAX_DETAIL_CHARS = 1000;

    private static final AuditRecord.Action REGISTRATION =
            new AuditRecord.Action("register_client", "", List.of(), true);

    private record OpenAction(String namespace, AuditRecord.Action action) {}

    private final AuditLog log;
    private final AuditRecord.Caller caller;
    private final boolean isGateway;
    private final boolean includesWrites;
    private final LongFunction<@Nullable Route> routes;
    private final Long2ObjectOpenHashMap<OpenAction> actionsByRequestId = new Long2ObjectOpenHashMap<>(0);
    private final LongOpenHashSet deniedGroupIds = new LongOpenHashSet(0);

    /** The writes of a gateway are omitted, because it records them with their real principals. */
    public RequestAudit(
            AuditLog log,
            Principal principal,
            String address,
            boolean isGateway,
            LongFunction<@Nullable Route> routes) {
        this.log = log;
        this.isGateway = isGateway;
        this.routes = routes;
        caller = new AuditRecord.Caller(principal.name(), address, "native");
        includesWrites = log.includesWrites();
    }

    void onRequest(ClientRequest request) {
        if (!(request instanceof ClientRequest.General || (includesWrites && request instanceof ClientRequest.Put))) {
            return;
        }
        AuditRecord.Action action = switch (request.getBodyCase()) {
            case ADMIN -> describeAdminRequest(request.toMessage().getAdmin());
            case WRITE -> describeCommand(request.toMessage().getWrite().getCommand());
            default -> null;
        };
        if (action != null) {
            Route route = request.getBodyCase() == Request.BodyCase.ADMIN ? null : routes.apply(request.groupId());
            OpenAction replaced = actionsByRequestId.put(
                    request.id(), new OpenAction(route == null ? "" : route.getNamespace(), action));
            if (replaced != null) {
                // A client that reuses an id must not hide its earlier request.
                addRecord(replaced, AuditRecord.Outcome.UNKNOWN);
            }
        }
    }

    /**
     * A client sends no write until it has registered, so a denied registration is the only trace of its attempts. Each is
     * recorded once per group, because every attempted write repeats it.
     */
    void onRequestDenied(ClientRequest request, String namespace) {
        if (request instanceof ClientRequest.General general
                && general.message().getWrite().getCommand().hasRegisterClient()
                && deniedGroupIds.add(request.groupId())) {
            addRecord(
                    new OpenAction(namespace, REGISTRATION),
                    AuditRecord.Outcome.ofFailure(FailureCode.PERMISSION_DENIED));
        }
    }

    void onResponse(ClientResponse response) {
        OpenAction open = actionsByRequestId.isEmpty() ? null : actionsByRequestId.remove(response.getId());
        if (open == null) {
            return;
        }
        Response message = response.toMessage();
        if (!message.hasFailure()) {
            if (!message.getAdmin().hasBinding()) {
                boolean isConditionMet = !message.getWrite().hasTxn()
                        || message.getWrite().getTxn().getSucceeded();
                addRecord(
                        open,
                        AuditRecord.Outcome.ofResult(
                                isConditionMet, message.getWrite().getRevision()));
            }
        } else if (!isRetriedRefusal(message.getFailure().getCode())) {
            addRecord(open, AuditRecord.Outcome.ofFailure(message.getFailure().getCode()));
        }
    }

    private static boolean isRetriedRefusal(FailureCode code) {
        return code == FailureCode.NOT_PRIMARY || code == FailureCode.OVERLOADED || code == FailureCode.OUT_OF_ORDER;
    }

    void close() {
        actionsByRequestId.values().forEach(open -> addRecord(open, AuditRecord.Outcome.UNKNOWN));
        actionsByRequestId.clear();
    }

    private void addRecord(OpenAction open, AuditRecord.Outcome outcome) {
        log.addRecord(new AuditRecord(caller, open.namespace(), open.action(), outcome));
    }

    /** The keys of a restore are omitted; its creation and its end are recorded. */
    private static AuditRecord.@Nullable Action describeAdminRequest(AdminRequest request) {
        return switch (request.getBodyCase()) {
            case STATUS,
                    LIST_NAMESPACES,
                    ALLOCATE_PROCESS_NUMBER,
                    PREVIEW_RECOVERY,
                    EXPORT_REPLICA,
                    IMPORT_KEYS,
                    BODY_NOT_SET -> null;
            default ->
                describeAdministration(
                        request.getBodyCase(),
                        request.toBuilder()
                                .clearTimeoutMillis()
                                .clearRequestToken()
                                .clearReturnsBinding()
                                .clearBinding());
        };
    }

    private static AuditRecord.Action describeAdministration(Enum<?> operation, MessageOrBuilder request) {
        String text = TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(request)
                .strip();
        return new AuditRecord.Action(formatName(operation), limitLength(text), List.of(), true);
    }

    private AuditRecord.@Nullable Action describeCommand(Command command) {
        if (CommandHandlers.getHandler(command).isAdministrative(command)
                || (command.hasRevokeSession() && !isGateway)) {
            return describeAdministration(
                    command.getBodyCase(), command.toBuilder().clearExpectedSettingsVersion());
        }
        if (isGateway || command.hasRegisterClient() || command.hasUnregisterClient()) {
            return null;
        }
        if (!includesWrites
                && TxnOperations.listDeletions(command).stream()
                        .allMatch(deletion -> deletion.getRangeEnd().isEmpty())) {
            return null;
        }
        List<AuditRecord.KeyChange> changes = new ArrayList<>();
        if (command.hasPut()) {
            changes.add(createChange(false, command.getPut().getKey(), ByteString.EMPTY));
        }
        TxnOperations.forEachOperation(command.getTxn(), operation -> {
            if (TxnOperations.storesValue(operation)) {
                changes.add(createChange(
                        false, TxnOperations.getLargestPut(operation).getKey(), ByteString.EMPTY));
            }
        });
        TxnOperations.listDeletions(command)
                .forEach(deletion -> changes.add(createChange(true, deletion.getKey(), deletion.getRangeEnd())));
        return new AuditRecord.Action(
                formatName(command.getBodyCase()), limitLength(getSubject(command)), changes, false);
    }

    /** Returns the election or shard set of a command, or an empty string. */
    private static String getSubject(Command command) {
        return switch (command.getBodyCase()) {
            case CAMPAIGN -> command.getCampaign().getElection();
            case RESIGN -> command.getResign().getElection();
            case PROCLAIM -> command.getProclaim().getFence().getElection();
            case JOIN_SHARD_SET -> command.getJoinShardSet().getShardSet();
            case RESIGN_SHARDS -> command.getResignShards().getShardSet();
            case LEAVE_SHARD_SET -> command.getLeaveShardSet().getShardSet();
            case START_LEAVING_SHARD_SET -> command.getStartLeavingShardSet().getShardSet();
            default -> command.getFence().getElection();
        };
    }

    private static AuditRecord.KeyChange createChange(boolean isDeletion, ByteString key, ByteString rangeEnd) {
        return new AuditRecord.KeyChange(isDeletion, key.asReadOnlyByteBuffer(), rangeEnd.asReadOnlyByteBuffer());
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static String limitLength(String text) {
        return text.substring(0, Math.min(text.length(), MAX_DETAIL_CHARS));
    }
}
