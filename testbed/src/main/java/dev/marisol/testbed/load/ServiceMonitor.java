package dev.marisol.testbed.load;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.scenario.ExpectedResponse;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Creates one event loop's clients of a user's service, and observes all of their attempts, those
 * of the warm-up too. Confined to the loop.
 */
public final class ServiceMonitor implements Closeable {
  /** Matches the files with the ids of the answered critical requests. An id may be repeated. */
  public static final String ID_FILE_GLOB = "answered-ids-*.txt";

  /** The file with all those ids, which is written just before {@code service.verify} runs. */
  public static final String MERGED_ID_FILE_NAME = "answered-ids.txt";

  private final Function<URI, Caller> clientFactory;
  private final List<Caller> clients;
  private final Writer answeredIds;
  private final Map<String, Long> failureCountsByLabel = new HashMap<>();

  /** Writes ids only for {@code service.verify}, to a file with {@code loopName} in its name. */
  public ServiceMonitor(NettyEventLoop loop, Scenario scenario, Path runDirectory, String loopName)
      throws IOException {
    ServiceSpec service = Objects.requireNonNull(scenario.service());
    boolean checksBodies =
        service.listAllRequests().stream()
            .anyMatch(kind -> kind.expected().body().hasChecks() || !kind.extractions().isEmpty());
    int maxBodyBytes = checksBodies ? ExpectedResponse.MAX_BODY_BYTES : 0;
    Scenario.Rider.Protocol protocol = scenario.rider().protocol();
    clientFactory =
        url -> observeClient(ServiceClients.createClient(loop, url, protocol, maxBodyBytes));
    clients = service.urls().stream().map(clientFactory).toList();
    Path idFile = runDirectory.resolve(ID_FILE_GLOB.replace("*", loopName));
    OutputStream output =
        service.verify().isEmpty()
            ? OutputStream.nullOutputStream()
            : new BackgroundOutputStream(Files.newOutputStream(idFile), "answered-ids");
    answeredIds = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.US_ASCII));
  }

  /** Returns the client of each URL, in their order. */
  public List<Caller> getClients() {
    return clients;
  }

  /** Returns a client of a proxy of the service. */
  public Caller createClient(URI proxyUrl) {
    return clientFactory.apply(proxyUrl);
  }

  private Caller observeClient(Caller client) {
    return (request, context, timeoutNanos, handler) ->
        client.call(
            request, context, timeoutNanos, new Observer((ServiceRequest) request, handler));
  }

  /** Returns the attempts without an answer, by {@link ServiceResponse#getLabel label}. */
  Map<String, Long> getFailureCounts() {
    return Map.copyOf(failureCountsByLabel);
  }

  void clearFailureCounts() {
    failureCountsByLabel.clear();
  }

  /** A repeated call has no effect. */
  @Override
  public void close() {
    try {
      answeredIds.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the file of answered ids", e);
    }
  }

  private void writeId(long id) {
    try {
      answeredIds.write(id + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the answered id " + id, e);
    }
  }

  private final class Observer implements ReplyHandler {
    private final ServiceRequest request;
    private final ReplyHandler handler;

    Observer(ServiceRequest request, ReplyHandler handler) {
      this.request = request;
      this.handler = handler;
    }

    @Override
    public void onReply(Message message) {
      ServiceReply reply = (ServiceReply) message;
      if (reply.isAnswer()
          && request.kind().critical()
          && request.rules().stage() != ServiceResponse.Stage.LOGIN) {
        writeId(request.id());
      } else if (!reply.isAnswer() && !reply.details().isIntermediate()) {
        failureCountsByLabel.merge(reply.getLabel(), 1L, Long::sum);
      }
      handler.onReply(reply);
    }

    @Override
    public void onFailure(CallFailure failure) {
      String label = ServiceResponse.NONE.getLabel(ReplyClassifier.classifyFailure(failure));
      failureCountsByLabel.merge(label, 1L, Long::sum);
      handler.onFailure(failure);
    }
  }
}
