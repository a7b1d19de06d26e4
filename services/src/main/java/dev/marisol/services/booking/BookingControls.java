package dev.marisol.services.booking;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ConcurrencyPool;
import java.util.function.Function;

/**
 * The policies of a booking node that differ between controls off and on.
 *
 * @param shardPolicy creates the client-side limiter of a shard
 */
public record BookingControls(
    CallStacks calls,
    CacheLayout caches,
    ConcurrencyPool pool,
    QueueDelayLimit limit,
    Function<ShardClient, AdmissionPolicy> shardPolicy) {}
