package io.viewstamp.etcd.server;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.util.NetUtil;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.budget.BufferBudget.Priority;
import io.viewstamp.etcd.call.Authorizer;
import io.viewstamp.etcd.call.Authorizer.Access;
import io.viewstamp.etcd.call.CallAudit;
import io.viewstamp.etcd.call.CallHandler;
import io.viewstamp.etcd.call.CallListener;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.call.UnaryHandler;
import io.viewstamp.etcd.cluster.ClusterCalls;
import io.viewstamp.etcd.keyspace.Futures;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.keyspace.NamespaceSelector;
import io.viewstamp.etcd.kv.KeyCalls;
import io.viewstamp.etcd.kv.RangeCall;
import io.viewstamp.etcd.lease.KeepAliveHandler;
import io.viewstamp.etcd.lease.LeaseCalls;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.queue.ObserveHandler;
import io.viewstamp.etcd.queue.QueueCalls;
import io.viewstamp.etcd.queue.QueueHandler;
import io.viewstamp.etcd.watch.WatchHandler;
import io.viewstamp.etcd.write.WriteCall;
import io.viewstamp.security.AuditLog;
import io.viewstamp.security.AuditRecord;
import io.viewstamp.security.Principal;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The table of methods, and the path of every call: namespace selection, authorization, then its handler. */
final class CallRouter {
    private interface HandlerFactory<Q, R> {
        CallHandler<Q, R> createHandler(EtcdCall<R> call, Keyspace keyspace, Metadata headers);
    }

    /** A user name and a token. */
    private static final int MAX_NODE_REQUEST_BYTES = 16 * 1024;

    private final NamespaceSelector selector;
    private final Authorizer authorizer;
    private final AuditLog auditLog;

    private final Map<String, ServerMethodDefinition<EncodedRequest, ?>> methods = new HashMap<>();

    CallRouter(NamespaceSelector selector, boolean secured, AuditLog auditLog) {
        this.auditLog = auditLog;
        this.selector = selector;
        this.authorizer = secured ? new CredentialAuthorizer() : Authorizer.ALLOW_ALL;

        if (secured) {
            addNodeMethod(EtcdMethods.AUTHENTICATE, CredentialAuthorizer::authenticateUser);
        }
        addNodeMethod(EtcdMethods.HEALTH_CHECK, (_, request) -> ClusterCalls.checkHealth(request));

        addMethod(
                EtcdMethods.RANGE,
                Priority.SHORT_CALL,
                _ -> Access.READ,
                (call, keyspace, _) -> new UnaryHandler<>(
                        call,
                        keyspace,
                        _ -> Access.READ,
                        (view, range) -> new RangeCall(
                                        view,
                                        range,
                                        call.getBudget().getLimitBytes(),
                                        call.isJson(),
                                        call::reserveResponse)
                                .readRange()));
        addWrite(EtcdMethods.PUT, WriteCall::putKey);
        addWrite(EtcdMethods.DELETE_RANGE, WriteCall::deleteRange);
        addWrite(EtcdMethods.TXN, txn -> KeyCalls.isReadOnly(txn) ? Access.READ : Access.WRITE, WriteCall::executeTxn);
        addUnary(EtcdMethods.COMPACT, _ -> Access.WRITE, KeyCalls::compactHistory);
        addMethod(
                EtcdMethods.WATCH,
                Priority.LONG_CALL,
                _ -> Access.READ,
                (call, keyspace, _) -> new WatchHandler(call, keyspace));

        addMethod(
                EtcdMethods.LEASE_GRANT,
                Priority.SHORT_CALL,
                _ -> Access.WRITE,
                (call, keyspace, _) -> new UnaryHandler<>(
                        call,
                        keyspace,
                        _ -> Access.WRITE,
                        (view, request) -> LeaseCalls.grantLease(view, request, call.getConnection().clientId)));
        addWrite(EtcdMethods.LEASE_REVOKE, WriteCall::revokeLease);
        addUnary(EtcdMethods.LEASE_TIME_TO_LIVE, _ -> Access.READ, LeaseCalls::describeLease);
        addUnary(EtcdMethods.LEASE_LEASES, _ -> Access.READ, (keyspace, _) -> LeaseCalls.listLeases(keyspace));
        addMethod(
                EtcdMethods.LEASE_KEEP_ALIVE,
                Priority.KEEP_ALIVE,
                _ -> Access.WRITE,
                (call, keyspace, _) -> new KeepAliveHandler(call, keyspace));

        addMethod(
                EtcdMethods.LOCK,
                Priority.LONG_CALL,
                _ -> Access.WRITE,
                (call, keyspace, _) -> new QueueHandler.Lock(call, keyspace));
        addWrite(EtcdMethods.UNLOCK, WriteCall::releaseLock);
        addMethod(
                EtcdMethods.CAMPAIGN,
                Priority.LONG_CALL,
                _ -> Access.WRITE,
                (call, keyspace, _) -> new QueueHandler.Campaign(call, keyspace));
        addWrite(EtcdMethods.PROCLAIM, WriteCall::proclaimValue);
        addWrite(EtcdMethods.RESIGN, WriteCall::resignLeadership);
        addUnary(EtcdMethods.LEADER, _ -> Access.READ, QueueCalls::getLeader);
        addMethod(
                EtcdMethods.OBSERVE,
                Priority.LONG_CALL,
                _ -> Access.READ,
                (call, keyspace, _) -> new ObserveHandler(call, keyspace));

        addUnary(EtcdMethods.STATUS, _ -> Access.READ, (keyspace, _) -> ClusterCalls.getStatus(keyspace));
        addUnary(EtcdMethods.ALARM, _ -> Access.READ, ClusterCalls::handleAlarm);
        addMethod(
                EtcdMethods.MEMBER_LIST,
                Priority.SHORT_CALL,
                _ -> Access.READ,
                (call, keyspace, headers) -> new UnaryHandler<>(
                        call,
                        keyspace,
                        _ -> Access.READ,
                        (view, _) -> ClusterCalls.listMembers(view, call, headers, selector)));
    }

