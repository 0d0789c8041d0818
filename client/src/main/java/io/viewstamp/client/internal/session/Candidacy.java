package io.viewstamp.client.internal.session;

import com.google.protobuf.ByteString;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.internal.concurrent.CallbackQueue;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One campaign of one session, from the campaign command to the acknowledged resignation.
 *
 * <p>A session's candidacies in one election run strictly one after another. The campaign's result is therefore free
 * of earlier grants, and a grant on the stream belongs to this candidacy only if it is newer than that result.
 */
final class Candidacy implements DefaultLeadership.Holder {
    private final DefaultSession session;
    private final String election;
    private final ByteString value;
    private final Consumer<Leadership> onElected;
    private final Consumer<Failure> onFailure;
    private final BooleanSupplier isFutureDone;
    private final Signal finished = new Signal();
    private final SerialExecutor listenerExecutor;

    /** Fires when the session has held a grant for one TTL without leading. */
    private final DeadlineTimer unusedGrantTimer;

    /** The candidacy whose end this one waits for. That one has sent its campaign, so no chain forms. */
    private @Nullable Candidacy predecessor;

    private @Nullable Candidacy successor;

    /** The revision of the campaign's result; -1 until it has arrived. */
    private long campaignRevision = -1;

    /** The greatest token reported; until the campaign's result arrives it may be a predecessor's. */
    private long token;

    private @Nullable DefaultLeadership leadership;
    private ClientLoop.@Nullable Timer timeoutTimer;

    /** True once the application has its answer. */
    private boolean responded;

    private boolean withdrawing;

    Candidacy(
            DefaultSession session,
            String election,
            ByteString value,
            Consumer<Leadership> onElected,
            Consumer<Failure> onFailure,
            BooleanSupplier isFutureDone) {
        this.session = session;
        this.election = election;
        this.value = value;
        this.onElected = onElected;
        this.onFailure = onFailure;
        this.isFutureDone = isFutureDone;
        this.listenerExecutor = session.getContext().createSerialExecutor();
        this.unusedGrantTimer = new DeadlineTimer(session.getContext().getRuntime(), this::resignUnusedGrant);
    }

    Signal getFinished() {
        return finished;
    }

    boolean isActive() {
        return !withdrawing && (leadership == null ? !isFutureDone.getAsBoolean() : leadership.isLeader());
    }

    boolean isWaiting() {
        return !responded;
    }

    void startAfter(@Nullable Candidacy previous) {
        if (previous == null) {
            sendCampaign();
        } else {
            predecessor = previous.predecessor != null ? previous.predecessor : previous;
            predecessor.successor = this;
            previous.withdraw();
        }
    }

    /** Called once this candidacy has finished. */
    void startSuccessor() {
        Candidacy next = successor;
        successor = null;
        if (next != null) {
            next.predecessor = null;
            next.sendCampaign();
        }
    }

    void withdrawAfter(long timeoutNanos, Runnable onTimeout) {
        timeoutTimer = session.getContext()
                .getRuntime()
                .getLoop()
                .schedule(
                        () -> {
                            withdraw();
                            onTimeout.run();
                        },
                        timeoutNanos);
    }

    void onGrant(long grantToken) {
        if (grantToken > Math.max(token, campaignRevision)) {
            token = grantToken;
            deliverGrant();
        }
    }

    /** Hands the grant to the application, unless it must wait for the campaign's result or for a renewal. */
    void deliverGrant() {
        if (responded || campaignRevision < 0 || token == 0) {
            return;
        }
        if (session.canLead()) {
            markResponded();
            leadership = new DefaultLeadership(session, new FencingToken(election, token), listenerExecutor, this);
            onElected.accept(leadership);
        } else {
            startUnusedGrantTimer();
        }
    }

    @Override
    public CallbackQueue getCallbackQueue() {
        return listenerExecutor;
    }

    @Override
    public void onLoss() {
        // After any other loss the grant ends without waiting for the callbacks.
        if (leadership != null && leadership.getLossReason() == LossReason.DEADLINE_PASSED && !withdrawing) {
            startUnusedGrantTimer();
        }
    }

    private void startUnusedGrantTimer() {
        unusedGrantTimer.wakeAt(session.getContext().getNowNanos() + session.getTtlNanos());
    }

    /** Lets the next candidate lead. A campaign that the application still waits for joins the queue again. */
    private void resignUnusedGrant() {
        if (responded) {
            withdraw();
            return;
        }
        campaignRevision = -1;
        Signal resigned = new Signal();
        resigned.addListener(failure -> sendCampaign());
        session.resign(election, resigned);
    }

    void loseLeadership(LossReason reason) {
        if (leadership != null) {
            leadership.endLeadership(reason);
        }
    }

    /** Fails the campaign if the application is still waiting. */
    void fail(Failure failure) {
        if (!responded) {
            withdraw();
            onFailure.accept(failure);
        }
    }

    void withdraw() {
        if (!withdrawing) {
            withdrawing = true;
            markResponded();
            loseLeadership(LossReason.RESIGNED);
            if (campaignRevision >= 0) {
                session.resign(election, finished);
            }
        }
    }

    @Override
    public void release(Signal released) {
        withdraw();
        finished.addListener(released::fire);
    }

    @Override
    public boolean resignsImmediately() {
        return true;
    }

    private void markResponded() {
        responded = true;
        unusedGrantTimer.cancel();
        if (timeoutTimer != null) {
            timeoutTimer.cancel();
            timeoutTimer = null;
        }
    }

    private void sendCampaign() {
        if (withdrawing) {
            finished.fire(null);
            return;
        }
        session.openGrantStream();
        CampaignRequest.Builder request = CampaignRequest.newBuilder()
                .setElection(election)
                .setSession(session.getReference())
                .setValue(value);
        session.executeUntilResponse(
                Command.newBuilder().setCampaign(request).build(),
                this::onCampaignResult,
                failure -> {
                    fail(failure);
                    finished.fire(null);
                },
                failure -> {
                    fail(failure);
                    session.resign(election, finished);
                });
    }

    private void onCampaignResult(CommandResult result) {
        campaignRevision = result.getRevision();
        if (result.getLeader().getSessionId() == session.getId()) {
            token = result.getLeader().getToken();
        } else if (token <= campaignRevision) {
            token = 0;
        }
        if (withdrawing) {
            session.resign(election, finished);
        } else {
            deliverGrant();
        }
    }
}
