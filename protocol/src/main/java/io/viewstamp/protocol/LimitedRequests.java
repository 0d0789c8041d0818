package io.viewstamp.protocol;

/** Tells which requests count toward the configured rates of a namespace. No step of a lock does. */
public final class LimitedRequests {
    private LimitedRequests() {}

    /** Locks are conditional puts of ephemeral keys, and deletions release them. */
    public static boolean isLimitedWrite(Command command) {
        TxnRequest txn = command.getTxn();
        return command.hasPut()
                || TxnOperations.containsOperation(
                        txn,
                        operation -> TxnOperations.storesValue(operation)
                                && (txn.getComparesCount() == 0
                                        || operation.getPut().getSessionId() == 0));
    }

    public static boolean isLimitedRead(RequestOrBuilder request) {
        if (request.hasRange()) {
            return !selectsCandidate(request.getRange());
        }
        TxnRequest txn = request.getReadTxn();
        return request.hasReadTxn()
                && !(txn.getSuccessCount() == 1
                        && txn.getFailureCount() == 0
                        && selectsCandidate(txn.getSuccess(0).getRange()));
    }

    /** A waiter in a queue of keys reads its first candidate, or its own predecessor. */
    private static boolean selectsCandidate(RangeRequest range) {
        return range.getLimit() == 1 && range.getSortTarget() == RangeRequest.SortTarget.CREATE_REVISION;
    }
}
