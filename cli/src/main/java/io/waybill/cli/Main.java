package io.waybill.cli;

import io.waybill.cli.admin.BackupCommands;
import io.waybill.cli.admin.ClusterCommands;
import io.waybill.cli.admin.CutOverCommand;
import io.waybill.cli.admin.EventsCommand;
import io.waybill.cli.admin.GrantCommands;
import io.waybill.cli.admin.GroupCommands;
import io.waybill.cli.admin.ImportCommand;
import io.waybill.cli.admin.KeyCommand;
import io.waybill.cli.admin.MemberCommands;
import io.waybill.cli.admin.NamespaceCommands;
import io.waybill.cli.admin.PrincipalCommands;
import io.waybill.cli.admin.PropertiesCommand;
import io.waybill.cli.admin.PublishCommand;
import io.waybill.cli.admin.QuotaCommands;
import io.waybill.cli.admin.SlowCommand;
import io.waybill.cli.admin.StandbyCommands;
import io.waybill.cli.admin.TableCommands;
import io.waybill.cli.admin.TopCommand;
import io.waybill.cli.admin.UpkeepCommands;
import io.waybill.cli.admin.WarehouseCommands;
import io.waybill.server.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.UUID;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;

/** The {@code waybill} command. */
@Command(
        name = "waybill",
        description = "A replicated Apache Iceberg REST catalog with exactly-once commits.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true,
        subcommands = {
            ServeCommand.class,
            UpCommand.class,
            DownCommand.class,
            ClusterCommands.class,
            MemberCommands.class,
            WarehouseCommands.class,
            NamespaceCommands.class,
            TableCommands.class,
            PublishCommand.class,
            UpkeepCommands.class,
            PropertiesCommand.class,
            EventsCommand.class,
            KeyCommand.class,
            SlowCommand.class,
            PrincipalCommands.class,
            GroupCommands.class,
            GrantCommands.class,
            QuotaCommands.class,
            TopCommand.class,
            BackupCommands.class,
            StandbyCommands.class,
            ImportCommand.class,
            CutOverCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    /** The product's commands, and {@code more}. */
    public static CommandLine commandLine(Class<?>... more) {
        CommandLine waybill = new CommandLine(new Main());
        for (Class<?> command : more) {
            waybill.addSubcommand(command);
        }
        return waybill.setExpandAtFiles(false)
                .registerConverter(URI.class, Arguments::uri)
                .registerConverter(UUID.class, Arguments::key)
                .setExecutionExceptionHandler((e, command, _) -> report(e, command));
    }

    private static int report(Exception e, CommandLine command) {
        switch (e) {
            case Failure _, ConfigException _, UncheckedIOException _ ->
                command.getErr().println("waybill: " + e.getMessage());
            case IOException _ -> command.getErr().println("waybill: " + e);
            default -> e.printStackTrace(command.getErr());
        }
        return e instanceof ConfigException || e instanceof Failure.Usage ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Waybill " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
