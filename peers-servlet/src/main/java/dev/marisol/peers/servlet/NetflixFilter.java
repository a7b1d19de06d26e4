package dev.marisol.peers.servlet;

import com.netflix.concurrency.limits.Limit;
import com.netflix.concurrency.limits.Limiter;
import com.netflix.concurrency.limits.limiter.SimpleLimiter;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Optional;

/** Answers the requests that exceed one of Netflix's concurrency limits with an empty 429. */
public final class NetflixFilter implements Filter {
  private final Limiter<ServletRequest> limiter;

  /** Creates a filter that enforces {@code limit}, and reports each request's latency to it. */
  public NetflixFilter(Limit limit) {
    this.limiter = SimpleLimiter.newBuilder().limit(limit).build();
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Optional<Limiter.Listener> listener = limiter.acquire(request);
    if (listener.isEmpty()) {
      ((HttpServletResponse) response).setStatus(429);
      return;
    }
    try {
      chain.doFilter(request, response);
    } finally {
      listener.get().onSuccess();
    }
  }
}
