package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;

/** The rules of RFC 9110 that depend on a response's status. */
final class Responses {
  private static final int MIN_STATUS_CODE = 100;
  private static final int MAX_STATUS_CODE = 999;

  private Responses() {}

  static boolean hasValidStatus(HttpResponse head) {
    return head.status().code() >= MIN_STATUS_CODE && head.status().code() <= MAX_STATUS_CODE;
  }

  static boolean isInformational(HttpResponse head) {
    return head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
  }

  /** Returns whether the response has no body, whatever its {@code Content-Length} states. */
  static boolean isBodiless(HttpResponse head, boolean isHeadRequest) {
    int code = head.status().code();
    return isHeadRequest
        || isInformational(head)
        || code == HttpResponseStatus.NO_CONTENT.code()
        || code == HttpResponseStatus.NOT_MODIFIED.code();
  }
}
