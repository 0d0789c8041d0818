package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.awaitResponse;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Condition;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

record JavaKeyApi(Namespace namespace) implements KeyApi {
    @Override
    public String getName() {
        return "java";
    }

    @Override
    public List<Map.Entry<ByteString, ByteString>> readRange(KeyRange range, int limit, long revision) {
        List<Entry> entries = limit == 0
                ? namespace.atRevision(revision).list(range).entries()
                : namespace.atRevision(revision).getRange(range, limit).entries();
        return entries.stream()
                .map(entry -> Map.entry(entry.key(), entry.value()))
                .toList();
    }

    @Override
    public long countKeys(KeyRange range) {
        RangeRequest.Builder request = RangeRequest.newBuilder()
                .setKey(range.start())
                .setRangeEnd(range.end())
                .setCountOnly(true);
        return awaitResponse(namespace
                        .getRaw()
                        .call(Request.newBuilder().setRange(request).build()))
                .getRange()
                .getCount();
    }

    @Override
    public void putKey(ByteString key, ByteString value) {
        namespace.put(key, value);
    }

    @Override
    public boolean putIfVersion(int keyCount, long version, ByteString value) {
        Condition[] conditions = new Condition[keyCount];
        Operation[] puts = new Operation[keyCount];
        for (int index = 0; index < keyCount; index++) {
            conditions[index] = Condition.versionEquals(formatKey(index).toStringUtf8(), version);
            puts[index] = Operation.put(formatKey(index), value);
        }
        return namespace.commit(Transaction.when(conditions).then(puts)).succeeded();
    }

    @Override
    public void putKeys(int keyCount, ByteString value) {
        Operation[] puts = new Operation[keyCount];
        Arrays.setAll(puts, index -> Operation.put(formatKey(index), value));
        namespace.commit(Transaction.of(puts));
    }

    @Override
    public long deleteRange(KeyRange range) {
        return namespace.delete(range).deletedCount();
    }
}
