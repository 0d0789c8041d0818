package io.viewstamp.statemachine.elections;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.RequestChecks.checkSize;

import com.google.protobuf.ByteString;

/** The checks of election names and candidates' values that need no state. */
public final class ElectionRequestValidator {
    public static final int MAX_NAME_CHARS = 1024;

    public static final int MAX_CANDIDATE_VALUE_BYTES = 4096;

    private ElectionRequestValidator() {}

    public static void validateElectionName(String name) {
        checkBounds("election name length", name.length(), 1, MAX_NAME_CHARS);
    }

    public static void validateCandidateValue(ByteString value) {
        checkSize("value", value.size(), MAX_CANDIDATE_VALUE_BYTES);
    }
}