    /** Returns a method that explains its refusal if {@code methodName} is not supported. */
    ServerMethodDefinition<EncodedRequest, ?> getMethod(String methodName) {
        ServerMethodDefinition<EncodedRequest, ?> method = methods.get(methodName);
        if (method != null) {
            return method;
        }
        Etcd.NoFields ignored = Etcd.NoFields.getDefaultInstance();
        return ServerMethodDefinition.create(
                EncodedRequest.deferParsing(
                        EtcdMethods.describeMethod(MethodType.UNARY, methodName, ignored, ignored), 0),
                (call, _) -> rejectCall(call, explainUnsupported(methodName).asRuntimeException()));
    }

    private static Status explainUnsupported(String methodName) {
        if (methodName.equals(EtcdMethods.AUTHENTICATE.getFullMethodName())) {
            // Clients that have credentials continue without them after this answer.
            return EtcdErrors.AUTHENTICATION_DISABLED;
        }
        String reason = switch (methodName.substring(methodName.indexOf('/') + 1)) {
            case "MemberAdd", "MemberRemove", "MemberUpdate", "MemberPromote" ->
                "change membership with 'viewstamp node' and 'viewstamp namespace'";
            case "MoveLeader" -> "use 'viewstamp namespace transfer-primary'";
            case "Snapshot" -> "use 'viewstamp backup'";
            case "Defragment", "Hash", "HashKV", "Downgrade" -> "there is no etcd database file";
            default ->
                methodName.startsWith("etcdserverpb.Auth/")
                        ? "etcd's users and roles do not exist here"
                        : "the method is unknown";
        };
        return Status.UNIMPLEMENTED.withDescription("Viewstamp does not support " + methodName + ": " + reason);
    }

    private <Q, R> void addUnary(
            MethodDescriptor<Q, R> method,
            Function<Q, Access> classifier,
            BiFunction<Keyspace, Q, CompletableFuture<R>> function) {
        addMethod(
                method,
                Priority.SHORT_CALL,
                classifier,
                (call, keyspace, _) -> new UnaryHandler<>(call, keyspace, classifier, function));
    }

    private <Q, R> void addWrite(
            MethodDescriptor<Q, R> method, BiFunction<WriteCall, Q, CompletableFuture<R>> function) {
        addWrite(method, _ -> Access.WRITE, function);
    }

    private <Q, R> void addWrite(
            MethodDescriptor<Q, R> method,
            Function<Q, Access> classifier,
            BiFunction<WriteCall, Q, CompletableFuture<R>> function) {
        addMethod(
                method,
                Priority.SHORT_CALL,
                classifier,
                (call, keyspace, _) -> new UnaryHandler<>(
                        call,
                        keyspace,
                        classifier,
                        (view, request) -> function.apply(new WriteCall(view, call), request)));
    }

