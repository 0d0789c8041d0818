package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.driver.DriverAdmin.GroupPosition;
import java.util.Map;
import java.util.Objects;

/** A view change may skip view numbers, so {@code viewChangeCount} is an upper bound that is exact at 0. */
record GroupChanges(long viewChangeCount, long reconfigurationCount) {
    static GroupChanges countBetween(Map<String, GroupPosition> before, Map<String, GroupPosition> after) {
        long viewChangeCount = 0;
        long reconfigurationCount = 0;
        for (Map.Entry<String, GroupPosition> entry : after.entrySet()) {
            GroupPosition end = entry.getValue();
            GroupPosition start = Objects.requireNonNullElse(before.get(entry.getKey()), end);
            reconfigurationCount += end.epoch() - start.epoch();
            viewChangeCount += end.epoch() == start.epoch() ? end.view() - start.view() : end.view();
        }
        return new GroupChanges(viewChangeCount, reconfigurationCount);
    }

    void addTo(Report report) {
        report.addField("view_change_count", viewChangeCount).addField("reconfiguration_count", reconfigurationCount);
    }
}
