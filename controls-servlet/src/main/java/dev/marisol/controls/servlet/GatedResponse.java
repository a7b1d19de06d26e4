package dev.marisol.controls.servlet;

import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The response that the application sees. Once the request's {@link ShedRecord} holds a shed, it
 * drops the application's status, headers and body, which describe an error that did not happen,
 * and sends the shed instead. It also pauses the permit during each write, which may wait for the
 * client.
 */
final class GatedResponse extends HttpServletResponseWrapper {
  /** A call of the container's response. */
  @FunctionalInterface
  private interface Output {
    void write() throws IOException;
  }

  final ShedRecord shedRecord = new ShedRecord();
  private final HttpServletRequest request;

  /** Not {@link #getResponse}, which a container replaces during an include. */
  private final HttpServletResponse original;

  private final ShedResponder responder;
  private final Permit permit;
  private final AtomicBoolean isShedSent = new AtomicBoolean();
  private volatile boolean isDispatching;
  private @Nullable GatedStream stream;
  private @Nullable GatedWriter writer;

  GatedResponse(
      HttpServletRequest request,
      HttpServletResponse response,
      ShedResponder responder,
      Permit permit) {
    super(response);
    this.request = request;
    this.original = response;
    this.responder = responder;
    this.permit = permit;
  }

  /** Returns the wrapper that an outer filter or an earlier dispatch added to {@code response}. */
  static @Nullable GatedResponse findWrapper(ServletResponse response) {
    if (response instanceof GatedResponse gated) {
      return gated;
    }
    return response instanceof ServletResponseWrapper wrapper
        ? findWrapper(wrapper.getResponse())
        : null;
  }

  /** Returns whether a dispatch of the request is inside the outermost filter. */
  boolean isDispatching() {
    return isDispatching;
  }

  void beginDispatch() {
    isDispatching = true;
  }

  /** Sends the recorded shed, if there is one. */
  void endDispatch() {
    isDispatching = false;
    var unused = isShed();
  }

  /**
   * Returns whether the request is shed. Outside a dispatch it also sends the shed, because an
   * asynchronous request may complete without passing the filter again.
   */
  private boolean isShed() {
    ShedReason reason = shedRecord.getReason();
    if (reason != null && !isDispatching && !isShedSent.getAndSet(true)) {
      if (original.isCommitted()) {
        // The application bypassed this wrapper. The exception aborts its incomplete response.
        throw new ShedException(reason);
      }
      try {
        ProblemWriter.discardBody(original);
        responder.sendResponse(request, original, reason);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return reason != null || isShedSent.get();
  }

  private void changeHead(Runnable change) {
    if (!isShed()) {
      change.run();
    }
  }

  private void writeOutput(Output output) throws IOException {
    if (!isShed()) {
      permit.pause();
      try {
        output.write();
      } finally {
        permit.resume();
      }
      if (original.isCommitted()) {
        shedRecord.markResponseCommitted();
      }
    }
  }

  @Override
  public void setStatus(int status) {
    changeHead(() -> super.setStatus(status));
  }

  @Override
  public void addCookie(Cookie cookie) {
    changeHead(() -> super.addCookie(cookie));
  }

  @Override
  public void setHeader(String name, String value) {
    changeHead(() -> super.setHeader(name, value));
  }

  @Override
  public void addHeader(String name, String value) {
    changeHead(() -> super.addHeader(name, value));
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

  @Override
  public void resetBuffer() {
    changeHead(() -> super.resetBuffer());
  }

  @Override
  public void sendError(int status) throws IOException {
    writeOutput(() -> super.sendError(status));
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    writeOutput(() -> super.sendError(status, message));
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    writeOutput(() -> super.sendRedirect(location));
  }

  @Override
  public void flushBuffer() throws IOException {
    writeOutput(() -> super.flushBuffer());
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    OutputStream target = isShed() ? OutputStream.nullOutputStream() : super.getOutputStream();
    if (stream == null || stream.target != target) {
      stream = new GatedStream(target);
    }
    return stream;
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    if (isShed()) {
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
      return super.checkError() || (!isShed() && target.checkError());
    }
  }
}
