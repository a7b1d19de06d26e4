package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ShedRecord;
import jakarta.servlet.http.HttpSessionAttributeListener;
import jakarta.servlet.http.HttpSessionBindingEvent;

/**
 * Counts a removal from the container's session as an effect of the request. A logout removes its
 * CSRF token before it deletes its database rows, so it could not be repeated after a shed.
 */
final class SessionRemovalListener implements HttpSessionAttributeListener {
  @Override
  public void attributeRemoved(HttpSessionBindingEvent event) {
    ShedRecord record = ShedRecord.getCurrent();
    if (record != null) {
      record.markExecuted();
    }
  }
}
