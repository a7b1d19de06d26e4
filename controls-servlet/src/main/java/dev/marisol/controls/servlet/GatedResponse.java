package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * The response that the application sees. Once its {@link ResponseOutcome} replaces it, it drops
 * the application's status, headers and body, which describe an error that did not happen. After a
 * status or any output, no connection of the request is shed. It also pauses the permit during each
 * write, which may wait for the client.
 */
final class GatedResponse extends HttpServletResponseWrapper {
  /** A call of the container's response. */
  @FunctionalInterface
  private interface Output {
    void write() throws IOException;
  }

  private final HttpServletRequest request;
  private final ResponseOutcome outcome;

  /** Null if an outer wrapper pauses the permit. */
  private final @Nullable Permit permit;

  private @Nullable GatedStream stream;
  private @Nullable GatedWriter writer;

  GatedResponse(
      HttpServletRequest request,
      HttpServletResponse response,
      ResponseOutcome outcome,
      @Nullable Permit permit) {
    super(response);
    this.request = request;
    this.outcome = outcome;
    this.permit = permit;
  }

  /** Returns whether an outer filter or an earlier dispatch has wrapped {@code response}. */
  static boolean isGated(ServletResponse response) {
    return response instanceof GatedResponse
        || (response instanceof ServletResponseWrapper wrapper && isGated(wrapper.getResponse()));
  }

  private void changeHead(Runnable change) {
    if (!outcome.isReplaced()) {
      change.run();
    }
  }

  /** A session filter sends a rotated id only on its way out, and the client must learn it. */
  private void changeHeader(String name, Runnable change) {
    if (!outcome.isReplaced() || (outcome.isUnwinding() && !ProblemWriter.isBodyHeader(name))) {
      change.run();
    }
  }

  private void writeOutput(Output output) throws IOException {
    outcome.record.markResponseCommitted();
    if (outcome.isReplaced()) {
      return;
    }
    if (permit == null) {
      output.write();
      return;
    }
    permit.pause();
    try {
      output.write();
    } finally {
      permit.resume();
    }
  }

  /**
   * Security frameworks report a refused lookup of a user as wrong credentials. These two statuses
   * say that the request was not executed, so they cannot be the answer of a fallback that was.
   */
  private void recordStatus(int status) {
    if (status == SC_UNAUTHORIZED || status == SC_FORBIDDEN) {
      outcome.record.recordAuthenticationFailure();
    }
    outcome.record.markResponseCommitted();
  }

  /** A form login reports its failure by a redirect, and keeps the exception in the session. */
  private void writeRedirect(Output redirect) throws IOException {
    HttpSession session = outcome.record.hasNotedException() ? request.getSession(false) : null;
    if (session != null) {
      for (String name : Collections.list(session.getAttributeNames())) {
        if (session.getAttribute(name) instanceof Throwable failure
            && ShedException.findReason(failure) != null) {
          outcome.record.recordAuthenticationFailure();
          session.removeAttribute(name);
        }
      }
    }
    writeOutput(redirect);
  }

  @Override
  public void setStatus(int status) {
    recordStatus(status);
    changeHead(() -> super.setStatus(status));
  }

  @Override
  public void addCookie(Cookie cookie) {
    changeHeader("Set-Cookie", () -> super.addCookie(cookie));
  }

  @Override
  public void setHeader(String name, String value) {
    changeHeader(name, () -> super.setHeader(name, value));
  }

  @Override
  public void addHeader(String name, String value) {
    changeHeader(name, () -> super.addHeader(name, value));
  }

  @Override
  public void setIntHeader(String name, int value) {
    changeHead(() -> super.setIntHeader(name, value));
  }

  @Override
  public void addIntHeader(String name, int value) {
    changeHead(() -> super.addIntHeader(name, value));
  }

  @Override
  public void setDateHeader(String name, long value) {
    changeHead(() -> super.setDateHeader(name, value));
  }

  @Override
  public void addDateHeader(String name, long value) {
    changeHead(() -> super.addDateHeader(name, value));
  }

  @Override
  public void setContentType(String type) {
    changeHead(() -> super.setContentType(type));
  }

  @Override
  public void setContentLength(int length) {
    changeHead(() -> super.setContentLength(length));
  }

  @Override
  public void setContentLengthLong(long length) {
    changeHead(() -> super.setContentLengthLong(length));
  }

  @Override
  public void reset() {
    changeHead(() -> super.reset());
  }

  /** A forward begins with this call, and ends the response without passing this wrapper. */
  @Override
  public void resetBuffer() {
    outcome.record.markResponseCommitted();
    changeHead(() -> super.resetBuffer());
  }

  @Override
  public void sendError(int status) throws IOException {
    recordStatus(status);
    writeOutput(() -> super.sendError(status));
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    recordStatus(status);
    writeOutput(() -> super.sendError(status, message));
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    writeRedirect(() -> super.sendRedirect(location));
  }

  // A container of Servlet 6.0 lacks the next three methods, and nothing calls them there.

  @Override
  public void sendRedirect(String location, int status) throws IOException {
    writeRedirect(() -> super.sendRedirect(location, status));
  }

  @Override
  public void sendRedirect(String location, boolean clearsBuffer) throws IOException {
    writeRedirect(() -> super.sendRedirect(location, clearsBuffer));
  }

  @Override
  public void sendRedirect(String location, int status, boolean clearsBuffer) throws IOException {
    writeRedirect(() -> super.sendRedirect(location, status, clearsBuffer));
  }

  @Override
  public void flushBuffer() throws IOException {
    writeOutput(() -> super.flushBuffer());
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    OutputStream target =
        outcome.isReplaced() ? OutputStream.nullOutputStream() : super.getOutputStream();
    if (stream == null || stream.target != target) {
      stream = new GatedStream(target);
    }
    return stream;
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    if (outcome.isReplaced()) {
      return new PrintWriter(Writer.nullWriter());
    }
    PrintWriter target = super.getWriter();
    if (writer == null || writer.target != target) {
      writer = new GatedWriter(target);
    }
    return writer;
  }

  private final class GatedStream extends ServletOutputStream {
    final OutputStream target;

    GatedStream(OutputStream target) {
      this.target = target;
    }

    @Override
    public boolean isReady() {
      return !(target instanceof ServletOutputStream container) || container.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      if (target instanceof ServletOutputStream container) {
        container.setWriteListener(listener);
      }
    }

    /** A container may encode text with the response's charset. */
    @Override
    public void print(String text) throws IOException {
      if (target instanceof ServletOutputStream container) {
        writeOutput(() -> container.print(text));
      }
    }

    @Override
    public void write(int value) throws IOException {
      writeOutput(() -> target.write(value));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      writeOutput(() -> target.write(bytes, offset, length));
    }

    @Override
    public void flush() throws IOException {
      writeOutput(() -> target.flush());
    }

    @Override
    public void close() throws IOException {
      writeOutput(() -> target.close());
    }
  }

  private final class GatedWriter extends PrintWriter {
    final PrintWriter target;

    GatedWriter(PrintWriter target) {
      super(
          new Writer() {
            @Override
            public void write(char[] characters, int offset, int length) throws IOException {
              writeOutput(() -> target.write(characters, offset, length));
            }

            @Override
            public void flush() throws IOException {
              writeOutput(() -> target.flush());
            }

            @Override
            public void close() throws IOException {
              writeOutput(() -> target.close());
            }
          });
      this.target = target;
    }

    /** The container's writer keeps the error of a client that has disconnected. */
    @Override
    public boolean checkError() {
      return super.checkError() || (!outcome.isReplaced() && target.checkError());
    }
  }
}
