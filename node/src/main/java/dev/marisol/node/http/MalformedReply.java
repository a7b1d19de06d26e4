package dev.marisol.node.http;

import dev.marisol.runtime.Message;

/** What a rider's client returns for a response that the API does not allow. */
public record MalformedReply(String description) implements Message {
  MalformedReply(Message request, int statusCode, String reason) {
    this("invalid reply with status %d to %s: %s".formatted(statusCode, request, reason));
  }
}
