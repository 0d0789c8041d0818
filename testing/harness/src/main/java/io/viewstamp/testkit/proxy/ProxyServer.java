package io.viewstamp.testkit.proxy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/** A proxy process. Executes one JSON {@link ProxyCommand} per input line, and exits at the end of its input. */
final class ProxyServer {
    static final String ACKNOWLEDGEMENT = "ok";
    private static final int EVENT_LOOP_COUNT = 1;

    private ProxyServer() {}

    public static void main(String[] arguments) throws IOException {
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(
                EVENT_LOOP_COUNT, new DefaultThreadFactory("proxy", true), NioIoHandler.newFactory());
        LinkTable links = new LinkTable();
        ObjectMapper mapper = new ObjectMapper();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            switch (mapper.readValue(line, ProxyCommand.class)) {
                case ProxyCommand.SetFault rule -> links.addRule(rule);
                case ProxyCommand.Listen listen -> {
                    CompletableFuture<Boolean> probed = new CompletableFuture<>();
                    new Listener(listen, links, group).checkBackend(() -> probed.complete(true));
                    probed.join();
                }
            }
            System.out.println(ACKNOWLEDGEMENT);
        }
    }
}
