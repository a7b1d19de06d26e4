package dev.marisol.controls.spring.client;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Set;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.client.AbstractClientHttpRequest;
import org.springframework.http.client.ClientHttpResponse;

/** Translates between Spring's messages and the JDK's. The body is kept, so it can be retried. */
final class BufferedRequest extends AbstractClientHttpRequest {
  /** The JDK's client sets these itself, and refuses them. */
  private static final Set<String> RESTRICTED_HEADERS =
      Set.of("connection", "content-length", "expect", "host", "upgrade");

  @FunctionalInterface
  interface Sender {
    HttpResponse<byte[]> sendRequest(HttpRequest request) throws IOException;
  }

  private final URI uri;
  private final HttpMethod method;
  private final Sender sender;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  BufferedRequest(URI uri, HttpMethod method, Sender sender) {
    this.uri = uri;
    this.method = method;
    this.sender = sender;
  }

  @Override
  public URI getURI() {
    return uri;
  }

  @Override
  public HttpMethod getMethod() {
    return method;
  }

  @Override
  protected OutputStream getBodyInternal(HttpHeaders headers) {
    return body;
  }

  @Override
  protected ClientHttpResponse executeInternal(HttpHeaders headers) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .method(method.name(), HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()));
    headers.forEach(
        (name, values) -> {
          if (!RESTRICTED_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
            values.forEach(value -> request.header(name, value));
          }
        });
    HttpResponse<byte[]> response = sender.sendRequest(request.build());
    HttpHeaders responseHeaders = new HttpHeaders();
    response.headers().map().forEach(responseHeaders::addAll);
    return new BufferedResponse(
        response.statusCode(), responseHeaders, new ByteArrayInputStream(response.body()));
  }

  private record BufferedResponse(int statusCode, HttpHeaders headers, InputStream body)
      implements ClientHttpResponse {
    @Override
    public HttpStatusCode getStatusCode() {
      return HttpStatusCode.valueOf(statusCode);
    }

    @Override
    public String getStatusText() {
      return getStatusCode() instanceof HttpStatus status ? status.getReasonPhrase() : "";
    }

    @Override
    public HttpHeaders getHeaders() {
      return headers;
    }

    @Override
    public InputStream getBody() {
      return body;
    }

    @Override
    public void close() {}
  }
}
