package io.viewstamp.server.hosting;

import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message.ConfirmView;
import io.viewstamp.replication.Message.ConfirmViewOk;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains one backup's answers to the {@link ConfirmView} messages of one primary. Once the backup has answered such a
 * message within a generation of {@link PeerReadRounds}, each later shared round of that generation proves that it would
 * answer the same again. This class then creates the answer, and the group sends nothing. See journal/read-rounds.md.
 */
final class ViewConfirmation {
    private final PeerReadRounds sharedRounds;
    private final Consumer<Envelope> requestSender;
    private final Consumer<Envelope> replyHandler;

    private long requestedRound;
    /** The last request that was sent to the backup itself, and the generation at that time. */
    private @Nullable Envelope sentRequest;

    private long generation;
    private long highestSentRound;
    /** The reply to an earlier round may precede the generation. */
    private long firstRoundOfGeneration;

    private @Nullable Envelope reusableReply;

    ViewConfirmation(PeerReadRounds sharedRounds, Consumer<Envelope> requestSender, Consumer<Envelope> replyHandler) {
        this.sharedRounds = sharedRounds;
        this.requestSender = requestSender;
        this.replyHandler = replyHandler;
    }

    void requestConfirmation(Envelope request, long round) {
        // A retransmission must not wait for a shared round, whose loss may have caused it.
        if (reusableReply != null
                && round > requestedRound
                && generation == sharedRounds.getGeneration()
                && hasSameSender(request)) {
            sharedRounds.addWaiter(new SharedRequest(request, round, reusableReply));
        } else {
            sendRequest(request, round);
        }
        requestedRound = round;
    }

    private boolean hasSameSender(Envelope request) {
        return sentRequest != null && hasSameView(request) && request.incarnation() == sentRequest.incarnation();
    }

    private boolean hasSameView(Envelope envelope) {
        return sentRequest != null && envelope.epoch() == sentRequest.epoch() && envelope.view() == sentRequest.view();
    }

    private void sendRequest(Envelope request, long round) {
        if (!hasSameView(request)) {
            highestSentRound = 0;
        }
        if (!hasSameSender(request) || generation != sharedRounds.getGeneration()) {
            generation = sharedRounds.getGeneration();
            firstRoundOfGeneration = highestSentRound + 1;
            reusableReply = null;
        }
        sentRequest = request;
        highestSentRound = Math.max(highestSentRound, round);
        requestSender.accept(request);
    }

    /** Called for each {@link ConfirmViewOk} of a backup whose node takes part in shared rounds. */
    void onReply(Envelope reply, long round) {
        if (hasSameView(reply) && round >= firstRoundOfGeneration) {
            reusableReply = reply;
        }
    }

    private final class SharedRequest implements PeerReadRounds.Waiter {
        private final Envelope request;
        private final long round;
        private final Envelope reply;

        SharedRequest(Envelope request, long round, Envelope reply) {
            this.request = request;
            this.round = round;
            this.reply = reply;
        }

        @Override
        public void onConfirmed() {
            replyHandler.accept(
                    new Envelope(reply.epoch(), reply.view(), reply.incarnation(), new ConfirmViewOk(round)));
        }

        @Override
        public void onGenerationEnded() {
            if (hasSameSender(request)) {
                sendRequest(request, round);
            }
        }
    }
}
