package io.viewstamp.testkit.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Seeded choices of fault targets. */
public final class RandomChoices {
    private RandomChoices() {}

    public static <T> T chooseElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a modifiable list. */
    public static <T> List<T> shuffleCopy(Collection<T> elements, Random random) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
