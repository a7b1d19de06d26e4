package dev.marisol.testbed.hosts;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The runners of several hosts, each connected to every other. There is no coordinator: each sends
 * its value for a key to all, and repeats it until it is acknowledged. A host that is silent while
 * another waits for it is lost for the rest of the run. Confined to its event loop.
 */
public final class NetworkHostGroup implements HostGroup {
  private static final long RESEND_INTERVAL_NANOS = 250_000_000L;
  private static final String JOIN_KEY = "join";

  private final NettyEventLoop loop;
  private final HostList hosts;
  private final NettyTransport transport;
  private final BiConsumer<String, String> onHostLost;
  private final Timeouts timeouts;
  private final List<RemoteHost> remotes = new ArrayList<>();
  private final Map<String, Agreement> agreementsByKey = new HashMap<>();
  private boolean hasJoined;

  /**
   * How long a host may be silent.
   *
   * @param join before the run, when the user may still be starting the command on other hosts
   * @param silence during the run; a network partition that is shorter only delays the others
   */
  record Timeouts(Duration join, Duration silence) {}

  /** Creates a group that reports the name of each lost host, and why, to {@code onHostLost}. */
  public NetworkHostGroup(
      NettyEventLoop loop, HostList hosts, String token, BiConsumer<String, String> onHostLost) {
    this(
        loop,
        hosts,
        token,
        onHostLost,
        new Timeouts(Duration.ofSeconds(120), Duration.ofSeconds(30)));
  }

  NetworkHostGroup(
      NettyEventLoop loop,
      HostList hosts,
      String token,
      BiConsumer<String, String> onHostLost,
      Timeouts timeouts) {
    this.loop = loop;
    this.hosts = hosts;
    this.onHostLost = onHostLost;
    this.timeouts = timeouts;
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String name : hosts.names()) {
      addresses.add(new InetSocketAddress(name, hosts.getRunnerPort(addresses.size())));
    }
    var bindAddress =
        new InetSocketAddress(hosts.bindHost(), hosts.getRunnerPort(hosts.localIndex()));
    var settings =
        new NettyTransport.Settings(
            hosts.localIndex(), addresses.size(), bindAddress, addresses::get, token);
    transport = new NettyTransport(loop, Announcement.CODEC, new NetworkFaults(loop), settings);
  }

  /** Completes when every host runs the same command, and fails if one does not appear. */
  public CompletableFuture<Void> joinHosts() {
    new RpcServer(loop, this::receiveAnnouncement, () -> 0).listen(transport);
    for (int index = 0; index < hosts.names().size(); index++) {
      if (index != hosts.localIndex()) {
        remotes.add(new RemoteHost(index));
      }
    }
    return waitForHosts(JOIN_KEY)
        .thenCompose(
            value -> {
              List<String> missingNames =
                  remotes.stream()
                      .filter(remote -> remote.isLost)
                      .map(RemoteHost::getName)
                      .toList();
              hasJoined = missingNames.isEmpty();
              String message =
                  "%s did not join within %d s; every host needs the same command, scenario and token"
                      .formatted(String.join(", ", missingNames), timeouts.join().toSeconds());
              return hasJoined
                  ? Futures.getCompleted()
                  : CompletableFuture.failedFuture(new IOException(message));
            });
  }

  /** Completes when this host's last values have had time to reach the others. */
  public CompletableFuture<Void> leaveHosts() {
    return Futures.sleep(loop, 4 * RESEND_INTERVAL_NANOS);
  }

  @Override
  public CompletableFuture<Long> agreeOnMaximum(String key, long localValue) {
    Announcement announcement = new Announcement(hosts.localIndex(), key, localValue);
    Agreement agreement = getAgreement(key);
    remotes.forEach(remote -> new Delivery(remote, announcement, agreement).sendAnnouncement());
    agreement.addValue(announcement);
    return agreement.result;
  }

  private void receiveAnnouncement(Message message, RequestContext context, Responder responder) {
    Announcement announcement = (Announcement) message;
    // Until it has joined, a runner acknowledges only joins, so a restarted one counts as silent.
    responder.reply(hasJoined ? announcement : new Announcement(hosts.localIndex(), JOIN_KEY, 0));
    getAgreement(announcement.key()).addValue(announcement);
  }

  private Agreement getAgreement(String key) {
    return agreementsByKey.computeIfAbsent(key, newKey -> new Agreement());
  }

  /** Another host's runner. */
  private final class RemoteHost {
    private final int index;
    private final RpcClient client;
    private boolean isLost;

    RemoteHost(int index) {
      this.index = index;
      client =
          new RpcClient(
              loop, transport, new SplittableRandom(index), index, new RpcClient.Listener() {});
    }

    String getName() {
      return "host " + index + " (" + hosts.names().get(index) + ")";
    }

    void markLost() {
      isLost = true;
      if (hasJoined) {
        onHostLost.accept(getName(), "no reply for " + timeouts.silence().toSeconds() + " s");
      }
      List.copyOf(agreementsByKey.values()).forEach(Agreement::completeIfFull);
    }
  }

  /** The values that have arrived for one key. */
  private final class Agreement {
    private final Map<Integer, Long> valuesByHost = new HashMap<>();
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    void addValue(Announcement announcement) {
      valuesByHost.put(announcement.hostIndex(), announcement.value());
      completeIfFull();
    }

    void completeIfFull() {
      if (valuesByHost.containsKey(hosts.localIndex())
          && remotes.stream()
              .allMatch(remote -> remote.isLost || valuesByHost.containsKey(remote.index))) {
        result.complete(Collections.max(valuesByHost.values()));
      }
    }
  }

  /**
   * Repeats one announcement to one remote end, and so also probes a remote end whose value is
   * missing.
   */
  private final class Delivery implements ReplyHandler {
    private final RemoteHost remote;
    private final Announcement announcement;
    private final Agreement agreement;
    private final long timeoutNanos = (hasJoined ? timeouts.silence() : timeouts.join()).toNanos();
    private long lastReplyNanos = loop.nanoTime();
    private boolean isAcknowledged;

    Delivery(RemoteHost remote, Announcement announcement, Agreement agreement) {
      this.remote = remote;
      this.announcement = announcement;
      this.agreement = agreement;
    }

    void sendAnnouncement() {
      if (remote.isLost || (isAcknowledged && agreement.valuesByHost.containsKey(remote.index))) {
        return;
      }
      long nowNanos = loop.nanoTime();

      long remainingNanos = lastReplyNanos + timeoutNanos - nowNanos;
      if (remainingNanos > 0) {
        remote.client.call(announcement, RequestContext.DEFAULT, remainingNanos, this);
      } else {
        remote.markLost();
      }
    }

    @Override
    public void onReply(Message reply) {
      if (((Announcement) reply).key().equals(announcement.key())) {
        isAcknowledged = true;
        if (hasJoined) {
          lastReplyNanos = loop.nanoTime();
        }
      }
      loop.schedule(RESEND_INTERVAL_NANOS, this::sendAnnouncement);
    }

    @Override
    public void onFailure(CallFailure failure) {
      loop.schedule(RESEND_INTERVAL_NANOS, this::sendAnnouncement);
    }
  }
}
