package io.waybill.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
final class ClusterDirectory {
    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where the cluster keeps its data and logs. Default: ${DEFAULT-VALUE}")
    Path path = Path.of(System.getProperty("waybill.state", ".waybill"), "cluster");
}
