package io.viewstamp.server.replica;

import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.serving.NamespaceService;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Predicate;

/** Creates the services of one group. Any thread may call it. */
public record ServiceFactory(ServiceContext context, NamespaceOptions options) {
    GroupService createService() {
        return NamespaceService.create(context, options);
    }

    /** See {@link NamespaceService#restore} for {@code hasCapacity}. */
    GroupService loadService(InputStream content, Predicate<SnapshotSize> hasCapacity) throws IOException {
        return NamespaceService.restore(context, content, options, hasCapacity);
    }
}
