package dev.marisol.node.process;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.store.ledger.RequiredMarks;

/**
 * A line from the runner to a node. Each sets absolute state and is idempotent. The node answers
 * each with one {@link NodeEvent.Confirmed}, in order.
 */
public sealed interface NodeCommand {
  /** Calls the method of {@code handler} for this command. */
  void applyTo(Handler handler);

  /** Has one method for each command, so that a command without a handler does not compile. */
  interface Handler {
    void setConditions(SetConditions command);

    void setControls(SetControls command);

    void setMembership(SetMembership command);

    void setAddress(SetAddress command);

    void setWarmUp(SetWarmUp command);

    void expireQueue();

    void flushCache();

    void preloadCache(PreloadCache command);

    void restoreLifetimes(long leadNanos);

    void expireEntries();

    void verifyFiles();

    void requireMarks(RequiredMarks marks);
  }

  /** Replaces the node's conditions. */
  record SetConditions(NodeConditions conditions) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.setConditions(this);
    }
  }

  /** Switches the node to the controls, timeouts, retries and TTL of {@code settings}. */
  record SetControls(ChainSettings settings) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.setControls(this);
    }
  }

  /** Gives the node a version of the membership, which it ignores if it has a later one. */
  record SetMembership(ChainMembership membership) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.setMembership(this);
    }
  }

  /**
   * Tells the node that the one at {@code nodeIndex} has moved, unless it knows of a higher {@code
   * generation}. It closes its connections to the old address, which a silent host would never do.
   */
  record SetAddress(int nodeIndex, long generation, NodeAddress address) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.setAddress(this);
    }
  }

  /** Makes a gateway accept or refuse shadow trains. Other tiers only confirm it. */
  record SetWarmUp(boolean enabled) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.setWarmUp(this);
    }
  }

  /** Refuses the requests that wait for the node's static pool. */
  record ExpireQueue() implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.expireQueue();
    }
  }

  /** Ends the TTL of the node's entries, and keeps them. */
  record ExpireEntries() implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.expireEntries();
    }
  }

  /** Empties the node's caches. */
  record FlushCache() implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.flushCache();
    }
  }

  /**
   * Makes a replica read its files, and send {@link NodeEvent.FilesVerified} if they are intact.
   */
  record VerifyFiles() implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.verifyFiles();
    }
  }

  /**
   * Makes a replica refuse to lead without the bookings of {@code marks}, and keep its {@link
   * ReplicaMarkFile} at {@code markPath}. The first must be among the commands of the launch.
   */
  record RequireMarks(RequiredMarks marks, String markPath) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.requireMarks(marks);
    }
  }

  /** Undoes the ageing of the node's entries since {@link PreloadCache}. */
  record RestoreLifetimes(long leadNanos) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.restoreLifetimes(leadNanos);
    }
  }

  /** Replaces the contents of the node's caches. */
  record PreloadCache(WarmState state) implements NodeCommand {
    @Override
    public void applyTo(Handler handler) {
      handler.preloadCache(this);
    }
  }
}
