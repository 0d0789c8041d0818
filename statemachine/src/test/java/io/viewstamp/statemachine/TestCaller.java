package io.viewstamp.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.codec.SharedResponse;
import java.util.ArrayList;
import java.util.List;

/** A connection with one request or stream, which records its responses. */
public final class TestCaller implements Caller {
    public final List<Response> responses = new ArrayList<>();

    /** The arrays that the responses have shared with those of other callers. */
    public final List<byte[]> sharedFields = new ArrayList<>();

    /** The caller is writable while it has received fewer responses than this. */
    public int responseLimit = Integer.MAX_VALUE;

    public boolean isNode = true;
    public Runnable onSend = () -> {};

    @Override
    public void send(Response response) {
        try {
            // As on the wire, parsing merges the chunks of a large response.
            responses.add(
                    response.getUnknownFields().asMap().isEmpty()
                            ? response
                            : Response.parseFrom(response.toByteString()));
        } catch (InvalidProtocolBufferException exception) {
            throw new AssertionError(exception);
        }
        onSend.run();
    }

    @Override
    public void send(ClientResponse response) {
        if (response instanceof SharedResponse shared) {
            sharedFields.add(shared.getSharedFields());
        }
        send(response.toMessage());
    }

    /** Returns the size of the shared fields that {@code callers} have received. */
    public static long countReceivedBytes(List<TestCaller> callers) {
        return callers.stream()
                .flatMap(caller -> caller.sharedFields.stream())
                .mapToLong(bytes -> bytes.length)
                .sum();
    }

    /** As {@link #countReceivedBytes}, but counts each array once. */
    public static long countEncodedBytes(List<TestCaller> callers) {
        return callers.stream()
                .flatMap(caller -> caller.sharedFields.stream())
                .distinct()
                .mapToLong(bytes -> bytes.length)
                .sum();
    }

    @Override
    public boolean isWritable() {
        return responses.size() < responseLimit;
    }

    @Override
    public boolean isNode() {
        return isNode;
    }

    public Response getOnlyResponse() {
        assertThat(responses).hasSize(1);
        return responses.getFirst();
    }

    public FailureCode getFailureCode() {
        return responses.getLast().getFailure().getCode();
    }

    public List<Event> getEvents() {
        return responses.stream()
                .flatMap(response -> response.getWatch().getEventsList().stream())
                .toList();
    }
}
