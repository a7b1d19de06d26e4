package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.protocol.StatusMessage.Capacity;
import dev.marisol.services.protocol.StatusMessage.LoadReport;
import dev.marisol.services.protocol.StatusMessage.ReadLoad;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the chain's capacity from the nodes' load reports: the answered request rate divided by
 * the utilization of the busiest shard or tier. It asks the nodes at most twice a second.
 */
final class CapacityAdvertiser {
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(250);
  private static final int MAX_WAITER_COUNT = 1024;

  private final Topology topology;
  private final EventLoop loop;
  private final RpcClient[] clients;
  private final List<Responder> waiters = new ArrayList<>();
  private long advertisedCapacity;
  private long surveyedNanos;
  private double answeredShare = 1;

  CapacityAdvertiser(Topology topology, Environment environment) {
    this.topology = topology;
    this.loop = environment.loop();
    this.clients = new RpcClient[topology.countNodes()];
    this.surveyedNanos = loop.nanoTime() - MAX_AGE_NANOS;
    Arrays.setAll(clients, nodeIndex -> new RpcClient(environment, nodeIndex));
  }

  /**
   * Notes whether a request was answered. A shed one never reached the bottleneck to be measured.
   */
  void recordOutcome(boolean isAnswered) {
    answeredShare += ((isAnswered ? 1 : 0) - answeredShare) / 256;
  }

  void readCapacity(Responder responder) {
    if (loop.nanoTime() - surveyedNanos < MAX_AGE_NANOS || waiters.size() >= MAX_WAITER_COUNT) {
      responder.reply(new Capacity(advertisedCapacity));
      return;
    }
    waiters.add(responder);
    if (waiters.size() == 1) {
      new Survey().start();
    }
  }

  private final class Survey {
    private final Map<String, LoadReport> totals = new HashMap<>();
    private int openCount = clients.length;

    void start() {
      for (int nodeIndex = 0; nodeIndex < clients.length; nodeIndex++) {
        Tier tier = topology.getTier(nodeIndex);
        // Only a shard's leader serves, so each replica is a group of its own.
        String group = tier == Tier.STORE ? topology.getNodeName(nodeIndex) : tier.getName();
        clients[nodeIndex].call(
            new ReadLoad(),
            RequestContext.DEFAULT,
            TIMEOUT_NANOS,
            new ReplyHandler() {
              @Override
              public void onReply(Message reply) {
                if (reply instanceof LoadReport report) {
                  totals.merge(
                      group,
                      report,
                      (left, right) ->
                          new LoadReport(
                              left.arrivalRate() + right.arrivalRate(),
                              left.capacity() + right.capacity()));
                }
                endCall();
              }

              @Override
              public void onFailure(CallFailure failure) {
                endCall();
              }
            });
      }
    }

    private void endCall() {
      if (--openCount > 0) {
        return;
      }
      double utilization =
          totals.values().stream()
              .filter(total -> total.capacity() > 0)
              .mapToDouble(total -> total.arrivalRate() / total.capacity())
              .max()
              .orElse(0);
      LoadReport gateways = totals.get(Tier.GATEWAY.getName());
      if (gateways != null && gateways.arrivalRate() > 0 && utilization > 0) {
        advertisedCapacity = Math.round(answeredShare * gateways.arrivalRate() / utilization);
      }
      surveyedNanos = loop.nanoTime();
      waiters.forEach(waiter -> waiter.reply(new Capacity(advertisedCapacity)));
      waiters.clear();
    }
  }
}
