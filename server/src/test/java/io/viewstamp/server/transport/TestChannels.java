package io.viewstamp.server.transport;

public final class TestChannels {
    private TestChannels() {}

    /** Returns a channel without a connection. */
    public static FramedChannel createChannel(Loop loop) {
        return new FramedChannel(loop, new LogThrottle());
    }
}
