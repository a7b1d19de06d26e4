package dev.marisol.benchmarks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each service behind each limiter in turn, in a new JVM, and prints a CSV row per run. */
@Command(
    name = "benchmarks/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Measures goodput at twice the capacity, and the loss of healthy services. Each run takes about 70 s.")
public final class LimiterBenchmark implements Callable<Integer> {
  private static final int VIRTUAL_THREADS_VERSION = 21;

  @Option(names = "--services", split = ",", description = "The services to run.")
  private List<ServiceType> services = List.of(ServiceType.values());

  @Option(names = "--limiters", split = ",", description = "The limiters to alternate.")
  private List<LimiterType> limiters = List.of(LimiterType.values());

  @Option(names = "--seeds", split = ",", description = "Each seed is one run of every pair.")
  private List<Long> seeds = List.of(1L, 2L, 3L);

  @Option(names = "--server-cores", description = "The two cores of each server, for taskset.")
  private String serverCores = "0,1";

  /** Runs the benchmark. */
  public static void main(String[] args) {
    System.exit(
        new CommandLine(new LimiterBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Runtime.version().feature() < VIRTUAL_THREADS_VERSION) {
      System.err.println("virtual threads need JDK 21 or later, got " + Runtime.version());
      return CommandLine.ExitCode.USAGE;
    }
    LoadGenerator generator = new LoadGenerator();
    System.out.println("service,limiter,seed," + RunCounts.CSV_HEADER);
    for (ServiceType service : services) {
      for (long seed : seeds) {
        for (LimiterType limiter : limiters) {
          Process server = startServer(service, limiter);
          try {
            RunCounts counts = generator.runLoad(service, readPort(server), seed);
            System.out.println(service + "," + limiter + "," + seed + "," + counts.formatCsv());
          } finally {
            server.destroyForcibly().waitFor();
          }
        }
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private Process startServer(ServiceType service, LimiterType limiter) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "-c",
                serverCores,
                java,
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                BenchmarkServer.class.getName(),
                "--server.address=127.0.0.1",
                "--server.port=0",
                "--spring.main.banner-mode=off",
                "--logging.level.root=off",
                "--spring.mvc.servlet.load-on-startup=1",
                "--spring.threads.virtual.enabled=" + (service == ServiceType.VIRTUAL_THREADS),
                "--service=" + service));
    command.addAll(limiter.createArguments(service));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private static int readPort(Process server) throws IOException, InterruptedException {
    String line = server.inputReader(StandardCharsets.UTF_8).readLine();
    if (line == null) {
      throw new IOException("the server exited with status " + server.waitFor());
    }
    return Integer.parseInt(line);
  }
}
