package dev.marisol.runtime.rpc;

/** Why a call ended without a reply. */
public enum CallFailure {
  /** The request never left this process. */
  NOT_SENT,
  /** Not sent, since this host had no socket for it. Only HTTP/1.1 clients report this. */
  NO_LOCAL_SOCKET,
  /** The connection closed; the server may have executed the request. */
  CONNECTION_LOST,
  /** The timeout passed; the server may have executed the request, or may yet. */
  TIMEOUT
}
