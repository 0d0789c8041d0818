package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.NodeName;
import io.viewstamp.protocol.RemoveNodeRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        header = "Drain and remove nodes.",
        subcommands = {NodeCommands.Drain.class, NodeCommands.Resume.class, NodeCommands.Remove.class})
public final class NodeCommands {
    @Command(name = "drain", header = "Move all replicas off a node.", description = AdminCommand.LONG_TIMEOUT_NOTE)
    static final class Drain extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The node.")
        String name = "";

        @Override
        protected int run(ViewstampClient client) {
            getLongTimeoutAdmin(client).drainNode(name);
            return reportDone("drained node " + name);
        }
    }

    @Command(name = "resume", header = "Cancel a drain, so that the node takes replicas again.")
    static final class Resume extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The node.")
        String name = "";

        @Override
        protected int run(ViewstampClient client) {
            client.getAdmin()
                    .call(AdminRequest.newBuilder()
                            .setResumeNode(NodeName.newBuilder().setNode(name)));
            return reportDone("node " + name + " takes replicas again");
        }
    }

    @Command(name = "remove", header = "Remove a node from the cluster.", description = AdminCommand.LONG_TIMEOUT_NOTE)
    static final class Remove extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The node.")
        String name = "";

        @Option(
                names = "--lost",
                description = "Declare that the node's data is permanently lost, so that groups stop waiting for it.")
        boolean lost;

        @Option(
                names = "--without-majority",
                description = "Remove a replaced node although half or more of the nodes do not reply.")
        boolean withoutMajority;

        @Mixin
        Confirmation confirmation = new Confirmation();

        @Override
        protected int run(ViewstampClient client) {
            if (lost && withoutMajority) {
                throw CommandException.ofUsage("--lost cannot be combined with --without-majority");
            }
            if (withoutMajority) {
                confirmation.require(
                        getTerminal(), "The nodes that do not reply must not be running behind a partition.");
            }
            if (lost) {
                confirmation.require(
                        getTerminal(),
                        "Node " + name + " must never start again with its current data directory,"
                                + " and must have taken part in no forced recovery that the reachable nodes have missed.");
            }
            getLongTimeoutAdmin(client)
                    .call(AdminRequest.newBuilder()
                            .setRemoveNode(RemoveNodeRequest.newBuilder()
                                    .setNode(name)
                                    .setLost(lost)
                                    .setWithoutMajority(withoutMajority)));
            return reportDone("removed node " + name);
        }
    }
}
