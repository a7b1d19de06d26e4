package dev.marisol.controls.routing;

/** Whether an endpoint, or a group of them, answers. */
public enum Health {
  /** It answers. */
  HEALTHY,
  /** It is silent, which may yet turn out to be a brief pause. */
  SUSPECT,
  /** It is disconnected, or has been silent for the hold time. */
  DOWN
}
