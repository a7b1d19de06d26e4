package dev.marisol.testbed.up;

import org.apache.commons.lang3.Validate;

/**
 * The contents of {@code control.json}, which only the cluster's owner can read.
 *
 * @param url the loopback URL that takes a {@link ControlRequest}; its path is a secret token
 */
record ControlEndpoint(int formatVersion, String url) {
  static final String FILE_NAME = "control.json";
  static final int FORMAT_VERSION = 1;

  static final String PATH_PREFIX = "/control/";

  ControlEndpoint {
    Validate.isTrue(formatVersion > 0 && url.contains(PATH_PREFIX), "url must be a control URL");
  }

  /** Returns the live page's URL with the token, in the fragment, which a browser never sends. */
  String formatOwnerPageUrl() {
    return url.replace(PATH_PREFIX, "/#token=");
  }
}
