package io.viewstamp.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.workload.AliasTable;
import io.viewstamp.testkit.workload.LoadPlan;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A generator process. It takes {@link GeneratorCommand}s on standard input and exits when that closes. */
public final class GeneratorMain {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private GeneratorMain() {}

    /** The arguments are the history directory and the process index. The first input line has the settings. */
    public static void main(String[] arguments) {
        try {
            serveCommands(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
            System.exit(0);
        } catch (IOException | RuntimeException e) {
            Futures.exitOnFailure(e);
        }
    }

    private static void serveCommands(Path historyDirectory, int processIndex) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        LoadSettings settings = MAPPER.readValue(input.readLine(), LoadSettings.class);
        List<GeneratorLoop> loops = createLoops(settings, historyDirectory, processIndex);
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            GeneratorCommand command = MAPPER.readValue(line, GeneratorCommand.class);
            List<CompletableFuture<?>> steps = new ArrayList<>();
            for (int i = 0; i < loops.size(); i++) {
                steps.add(loops.get(i)
                        .submit(
                                command,
                                command.shareIndex() + i * command.shareCount(),
                                command.shareCount() * loops.size()));
            }
            Futures.awaitAll(steps)
                    .handle((_, error) -> new GeneratorCommand.Reply(
                            error == null ? "" : error.toString(),
                            loops.stream()
                                    .mapToLong(GeneratorLoop::getExpiredSessionCount)
                                    .sum(),
                            loops.stream()
                                    .mapToLong(GeneratorLoop::getFailedWatchCount)
                                    .sum()))
                    .thenAccept(reply ->
                            System.out.println(MAPPER.valueToTree(reply).toString()))
                    .exceptionally(Futures::exitOnFailure);
        }
    }

    /** Prefers epoll, whose sub-millisecond timers the schedule needs. */
    public static EventLoopGroup createEventLoops(int loopCount) {
        return new MultiThreadIoEventLoopGroup(
                loopCount, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    private static List<GeneratorLoop> createLoops(LoadSettings settings, Path historyDirectory, int processIndex)
            throws IOException {
        LoadPlan plan = settings.createPlan();
        Map<String, AliasTable> keySamplers = plan.getNamespaces().parallelStream()
                .collect(Collectors.toMap(
                        NamespacePlan::name,
                        namespace ->
                                namespace.createKeySampler(settings.workload().keyZipfExponent())));
        EventLoopGroup group = createEventLoops(settings.loopsPerProcess());
        List<GeneratorLoop> loops = new ArrayList<>();
        for (int index = processIndex; index < settings.countLoops(); index += settings.processCount()) {
            LoopContext context = new LoopContext(
                    settings,
                    plan,
                    settings.createDriver(),
                    index,
                    group.next(),
                    new CompactHistoryWriter(historyDirectory, "loop-" + index));
            loops.add(new GeneratorLoop(context, keySamplers));
        }
        return loops;
    }
}
