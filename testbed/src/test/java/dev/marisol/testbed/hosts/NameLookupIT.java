package dev.marisol.testbed.hosts;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.netty.PollSchedule;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class NameLookupIT {
  /** A JVM whose hosts file is a pipe without a writer blocks in every lookup. */
  @Test
  void lookupThatHangsDoesNotBlockTheEventLoop(@TempDir Path directory) throws Exception {
    Path hostsFile = directory.resolve("hosts");
    assertThat(new ProcessBuilder("mkfifo", hostsFile.toString()).start().waitFor()).isZero();
    Process client =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + hostsFile,
                "-cp",
                System.getProperty("java.class.path"),
                ClientMain.class.getName())
            .start();
    try {
      assertThat(client.waitFor(30, SECONDS)).as("the connection attempt has failed").isTrue();
      assertThat(client.exitValue()).isZero();
    } finally {
      client.destroyForcibly();
    }
  }

  /** Exits with 0 once its event loop reports a failed connection attempt. */
  static final class ClientMain {
    private ClientMain() {}

    public static void main(String[] arguments) {
      NettyEventLoop loop = NettyEventLoop.start("client", PollSchedule.IMMEDIATE);
      InetSocketAddress address = InetSocketAddress.createUnresolved("host.invalid", 1);
      NettyTransport transport =
          new NettyTransport(
              loop,
              HostLinks.createCodec(String.class, text -> {}),
              new NetworkFaults(loop),
              new NettyTransport.Settings(0, 2, address, node -> address, "token"));
      CompletableFuture<Integer> status = new CompletableFuture<>();
      loop.execute(
          () ->
              transport.connect(
                  1,
                  connection -> {
                    throw new AssertionError("the name has no address");
                  },
                  () -> status.complete(0)));
      Runtime.getRuntime().halt(status.join());
    }
  }
}
