package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.PacketConditions;
import dev.marisol.runtime.netty.ConnectionLifecycle;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The HTTP/2 extension frame by which each end tells the other its interval between writes. */
@Timeout(60)
class WriteIntervalTest implements ConnectionHandler {
  @AutoClose private final TestGateway gateway = new TestGateway();
  private final BlockingQueue<Object> outcomes = new LinkedBlockingQueue<>();
  private final CompletableFuture<Connection> connection = new CompletableFuture<>();

  @BeforeEach
  void openConnection() {
    var lifecycle =
        new ConnectionLifecycle(
            gateway.loop,
            opened -> {
              connection.complete(opened);
              return this;
            },
            () -> connection.cancel(false));
    gateway.loop.runAndWait(
        () ->
            lifecycle.connect(
                gateway.address,
                channel ->
                    channel
                        .pipeline()
                        .addLast(
                            new Http2ClientSession(
                                gateway.loop,
                                channel,
                                lifecycle,
                                "localhost",
                                TestGateway.INVENTORY,
                                TestGateway.SHADOW_TRAINS,
                                callId -> true))));
    connection.join();
  }

  @Test
  void serverAdoptsTheIntervalOfItsClient() throws Exception {
    var session = (Http2ClientSession) connection.join();
    long startNanos = System.nanoTime();
    gateway.loop.runAndWait(() -> session.writer.writeInterval(MILLISECONDS.toNanos(100)));
    for (int callId = 1; callId <= 3; callId++) {
      sendAndAnswer(callId);
      assertThat(outcomes.take()).isEqualTo(Refusal.SHED);
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(150));
  }

  @Test
  void clientKeepsItsConnectionWhileTheServerRaisesItsInterval() throws Exception {
    gateway.loop.runAndWait(
        () -> gateway.faults.setConditions(LinkConditions.ofPackets(PacketConditions.ofLoss(0.1))));
    int callCount = 60;
    for (int callId = 1; callId <= callCount; callId++) {
      sendAndAnswer(callId);
      Thread.sleep(3);
    }
    for (int index = 0; index < callCount; index++) {
      assertThat(outcomes.take()).isEqualTo(Refusal.SHED);
    }
  }

  @Override
  public void onFrame(Frame frame) {
    outcomes.add(frame.message());
  }

  @Override
  public void onClose() {
    outcomes.add("closed");
  }

  private void sendAndAnswer(long callId) throws InterruptedException {
    var request =
        new Frame.Request(
            callId, System.nanoTime(), 0, MINUTES.toNanos(1), 0, false, new ReadAvailability(7));
    gateway.loop.runAndWait(() -> connection.join().send(request));
    gateway.answerCall(Refusal.SHED);
  }
}
