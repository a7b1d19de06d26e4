package dev.marisol.node.assembly;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.cache.CacheService;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StatusMessage.ReadLoad;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.LoadMeter;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import dev.marisol.services.tier.Service;

/** A started node, as its process or the simulation controls it. Confined to its event loop. */
public final class RunningNode implements RequestHandler {
  private final Service service;
  private final NodeStage stage;
  private final LoadMeter loadMeter;
  private final Metrics metrics;
  private final InjectedRefusals refusals;
  private NodeConditions conditions = NodeConditions.HEALTHY;

  RunningNode(
      Service service,
      NodeStage stage,
      LoadMeter loadMeter,
      Metrics metrics,
      InjectedRefusals refusals) {
    this.refusals = refusals;
    this.service = service;
    this.stage = stage;
    this.loadMeter = loadMeter;
    this.metrics = metrics;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    Refusal refusal = refusals.drawRefusal(request, context.isRetry(), conditions);
    if (refusal != null) {
      responder.reply(refusal);
    } else if (request instanceof Ping) {
      responder.reply(request);
    } else if (request instanceof ReadLoad) {
      responder.reply(loadMeter.getReport());
    } else {
      service.handle(request, context, responder);
    }
  }

  @SuppressWarnings("DoNotCallSuggester")
  public void setControls(ChainSettings newSettings) {
    throw new UnsupportedOperationException("a running node cannot switch its controls");
  }

  public Metrics getMetrics() {
    return metrics;
  }

  /**
   * Applies {@code newConditions}, except those of the links and the disk, which its runtime does.
   */
  public void setConditions(NodeConditions newConditions) {
    conditions = newConditions;
    stage.setSlowdown(conditions.slowdownFactor());
  }

  /** Empties a cache node. Has no effect on other tiers. */
  public void flushCache() {
    if (service instanceof CacheService cacheService) {
      cacheService.getCache().clear();
    }
  }

  /** Stores {@code keys} on a cache node as having no seat sold, which must be true. */
  public void preloadCache(int[] keys, long[] remainingTtlNanos) {
    if (service instanceof CacheService cacheService) {
      cacheService.getCache().preload(keys, remainingTtlNanos);
    }
  }
}
