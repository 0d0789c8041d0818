package io.viewstamp.monitoring;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.client.ShardSetStatus.Shard;
import io.viewstamp.client.ShardSetStatus.ShardState;
import io.viewstamp.client.ShardSetStatus.Worker;
import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.Collectors;

/** The part of a {@link NamespacePage} that shows one shard set. */
final class ShardSetSection {
    private ShardSetSection() {}

    static void appendShardSet(Html html, String name, ShardSetStatus status) {
        ShardSetStatus.Statistics statistics = status.statistics();
        html.append(
                "<p class='note'>Under the present primary, shards were unserved for {} in total.",
                formatSeconds(statistics.unservedTime()));
        statistics
                .loadRatio()
                .ifPresent(ratio -> html.append(
                        " The busiest worker has {} times its share of the load, after {}.",
                        String.format(Locale.ROOT, "%.2f", ratio),
                        Html.formatCount(statistics.loadMoveCount(), "move")));
        html.append("</p>");
        long unownedCount =
                status.shards().stream().filter(shard -> shard.token() == 0).count();
        if (unownedCount > 0) {
            new Problem(
                            false,
                            Html.formatCount(unownedCount, "shard") + " of " + name + " without an owner",
                            "The table lists them first.")
                    .appendTo(html);
        }
        html.append(
                "<div class='scroll'><table><caption>{}: {}, {}</caption><tr><th class='number'>Shard<th>Owner<th>State<th>Assigned to"
                        + "<th class='number'>Token<th>Standbys<th class='number'>Load<th class='number'>Unserved",
                name,
                Html.formatCount(status.shards().size(), "shard"),
                Html.formatCount(
                        status.workers().stream()
                                .filter(worker -> worker.sessionId() != 0)
                                .count(),
                        "worker"));
        status.shards().stream()
                .sorted(Comparator.comparing((Shard shard) -> shard.token() != 0)
                        .thenComparing(shard -> !hasProblem(shard)))
                .forEach(shard -> appendShard(html, shard));
        html.append("</table></div>");
    }

    private static boolean hasProblem(Shard shard) {
        return shard.token() == 0 || shard.state() == ShardState.STUCK || shard.oversized();
    }

    private static void appendShard(Html html, Shard shard) {
        html.append(
                "<tr class='{}'><td class='number'>{}<td class='text'>{}<td>{}<td><span class='name'>{}</span><td class='number'>{}<td class='text'>{}"
                        + "<td class='number'>{}<td class='number'>{}",
                hasProblem(shard) ? "warning" : "",
                shard.index(),
                shard.owner().map(ShardSetSection::formatWorker).orElse(""),
                shard.state().name().toLowerCase(Locale.ROOT) + (shard.oversized() ? ", oversized" : ""),
                shard.assignedWorker().equals(shard.owner())
                        ? ""
                        : shard.assignedWorker()
                                .map(ShardSetSection::formatWorker)
                                .orElse(""),
                shard.token() == 0 ? "" : Long.toString(shard.token()),
                shard.standbys().stream().map(ShardSetSection::formatWorker).collect(Collectors.joining(", ")),
                formatLoad(shard.load()),
                shard.unservedTime().isZero() ? "" : formatSeconds(shard.unservedTime()));
    }

    private static String formatWorker(Worker worker) {
        return NamespacePage.formatOwner(ByteString.copyFromUtf8(worker.name()));
    }

    private static String formatLoad(OptionalDouble load) {
        return load.isEmpty() ? "" : String.format(Locale.ROOT, "%.4g", load.getAsDouble());
    }

    private static String formatSeconds(Duration duration) {
        return String.format(Locale.ROOT, "%.1f s", duration.toMillis() / 1000.0);
    }
}
