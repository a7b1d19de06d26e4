package dev.marisol.examples.seats;

import com.netflix.concurrency.limits.Limiter;
import com.netflix.concurrency.limits.limit.Gradient2Limit;
import com.netflix.concurrency.limits.limiter.SimpleLimiter;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Optional;
import org.springframework.context.annotation.Profile;
import org.springframework.stereotype.Component;

/** For comparison: Netflix's Gradient2 limiter with its defaults. */
@Component
@Profile("netflix")
final class NetflixFilter implements Filter {
  private final Limiter<String> limiter =
      SimpleLimiter.newBuilder().limit(Gradient2Limit.newDefault()).build();

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Optional<Limiter.Listener> listener = limiter.acquire("");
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
