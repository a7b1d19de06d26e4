package dev.marisol.peers;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.AdmissionPolicy;

/** Sizes a library's limiters for one node. */
record PlacedPreset(PeerLibrary library, ChainSettings settings, int nodeIndex, EventLoop loop)
    implements PeerPreset {
  /** Callers are unevenly loaded, so each may use this multiple of an even share of a shard. */
  private static final double CALLER_SHARE_FACTOR = 2;

  @Override
  public AdmissionPolicy createStagePolicy() {
    ChainSettings.Stage stage =
        settings.getStage(settings.topology().getTier(nodeIndex)).getLoopShare();
    // A stage without a capacity holds no request, so a concurrency limit could never bind.
    return stage.capacity() == 0
        ? AdmissionPolicy.UNLIMITED
        : library.createServerPolicy(
            new Capacity(stage.capacity(), stage.serviceTimeNanos()), loop);
  }

  @Override
  public AdmissionPolicy createShardPolicy(int shard) {
    ChainSettings.Stage stage = settings.storeStage();
    double share = Math.min(1, CALLER_SHARE_FACTOR / settings.topology().bookingNodes());
    return stage.capacity() == 0
        ? AdmissionPolicy.UNLIMITED
        : library.createClientPolicy(
            new Capacity(share * stage.capacity(), stage.serviceTimeNanos()), loop);
  }
}
