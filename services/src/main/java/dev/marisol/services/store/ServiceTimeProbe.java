package dev.marisol.services.store;

import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.Measurement;
import dev.marisol.services.tier.ServiceStage;

/** Work that only reports how long it held a worker. */
record ServiceTimeProbe(Responder responder) implements ServiceStage.Work {
  /** A follower's workers are no part of its shard's capacity. */
  @Override
  public boolean isMetered() {
    return false;
  }

  @Override
  public void onWorkerReleased(long serviceNanos) {
    responder.reply(new Measurement(serviceNanos));
  }

  @Override
  public void onServed() {}

  @Override
  public void onRefused(Refusal refusal) {
    responder.reply(refusal);
  }
}
