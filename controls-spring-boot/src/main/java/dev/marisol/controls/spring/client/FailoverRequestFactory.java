package dev.marisol.controls.spring.client;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpMethod;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestFactory;

/**
 * Gives a {@code RestClient} or a {@code RestTemplate} the deadline of the current {@link
 * RequestContext}, retries within a {@link RetryBudget}, and failover between replicas. Bodies are
 * held in memory. Thread-safe.
 */
public final class FailoverRequestFactory implements ClientHttpRequestFactory {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  private final RetryBudget budget;
  private final Duration timeout;
  private final HttpStacks stacks;

  private FailoverRequestFactory(Builder builder) {
    HttpClient client =
        builder.client != null
            ? builder.client
            : HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    budget = builder.budget;
    timeout = builder.timeout;
    stacks = new HttpStacks(client, budget, builder.replicas);
  }

  /** Returns a builder. The factory records its requests in {@code budget}, and spends it. */
  public static Builder builder(RetryBudget budget) {
    return new Builder(budget);
  }

  @Override
  public ClientHttpRequest createRequest(URI uri, HttpMethod method) {
    return new BufferedRequest(uri, method, this::sendRequest);
  }

  private HttpResponse<byte[]> sendRequest(HttpRequest request) throws IOException {
    RequestContext context = RequestContext.getCurrent();
    Deadline ownDeadline = Deadline.after(timeout);
    if (ownDeadline.getTimeoutNanos() < context.deadline().getRemainingNanos()) {
      context = context.withDeadline(ownDeadline);
    }
    if (context.deadline().isExpired()) {
      throw new HttpTimeoutException("the deadline expired before the request was sent");
    }
    if (!context.isRetry()) {
      budget.recordRequest();
    }
    HttpCall call = new HttpCall(request);
    return call.execute(stacks.createClient(call), context);
  }

  /** Configures a {@link FailoverRequestFactory}. Not thread-safe. */
  public static final class Builder {
    private final RetryBudget budget;
    private Duration timeout = ChronoUnit.FOREVER.getDuration();
    private List<URI> replicas = List.of();
    private @Nullable HttpClient client;

    private Builder(RetryBudget budget) {
      this.budget = budget;
    }

    /**
     * Limits each call, with its retries and the response's body. By default only the current
     * deadline does.
     */
    public Builder timeout(Duration timeout) {
      if (timeout.isNegative() || timeout.isZero()) {
        throw new IllegalArgumentException("timeout must be positive, got " + timeout);
      }
      this.timeout = timeout;
      return this;
    }

    /**
     * Sets the origins of equivalent servers, such as {@code http://fares-1:8080}. A request to any
     * of them goes to whichever is healthy, and a request to another origin goes there.
     */
    public Builder replicas(List<URI> origins) {
      origins.forEach(Builder::validateOrigin);
      replicas = List.copyOf(origins);
      return this;
    }

    private static void validateOrigin(URI origin) {
      if (origin.getHost() == null || !origin.toString().matches("https?://[^/?#@]+/?")) {
        throw new IllegalArgumentException(
            "a replica must be an origin such as http://fares-1:8080, with no user or path, got "
                + origin.toString().replaceFirst("//.*@", "//"));
      }
    }

    /** Sets the client, for TLS or a proxy. The default uses HTTP/1.1, and connects within 3 s. */
    public Builder httpClient(HttpClient client) {
      this.client = client;
      return this;
    }

    /** Returns the factory. */
    public FailoverRequestFactory build() {
      return new FailoverRequestFactory(this);
    }
  }
}
