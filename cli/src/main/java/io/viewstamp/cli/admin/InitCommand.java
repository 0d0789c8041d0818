package io.viewstamp.cli.admin;

import io.viewstamp.client.ViewstampClient;
import java.time.Duration;
import picocli.CommandLine.Command;

@Command(
        name = "init",
        header = "Initialize a new cluster and create the namespace \"default\".",
        description = "Run it once. It waits for all of --endpoints, by default for 1m. Exits with 1 if the cluster is"
                + " already initialized.")
public final class InitCommand extends AdminCommand {
    @Override
    protected int run(ViewstampClient client) {
        client.getAdmin().withTimeout(getTimeout(Duration.ofMinutes(1))).initCluster();
        return reportDone("initialized the cluster");
    }
}
