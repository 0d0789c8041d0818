package io.viewstamp.server.replica;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.replication.ReadLeaseSetting;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.LogEntries;

/** Finds the read lease of a namespace in its state and in its commands. */
public final class LoggedReadLease implements ReadLeaseSetting {
    private final HostedState state;

    public LoggedReadLease(HostedState state) {
        this.state = state;
    }

    @Override
    public long getMinMillis() {
        return isStateCurrent() ? state.getService().getReadLeaseMillis() : 0;
    }

    @Override
    public long getMaxMillis() {
        return isStateCurrent() ? state.getService().getReadLeaseMillis() : Configurations.MAX_READ_LEASE_MILLIS;
    }

    private boolean isStateCurrent() {
        GroupService service = state.findService();
        return !state.isLoading() && service != null && !service.isApplying();
    }

    @Override
    public long findMillis(byte[] command) {
        Command decoded = LogEntries.decode(command).getWrite().getCommand();
        return (decoded.hasActivate() ? decoded.getActivate().getConfiguration() : decoded.getConfigure())
                .getReadLeaseMillis();
    }
}
