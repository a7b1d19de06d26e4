package dev.marisol.testbed.cli;

import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.RunNotFoundException;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.OutputDirectoryException;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.up.BadRequestException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.apache.commons.lang3.exception.ExceptionUtils;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the command line. */
@Command(
    name = "marisol",
    description =
        "Shows whether a service chain stays collapsed after a trigger, and whether the overload"
            + " controls prevent it.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = MarisolCommand.ManifestVersion.class,
    usageHelpWidth = 100,
    sortOptions = false,
    subcommands = {
      RunCommand.class,
      ValidateCommand.class,
      ProxyCommand.class,
      UpCommand.class,
      FaultCommand.class,
      ControlsCommand.class,
      ScaleCommand.class,
      LoadCommand.class,
      StatusCommand.class,
      RetireCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      CheckCommand.class,
      CompareCommand.class,
      SweepCommand.class,
      SearchCommand.class,
      BenchmarkCommand.class,
      IncidentsCommand.class,
      CalibrateCommand.class,
      AutoComplete.GenerateCompletion.class,
      CommandLine.HelpCommand.class
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:as expected",
      "1:a promise was violated, or the scenario's expect did not match",
      "2:bad usage or bad scenario",
      "3:invalid run, or a promise is unknown"
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol run                             collapse with controls off, recover with them on",
      "  marisol run surge --simulate            the same on a virtual clock",
      "  marisol sweep store-slowdown            find the safe load",
      "  marisol search                          find the worst incidents",
      "  source <(marisol generate-completion)   shell completion for bash and zsh"
    })
public final class MarisolCommand {
  private MarisolCommand() {}

  public static void main(String[] arguments) {
    // Output is English, and scripts parse its numbers.
    Locale.setDefault(Locale.ROOT);
    PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    PrintWriter err = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    System.exit(execute(out, err, arguments));
  }

  /** Runs one command with the given streams and returns its exit status. */
  public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
    CommandLine commandLine = new CommandLine(new MarisolCommand()).setOut(out).setErr(err);
    try {
      return commandLine
          .setExpandAtFiles(false)
          .registerConverter(ControlSet.class, ControlLists::parseEntry)
          .setParameterExceptionHandler(MarisolCommand::reportUsageError)
          .setExecutionExceptionHandler(MarisolCommand::reportFailure)
          .execute(arguments);
    } catch (OutOfMemoryError e) {
      commandLine
          .getErr()
          .println("marisol: out of memory; lower --scale or raise -Xmx in MARISOL_JAVA_OPTS");
      return ExitStatus.INVALID;
    } finally {
      commandLine.getOut().flush();
    }
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    PrintWriter err = command.getErr();
    if (arguments.length == 0) {
      command.usage(err);
    } else {
      err.println("marisol: " + error.getMessage());
      UnmatchedArgumentException.printSuggestions(error, err);
      err.println("See " + command.getCommandSpec().qualifiedName() + " --help.");
    }
    return ExitStatus.BAD_INPUT;
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) {
    Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
    if (cause instanceof ScenarioException
        || cause instanceof BadRequestException
        || cause instanceof OutputDirectoryException
        || cause instanceof RunNotFoundException) {
      command.getErr().println("marisol: " + cause.getMessage());
      return ExitStatus.BAD_INPUT;
    }
    if (cause instanceof IOException) {
      // A subclass's message may be only a file name.
      command
          .getErr()
          .println(
              "marisol: "
                  + (cause.getClass() == IOException.class
                          || cause instanceof HistoryFormatException
                      ? cause.getMessage()
                      : cause));
    } else if (ExceptionUtils.getRootCause(failure) instanceof TimeoutException timeout
        && timeout.getMessage() != null) {
      command.getErr().println("marisol: " + timeout.getMessage());
    } else {
      failure.printStackTrace(command.getErr());
    }
    return ExitStatus.INVALID;
  }

  /** Reads the version that the build wrote into the jar's manifest. */
  static final class ManifestVersion implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = MarisolCommand.class.getPackage().getImplementationVersion();
      return new String[] {"marisol " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }
}
