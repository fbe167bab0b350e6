package io.waybill.cli;

import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stop the cluster that `up` started, and keep its data.")
final class DownCommand implements Runnable {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ClusterDirectory dir = new ClusterDirectory();

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();
        if (ClusterFile.read(dir.path).isEmpty()) {
            out.println("There is no cluster in " + dir.path + ".");
            return;
        }
        LocalCluster.in(dir.path).build().stop();
        out.println("Stopped. The data is still in " + dir.path + ".");
    }
}
