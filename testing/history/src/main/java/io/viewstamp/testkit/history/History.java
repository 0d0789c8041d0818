package io.viewstamp.testkit.history;

import java.util.List;
import java.util.function.Consumer;

/** A recorded run, readable any number of times and by several threads. */
public interface History {
    /** Returns the names in ascending order. */
    List<String> listNamespaces();

    /** Visits the operations of one namespace. The events of each watch come in delivery order. */
    void forEachOperation(String namespace, Consumer<Operation> consumer);
}
