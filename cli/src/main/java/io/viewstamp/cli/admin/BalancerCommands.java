package io.viewstamp.cli.admin;

import io.viewstamp.client.ViewstampClient;
import picocli.CommandLine.Command;

@Command(
        name = "balancer",
        header = "Pause and resume balancing moves.",
        subcommands = {BalancerCommands.Pause.class, BalancerCommands.Resume.class})
public final class BalancerCommands {
    @Command(name = "pause", header = "Stop balancing moves. Repair continues.")
    static final class Pause extends AdminCommand {
        @Override
        protected int run(ViewstampClient client) {
            client.getAdmin().setBalancerPaused(true);
            return reportDone("paused the balancer");
        }
    }

    @Command(name = "resume", header = "Allow balancing moves again.")
    static final class Resume extends AdminCommand {
        @Override
        protected int run(ViewstampClient client) {
            client.getAdmin().setBalancerPaused(false);
            return reportDone("resumed the balancer");
        }
    }
}
