package io.viewstamp.server.admission;

import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import java.util.ArrayList;
import java.util.List;

/** A connection with one caller, which records its responses. */
final class TestSource extends RequestSource {
    final GroupCaller caller;
    final List<Response> responses = new ArrayList<>();
    Response routeNotice;
    boolean acceptsAnyMember = true;
    boolean writable = true;
    boolean forwardingMember;
    boolean node;

    private final Loop loop;
    private long lastRequestId;

    TestSource(TestLoop testLoop, RequestLimit.GroupShare share) {
        loop = testLoop.loop;
        caller = new GroupCaller(
                this,
                null,
                () -> routeNotice,
                share,
                new DeliveryWindow(loop, List.of(loop), new RequestScheduler(loop)),
                loop);
    }

    static Request.Builder createRead() {
        return Request.newBuilder().setRange(RangeRequest.getDefaultInstance());
    }

    OpenRequest tryOpen(Request.Builder request, int weight) {
        return caller.tryOpen(
                ClientRequest.fromMessage(request.setId(++lastRequestId).build()), weight, loop.getNanoTime());
    }

    @Override
    public void send(ClientResponse response) {
        responses.add(response.toMessage());
    }

    @Override
    public boolean isWritable() {
        return writable;
    }

    @Override
    public boolean isNode() {
        return node;
    }

    @Override
    public boolean acceptsAnyMember() {
        return acceptsAnyMember;
    }

    @Override
    public boolean isForwardingMember() {
        return forwardingMember;
    }

    @Override
    public void abort(String detail) {
        throw new AssertionError(detail);
    }
}
