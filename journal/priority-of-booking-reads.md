# Reads of bookings displaced new bookings

**Symptom.** A model tester's lead, reproduced in a simulated chain: 1,900 reads of a booking per second got new bookings shed.

**Cause.** Everything but an availability read had the priority of a booking.

**Fix.** Only a booking has it.

**Tests.** `BookingOutcomeTest.readsOfBookingsAreShedBeforeNewBookings`.

**Cost.** In an overload, reads of bookings are shed with other reads. Repeating the `PUT` gives the outcome at the higher priority.
