package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;

/**
 * The waiting room's reply to a {@link ClientRequest}, which was not executed and never will be.
 * The client sends the request again after {@code retryAfterNanos}, as a first attempt, and adds
 * {@code ticket} to that and all later requests.
 *
 * @param retryAfterNanos a whole number of seconds
 */
public record Queued(String ticket, long estimatedWaitNanos, long retryAfterNanos)
    implements Message {}
