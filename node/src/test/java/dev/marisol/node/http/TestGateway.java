package dev.marisol.node.http;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.settings.Inventory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** The rider API on a loopback port, in front of a gateway whose replies the test supplies. */
final class TestGateway implements AutoCloseable {
  static final Inventory INVENTORY = new Inventory(20, 5, 12);
  static final ShadowTrains SHADOW_TRAINS = ShadowTrains.deriveFrom("token");

  /** Exceeds the default staleness bound of 2 s after {@link #sleepUntilStale}. */
  static final Availability NEARLY_STALE_AVAILABILITY =
      new Availability(SeatMap.createEmpty(INVENTORY.seats()), Duration.ofMillis(1700).toNanos());

  final NettyEventLoop loop = NettyEventLoop.start("test", new PollSchedule(400_000, List.of(0L)));
  final NetworkFaults faults = new NetworkFaults(loop);
  final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  final RiderApi api =
      new RiderApi(
          INVENTORY,
          SHADOW_TRAINS,
          (request, context, responder) -> calls.add(new Call(request, context, responder)));
  final InetSocketAddress address = listen(api, HttpLimits.REQUEST_TIMEOUT_NANOS);

  record Call(Message request, RequestContext context, Responder responder) {}

  InetSocketAddress listen(HttpHandler handler, long requestTimeoutNanos) {
    return listen(
        handler,
        requestTimeoutNanos,
        new ConnectionTable(HttpLimits.MAX_CONNECTIONS, HttpLimits.MAX_BUFFERED_BYTES));
  }

  InetSocketAddress listen(HttpHandler handler, long requestTimeoutNanos, ConnectionTable table) {
    HttpServer server = new HttpServer(loop, faults, handler, requestTimeoutNanos, table);
    return server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).join();
  }

  /** Waits for the next call and answers it. */
  Call answerCall(Message reply) throws InterruptedException {
    Call call = calls.take();
    loop.runAndWait(() -> call.responder().reply(reply));
    return call;
  }

  static void sleepUntilStale() {
    try {
      Thread.sleep(350);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
