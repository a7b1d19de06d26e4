package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each address has a scripted client, which replies with the address. No socket is opened. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AddressBalancerTest {
  private static final String FIRST = "127.0.0.2";
  private static final String SECOND = "127.0.0.3";
  private static final String IPV6 = "0:0:0:0:0:0:0:1";

  private record Text(String value) implements Message {}

  private final NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE);
  private final Map<String, CallFailure> failuresByAddress = new ConcurrentHashMap<>();
  private final AtomicInteger lookupCount = new AtomicInteger();
  private volatile List<String> addresses = List.of(FIRST, IPV6, SECOND);
  private final Caller balancer =
      new AddressBalancer(
          loop,
          InetSocketAddress.createUnresolved("fares.test", 80),
          this::resolveName,
          this::createClient);

  @AfterEach
  void closeLoop() throws InterruptedException {
    loop.close();
  }

  @Test
  void spreadsCallsOverTheAddressesOfOneIpVersion() {
    assertThat(sendCalls(4)).containsExactly(FIRST, SECOND, FIRST, SECOND);
  }

  @Test
  void triesTheOtherAddressesIfNoConnectionOpens() {
    failuresByAddress.put(FIRST, CallFailure.NOT_SENT);
    assertThat(sendCalls(2)).containsOnly(SECOND);
    failuresByAddress.put(SECOND, CallFailure.NOT_SENT);
    assertThat(sendCalls(2)).containsOnly(IPV6);
    failuresByAddress.put(IPV6, CallFailure.NO_LOCAL_SOCKET);
    assertThat(sendCalls(2)).containsOnly("NOT_SENT");
  }

  @Test
  void repeatsNoRequestThatMayHaveBeenSent() {
    failuresByAddress.put(FIRST, CallFailure.CONNECTION_LOST);
    assertThat(sendCalls(2)).containsExactly("CONNECTION_LOST", SECOND);
  }

  @Test
  void followsTheNameAndKeepsItsAddressesWhileLookupsFail() {
    addresses = List.of("127.0.0.4");
    while (!sendCalls(1).equals(addresses)) {
      Thread.onSpinWait();
    }
    addresses = List.of();
    int endCount = lookupCount.get() + 2;
    while (lookupCount.get() < endCount) {
      assertThat(sendCalls(1)).containsOnly("127.0.0.4");
    }
  }

  private InetAddress[] resolveName(String hostName) throws UnknownHostException {
    lookupCount.incrementAndGet();
    List<String> literals = addresses;
    if (literals.isEmpty()) {
      throw new UnknownHostException(hostName);
    }
    InetAddress[] resolved = new InetAddress[literals.size()];
    for (int index = 0; index < resolved.length; index++) {
      resolved[index] = InetAddress.getByName(literals.get(index));
    }
    return resolved;
  }

  private Caller createClient(InetSocketAddress address) {
    String literal = address.getAddress().getHostAddress();
    return (request, context, timeoutNanos, handler) -> {
      if (failuresByAddress.containsKey(literal)) {
        handler.failLater(loop, failuresByAddress.get(literal));
      } else {
        loop.execute(() -> handler.onReply(new Text(literal)));
      }
    };
  }

  private List<String> sendCalls(int callCount) {
    return Stream.generate(this::sendCall).limit(callCount).toList();
  }

  private String sendCall() {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    ReplyHandler handler =
        ReplyHandler.of(
            reply -> outcome.complete(((Text) reply).value()),
            failure -> outcome.complete(failure.name()));
    loop.execute(
        () ->
            balancer.call(
                new Text(""), RequestContext.DEFAULT, Duration.ofSeconds(1).toNanos(), handler));
    return outcome.join();
  }
}
