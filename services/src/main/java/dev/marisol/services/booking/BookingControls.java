package dev.marisol.services.booking;

import dev.marisol.services.availability.ChangeFeeds;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.PriorityPolicy;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The policies of a booking node that differ between controls off and on.
 *
 * @param shardPolicy creates the client-side limiter of a shard
 * @param fillTtlNanos supplies the TTL of each fill
 */
public record BookingControls(
    CallStacks calls,
    PriorityPolicy priorities,
    ConcurrencyPool pool,
    LookupSharing sharing,
    Function<ChangeFeeds, FallbackCache> fallback,
    ExpiryPolicy expiry,
    Function<ShardClient, AdmissionPolicy> shardPolicy,
    LongSupplier fillTtlNanos) {}
