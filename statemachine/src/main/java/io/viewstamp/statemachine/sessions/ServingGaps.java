package io.viewstamp.statemachine.sessions;

import io.viewstamp.statemachine.format.ServingGap;
import java.util.ArrayList;
import java.util.List;

/** The operations on the {@link ServingGap}s of a {@link RenewalRecord}, which are disjoint and ordered from the latest. */
final class ServingGaps {
    private ServingGaps() {}

    static ServingGap createGap(long startAgeMillis, long endAgeMillis) {
        return ServingGap.newBuilder()
                .setStartAgeMillis(startAgeMillis)
                .setEndAgeMillis(endAgeMillis)
                .build();
    }

    /** Returns the part of the last {@code ageMillis} that lies outside {@code gaps}. */
    static long subtractGaps(long ageMillis, List<ServingGap> gaps) {
        long countedMillis = ageMillis;
        for (ServingGap gap : gaps) {
            countedMillis -= Math.max(0, Math.min(ageMillis, gap.getStartAgeMillis()) - gap.getEndAgeMillis());
        }
        return countedMillis;
    }

    static List<ServingGap> intersectGaps(List<ServingGap> firstGaps, List<ServingGap> secondGaps) {
        List<ServingGap> commonGaps = new ArrayList<>();
        for (ServingGap first : firstGaps) {
            for (ServingGap second : secondGaps) {
                long startAgeMillis = Math.min(first.getStartAgeMillis(), second.getStartAgeMillis());
                long endAgeMillis = Math.max(first.getEndAgeMillis(), second.getEndAgeMillis());
                if (startAgeMillis > endAgeMillis) {
                    commonGaps.add(createGap(startAgeMillis, endAgeMillis));
                }
            }
        }
        return commonGaps;
    }
}
