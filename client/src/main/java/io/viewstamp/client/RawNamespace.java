package io.viewstamp.client;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.WatchResponse;
import java.util.concurrent.CompletableFuture;

/** Protocol messages in and out, with the routing, retries and typed errors of {@link Namespace}. */
public interface RawNamespace {
    /** Sends a request that is neither a write nor a stream. The client sets the request's id and group id. */
    CompletableFuture<Response> call(Request request);

    /** As {@link #call(Request)}, but waits in the client only behind the reads of the same {@code pipelineIndex}. */
    CompletableFuture<Response> call(Request request, int pipelineIndex);

    /** Executes {@code command} at most once, in call order with the client's other writes. */
    CompletableFuture<CommandResult> execute(Command command);

    /**
     * Executes {@code command} at most once, in call order only with the writes of the same {@code pipelineIndex}. All other methods
     * use index 0. Each index takes an entry in the namespace's client table, so use few.
     */
    default CompletableFuture<CommandResult> execute(Command command, int pipelineIndex) {
        return execute(command, pipelineIndex, Request.getDefaultInstance());
    }

    /**
     * As {@link #execute(Command, int)}, and merges {@code extraFields} into the request of each attempt. They do not count
     * against the size limit of {@code command}, and may take at most 48 bytes.
     */
    CompletableFuture<CommandResult> execute(Command command, int pipelineIndex, Request extraFields);

    /**
     * Opens a watch that resumes by revision. The listener's first response has no events and confirms the watch; a
     * later one without events reports progress. Completes when the watch is established.
     */
    CompletableFuture<Watch> watch(WatchRequest request, StreamListener<WatchResponse> listener);

    /** Streams the current state of {@code election} and later ones, never an earlier one. */
    CompletableFuture<Subscription> observeLeader(String election, StreamListener<LeaderInfo> listener);
}
