package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.RiderHandler;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A booking arrives while the reads of many HTTP/1.1 connections are being executed. */
@Timeout(60)
class Http1TurnsTest {
  private static final int CONNECTION_COUNT = 400;
  private static final long STALL_MILLIS = 600;
  private static final String READ = "GET /v1/trains/1/days/1/availability HTTP/1.1\r\n\r\n";
  private static final String BOOKING =
      "PUT /v1/trains/1/days/1/bookings/a HTTP/1.1\r\ncontent-length: 11\r\n\r\n{\"rider\":1}";

  private final TestGateway gateway = new TestGateway();
  private final List<Socket> sockets = new ArrayList<>();
  private final List<Message> executed = new CopyOnWriteArrayList<>();
  private final List<Long> startTimes = new CopyOnWriteArrayList<>();
  private volatile boolean isMeasuring;

  /** The handler stalls after this many measured requests, unless it is 0. */
  private volatile int stalledRequestCount;

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    gateway.close();
  }

  @Test
  void servesTheBookingBeforeMostReadsWithAdmission() throws Exception {
    assertThat(countReadsBeforeBooking(MINUTES.toNanos(1))).isLessThanOrEqualTo(256);
  }

  @Test
  void servesInOrderOfArrivalWithoutAdmission() throws Exception {
    assertThat(countReadsBeforeBooking(Long.MAX_VALUE)).isGreaterThan(CONNECTION_COUNT - 10);
  }

  @Test
  void doesNotCountTheWaitForATurnAgainstAReadWithoutATimeout() throws Exception {
    stalledRequestCount = CONNECTION_COUNT - 50;
    countReadsBeforeBooking(MINUTES.toNanos(1));

    long lastStartNanos = startTimes.get(startTimes.size() - 1);
    assertThat(lastStartNanos - startTimes.get(stalledRequestCount - 1))
        .isGreaterThan(MILLISECONDS.toNanos(STALL_MILLIS / 2));
  }

  private long countReadsBeforeBooking(long maxAcceptWaitNanos) throws Exception {
    RiderHandler handler =
        new RiderHandler() {
          @Override
          public long getMaxAcceptWaitNanos() {
            return maxAcceptWaitNanos;
          }

          @Override
          public void handle(Message request, RequestContext context, Responder responder) {
            executed.add(request);
            if (isMeasuring) {
              startTimes.add(context.deadline().getStartNanos());
              if (startTimes.size() == stalledRequestCount) {
                LockSupport.parkNanos(MILLISECONDS.toNanos(STALL_MILLIS));
              }
            }
            responder.reply(Refusal.UNAVAILABLE);
          }
        };
    InetSocketAddress address =
        gateway.listen(
            new RiderApi(TestGateway.INVENTORY, TestGateway.SHADOW_TRAINS, handler),
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    for (int index = 0; index <= CONNECTION_COUNT; index++) {
      sockets.add(new Socket(address.getAddress(), address.getPort()));
      sendRequest(index, READ);
      readResponse(index);
    }
    executed.clear();
    isMeasuring = true;

    Semaphore stalled = new Semaphore(0);
    Semaphore resumed = new Semaphore(0);
    gateway.loop.execute(
        () -> {
          stalled.release();
          resumed.acquireUninterruptibly();
        });
    stalled.acquire();
    try {
      for (int index = 0; index <= CONNECTION_COUNT; index++) {
        sendRequest(index, index < CONNECTION_COUNT ? READ : BOOKING);
      }
    } finally {
      resumed.release();
    }
    for (int index = 0; index <= CONNECTION_COUNT; index++) {
      readResponse(index);
    }
    return executed.stream().takeWhile(request -> !(request instanceof BookSeat)).count();
  }

  private void sendRequest(int index, String text) throws IOException {
    sockets.get(index).getOutputStream().write(text.getBytes(US_ASCII));
  }

  private void readResponse(int index) throws IOException {
    assertThat(sockets.get(index).getInputStream().read(new byte[4096])).isPositive();
  }
}
