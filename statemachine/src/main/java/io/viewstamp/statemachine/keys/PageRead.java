package io.viewstamp.statemachine.keys;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.Settings;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a list, and begins again if a compaction passes its revision between two steps. Each repetition has
 * longer steps, so that frequent compactions cannot starve it.
 */
public final class PageRead implements ResumableTask<RangeResponse> {
    private static final int INITIAL_REPETITION_RECORD_COUNT = 4096;

    private final KeyReader reader;
    private final RangeRequest request;
    private final Settings settings;
    private RangeRead read;

    /** The records of one step after a repetition; 0 before. */
    private int stepRecordCount;

    public PageRead(KeyReader reader, RangeRequest request, Settings settings) {
        this.reader = reader;
        this.request = request;
        this.settings = settings;
        read = new RangeRead(reader, request, new ResponseLimit(settings));
    }

    @Override
    public @Nullable RangeResponse advance(WorkBudget budget) {
        try {
            return read.advance(stepRecordCount == 0 ? budget : new WorkBudget(stepRecordCount));
        } catch (RequestException exception) {
            if (exception.getFailure().getCode() != FailureCode.COMPACTED
                    || !reader.isListedRevision(request.getRevision())) {
                throw exception;
            }
            stepRecordCount = Math.clamp(2L * stepRecordCount, INITIAL_REPETITION_RECORD_COUNT, Integer.MAX_VALUE);
            reader.close();
            read = new RangeRead(reader, request, new ResponseLimit(settings));
            return null;
        }
    }
}
