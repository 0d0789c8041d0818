package io.viewstamp.testkit.calls;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import java.util.List;
import java.util.Map;

/** The calls that both the Java client and the etcd API have. */
interface KeyApi {
    static List<KeyApi> listApis(SuiteRun run) {
        return List.of(new JavaKeyApi(run.namespace), new EtcdKeyApi(run.etcd));
    }

    String getName();

    /** With a {@code limit} of 0, reads the whole range. */
    List<Map.Entry<ByteString, ByteString>> readRange(KeyRange range, int limit, long revision);

    long countKeys(KeyRange range);

    void putKey(ByteString key, ByteString value);

    /** Stores {@code value} in the first {@code keyCount} keys if all have {@code version}. */
    boolean putIfVersion(int keyCount, long version, ByteString value);

    /** Stores {@code value} in the first {@code keyCount} keys, in one transaction. */
    void putKeys(int keyCount, ByteString value);

    long deleteRange(KeyRange range);
}