    private <Q, R> void addMethod(
            MethodDescriptor<Q, R> method,
            Priority priority,
            Function<Q, Access> classifier,
            HandlerFactory<Q, R> factory) {
        methods.put(
                method.getFullMethodName(),
                ServerMethodDefinition.create(
                        EncodedRequest.deferParsing(method, EtcdServer.MAX_MESSAGE_BYTES),
                        (call, headers) -> startCall(method, call, headers, priority, classifier, factory)));
    }

    private <Q, R> ServerCall.Listener<EncodedRequest> startCall(
            MethodDescriptor<Q, R> method,
            ServerCall<EncodedRequest, R> call,
            Metadata headers,
            Priority priority,
            Function<Q, Access> classifier,
            HandlerFactory<Q, R> factory) {
        String namespace;
        CallListener<Q, R> listener;
        try {
            namespace = selector.selectNamespace(call.getAuthority(), headers);
            // Every call needs this much, and a caller without it must not learn whether the namespace exists.
            Principal principal = authorizer.checkAccess(call.getAttributes(), headers, namespace, Access.READ);
            listener = CallListener.admitCall(method, call, headers, priority, (admitted, request) -> {
                Access access = classifier.apply(request);
                if (access == Access.WRITE) {
                    auditRequest(admitted, principal, namespace, request);
                }
                authorizer.checkAccess(call.getAttributes(), headers, namespace, access);
            });
        } catch (StatusRuntimeException | ViewstampException e) {
            return rejectCall(call, e);
        }
        Futures.onCompletion(
                listener.connection.loopConnections.forwarder.findKeyspace(namespace),
                keyspace -> {
                    listener.keyspace = keyspace;
                    listener.attachHandler(factory.createHandler(listener.call, keyspace, headers));
                },
                listener::failCall);
        return listener;
    }

    private void auditRequest(EtcdCall<?> call, Principal principal, String namespace, Object request) {
        MethodDescriptor<?, ?> method = call.getMethodDescriptor();
        if (method.getType() != MethodType.UNARY || !(auditLog.includesWrites() || CallAudit.mayDeleteRange(request))) {
            return;
        }
        AuditRecord.Action action = CallAudit.describeRequest(String.valueOf(method.getBareMethodName()), request);
        ClientConnection connection = call.getAttributes().get(ClientConnection.ATTRIBUTE);
        if (action != null && connection != null && (auditLog.includesWrites() || action.isSignificant())) {
            InetSocketAddress address = (InetSocketAddress) connection.channel.remoteAddress();
            AuditRecord.Caller caller = new AuditRecord.Caller(
                    principal.name(), address == null ? "" : NetUtil.toSocketAddressString(address), "etcd");
            call.setOutcomeConsumer(outcome -> auditLog.addRecord(new AuditRecord(caller, namespace, action, outcome)));
        }
    }

    /** Adds a method that needs neither a namespace nor a credential. */
    private <Q, R> void addNodeMethod(MethodDescriptor<Q, R> method, BiFunction<Attributes, Q, R> function) {
        methods.put(
                method.getFullMethodName(),
                ServerMethodDefinition.create(
                        EncodedRequest.deferParsing(method, MAX_NODE_REQUEST_BYTES),
                        (call, headers) -> startNodeCall(method, call, headers, function)));
    }

    private static <Q, R> ServerCall.Listener<EncodedRequest> startNodeCall(
            MethodDescriptor<Q, R> method,
            ServerCall<EncodedRequest, R> call,
            Metadata headers,
            BiFunction<Attributes, Q, R> function) {
        try {
            CallListener<Q, R> listener =
                    CallListener.admitCall(method, call, headers, selectNodeCallPriority(call), (_, _) -> {});
            listener.attachHandler(new CallHandler<>(listener.call) {
                @Override
                protected void onRequest(Q request) {
                    completeCall(function.apply(this.call.getAttributes(), request));
                }
            });
            return listener;
        } catch (StatusRuntimeException | ViewstampException e) {
            return rejectCall(call, e);
        }
    }

    private static Priority selectNodeCallPriority(ServerCall<?, ?> call) {
        ClientConnection connection = call.getAttributes().get(ClientConnection.ATTRIBUTE);
        return connection != null && connection.isAuthenticated() ? Priority.SHORT_CALL : Priority.UNAUTHENTICATED_CALL;
    }

    private static <Q> ServerCall.Listener<Q> rejectCall(ServerCall<Q, ?> call, Throwable error) {
        EtcdErrors.closeCall(call, error);
        return new ServerCall.Listener<>() {};
    }
}
