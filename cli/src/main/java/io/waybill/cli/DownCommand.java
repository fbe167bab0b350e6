package io.waybill.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop the cluster that `up` started, and keep its data.")
final class DownCommand implements Runnable {
    @Mixin
    private ClusterDirectory dir = new ClusterDirectory();

    @Override
    public void run() {
        if (ClusterFile.read(dir.path).isEmpty()) {
            System.out.println("There is no cluster in " + dir.path + ".");
            return;
        }
        LocalCluster.in(dir.path).build().stop();
        System.out.println("Stopped. The data is still in " + dir.path + ".");
    }
}
