package dev.marisol.controls.servlet;

import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/**
 * Tells the {@link AdmissionFilter} that the handler has answered, before the filters between the
 * two learn it. Put it after a filter that makes a query at that moment, as Spring Session does to
 * save a session. That query could otherwise shed a request whose handler has run to its end. The
 * headers that such a filter adds on its way out are kept in a shed, such as a new session id.
 */
public final class CompletionFilter extends HttpFilter {
  private static final long serialVersionUID = 1;

  /** Creates the filter, which has no effect outside an {@link AdmissionFilter}. */
  public CompletionFilter() {}

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    ResponseOutcome outcome = ResponseOutcome.find(request);
    if (outcome == null) {
      chain.doFilter(request, response);
      return;
    }
    try {
      chain.doFilter(
          request,
          response instanceof GatedResponse
              ? response
              : new GatedResponse(request, response, outcome, /* permit= */ null));
    } catch (IOException | ServletException | RuntimeException failure) {
      outcome.record.markResponseCommitted();
      throw failure;
    } finally {
      outcome.beginUnwinding();
    }
    if (!request.isAsyncStarted()) {
      outcome.record.markExecuted();
    }
  }
}
