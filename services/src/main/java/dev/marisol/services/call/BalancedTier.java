package dev.marisol.services.call;

import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.LoadBalancer;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;

/** The client of a tier whose nodes can each serve any request. */
public interface BalancedTier extends Client<Message, Message> {
  /** The nodes that serve in one version of the membership. */
  interface Members {
    LoadBalancer<Message, Message> getBalancer();

    /** Returns the endpoint of a replica that the balancer has selected. */
    Endpoint getEndpoint(int replicaIndex);
  }

  /** Passes the reply of a call to its responder. */
  @FunctionalInterface
  interface ReplyDelivery {
    void deliverReply(Call<Message> call, Message reply, Responder responder);
  }

  Members getMembers();
}
