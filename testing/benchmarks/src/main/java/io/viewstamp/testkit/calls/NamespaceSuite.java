package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.checkEqual;
import static io.viewstamp.testkit.calls.SuiteRun.formatKey;
import static io.viewstamp.testkit.calls.SuiteRun.formatValue;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampClient;

/** Creation, status and deletion of many namespaces. */
final class NamespaceSuite {
    private NamespaceSuite() {}

    static void runSuite(SuiteRun run) {
        int namespaceCount = run.scaleSize(30);
        ViewstampClient client = run.openClient();
        Admin admin = client.getAdmin();
        int initialCount = admin.listNamespaces().size();
        run.measureHeap(
                "namespace",
                namespaceCount,
                () -> run.timeCall(
                        "create a namespace and put",
                        "java",
                        namespaceCount,
                        namespaceCount,
                        index -> {
                            admin.createNamespace("created-" + index, 3);
                            return client.getNamespace("created-" + index).put(formatKey(0), formatValue(index));
                        },
                        (revision, index) -> checkEqual(
                                "the revision of the first put",
                                revision,
                                client.getNamespace("created-" + index)
                                        .get(formatKey(0))
                                        .orElseThrow()
                                        .modRevision())));
        run.timeCall(
                "status",
                "java",
                namespaceCount,
                10,
                _ -> admin.getStatus(),
                (status, _) ->
                        checkEqual("the namespace count", initialCount + namespaceCount, status.getNamespacesCount()));
        run.timeCall(
                "delete a namespace",
                "java",
                namespaceCount,
                namespaceCount,
                index -> {
                    admin.deleteNamespace("created-" + index);
                    return index;
                },
                (_, index) -> checkEqual(
                        "the namespace count",
                        initialCount + namespaceCount - index - 1,
                        admin.listNamespaces().size()));
    }
}
