package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.SuiteRun.formatKey;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.etcd.EtcdClient;
import java.util.List;
import java.util.Map;

record EtcdKeyApi(EtcdClient etcd) implements KeyApi {
    static Etcd.RangeRequest.Builder selectRange(KeyRange range) {
        return Etcd.RangeRequest.newBuilder().setKey(range.start()).setRangeEnd(range.end());
    }

    @Override
    public String getName() {
        return "etcd";
    }

    @Override
    public List<Map.Entry<ByteString, ByteString>> readRange(KeyRange range, int limit, long revision) {
        return etcd
                .call(
                        EtcdMethods.RANGE,
                        selectRange(range).setLimit(limit).setRevision(revision).build())
                .getKvsList()
                .stream()
                .map(keyValue -> Map.entry(keyValue.getKey(), keyValue.getValue()))
                .toList();
    }

    @Override
    public long countKeys(KeyRange range) {
        return etcd.call(
                        EtcdMethods.RANGE, selectRange(range).setCountOnly(true).build())
                .getCount();
    }

    @Override
    public void putKey(ByteString key, ByteString value) {
        etcd.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder().setKey(key).setValue(value).build());
    }

    @Override
    public boolean putIfVersion(int keyCount, long version, ByteString value) {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        for (int index = 0; index < keyCount; index++) {
            txn.addCompare(Etcd.Compare.newBuilder().setKey(formatKey(index)).setVersion(version))
                    .addSuccess(Etcd.RequestOp.newBuilder()
                            .setPut(Etcd.PutRequest.newBuilder()
                                    .setKey(formatKey(index))
                                    .setValue(value)));
        }
        return etcd.call(EtcdMethods.TXN, txn.build()).getSucceeded();
    }

    @Override
    public void putKeys(int keyCount, ByteString value) {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        for (int index = 0; index < keyCount; index++) {
            txn.addSuccessBuilder().getPutBuilder().setKey(formatKey(index)).setValue(value);
        }
        etcd.call(EtcdMethods.TXN, txn.build());
    }

    @Override
    public long deleteRange(KeyRange range) {
        return etcd.call(
                        EtcdMethods.DELETE_RANGE,
                        Etcd.DeleteRangeRequest.newBuilder()
                                .setKey(range.start())
                                .setRangeEnd(range.end())
                                .build())
                .getDeleted();
    }
}
