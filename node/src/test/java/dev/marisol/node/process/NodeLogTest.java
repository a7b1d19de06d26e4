package dev.marisol.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.netty.Sockets;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

class NodeLogTest {
  @Test
  @ResourceLock(Resources.SYSTEM_ERR)
  void limitsTheWarningsAboutInvalidInput() {
    PrintStream standardError = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE)) {
      for (int index = 0; index < 20; index++) {
        loop.runAndWait(
            () ->
                Sockets.closeOnException(
                    loop, new EmbeddedChannel(), new IllegalArgumentException("injected")));
      }
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(UTF_8).lines().filter(line -> line.contains("injected"))).hasSize(3);
  }
}
