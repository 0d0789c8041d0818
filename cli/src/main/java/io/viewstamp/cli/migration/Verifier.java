package io.viewstamp.cli.migration;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Page;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.KeyValue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compares a new list of the source with what clients read from the namespace. */
final class Verifier {
    private static final int PAGE_KEY_COUNT = 10_000;
    private static final int MAX_PRINTED_KEY_BYTES = 200;

    private final Namespace snapshot;
    private Page page;
    private int pageIndex;

    /** Reads the namespace at its first revision, so that expired leases and early clients make no difference. */
    Verifier(Namespace namespace) {
        snapshot = namespace.atRevision(namespace.getInfo().getCompactRevision());
        page = snapshot.getRange(KeyRange.all(), PAGE_KEY_COUNT);
    }

    /** Fails at the first key whose value, revisions, version or lease differs. */
    BackupProgress compareKeys(SourcePages pages, long revision, Function<Etcd.KeyValue, KeyValue> converter) {
        long keyCount = 0;
        long byteCount = 0;
        while (pages.hasMore()) {
            for (Etcd.KeyValue expected : pages.readPage(revision)) {
                if (!Entry.from(converter.apply(expected)).equals(pollEntry())) {
                    throw createMismatch(expected.getKey());
                }
                keyCount++;
                byteCount += expected.getKey().size() + expected.getValue().size();
            }
        }
        Entry surplus = pollEntry();
        if (surplus != null) {
            throw createMismatch(surplus.key());
        }
        return new BackupProgress(revision, keyCount, byteCount);
    }

    private @Nullable Entry pollEntry() {
        if (pageIndex == page.entries().size() && page.hasMore()) {
            page = snapshot.getRange(
                    KeyRange.all().startAfter(page.entries().getLast().key()), PAGE_KEY_COUNT);
            pageIndex = 0;
        }
        return pageIndex < page.entries().size() ? page.entries().get(pageIndex++) : null;
    }

    private static CommandException createMismatch(ByteString key) {
        return new CommandException(ExitCode.NEGATIVE, "it differs from etcd at the key " + formatKey(key));
    }

    static String formatKey(ByteString key) {
        return Text.escape(key.substring(0, Math.min(key.size(), MAX_PRINTED_KEY_BYTES)));
    }
}
