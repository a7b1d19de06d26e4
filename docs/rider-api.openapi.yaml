openapi: 3.0.3
info:
  title: Marisol Rail rider API
  version: "1"
  description: Served by every gateway over HTTP/1.1 and h2c. See rider-api.md for the limits.
  license: {name: Apache-2.0}
paths:
  /v1/trains/{train}/days/{day}/availability:
    parameters:
      - $ref: "#/components/parameters/Train"
      - $ref: "#/components/parameters/Day"
      - $ref: "#/components/parameters/RequestTimeout"
      - $ref: "#/components/parameters/RequestSent"
      - $ref: "#/components/parameters/RetryAttempt"
      - $ref: "#/components/parameters/ClientId"
      - $ref: "#/components/parameters/QueueTicket"
    get:
      operationId: readAvailability
      summary: Read the sold seats of one train and day.
      responses:
        "200":
          description: The seats, no older than the staleness bound.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Availability"}
        "503": {$ref: "#/components/responses/NotExecuted"}
        "500": {$ref: "#/components/responses/Problem"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/trains/{train}/days/{day}/bookings/{booking_id}:
    parameters:
      - $ref: "#/components/parameters/Train"
      - $ref: "#/components/parameters/Day"
      - name: booking_id
        in: path
        required: true
        description: Chosen by the client. It makes the booking idempotent within its train and day.
        schema: {$ref: "#/components/schemas/BookingId"}
      - $ref: "#/components/parameters/RequestTimeout"
      - $ref: "#/components/parameters/RequestSent"
      - $ref: "#/components/parameters/RetryAttempt"
      - $ref: "#/components/parameters/ClientId"
      - $ref: "#/components/parameters/QueueTicket"
    put:
      operationId: bookSeat
      summary: Book a seat. Repeating the same request is safe.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [rider]
              properties:
                rider: {type: integer, format: int64, minimum: 0}
                seat: {type: integer, minimum: 0, description: "Without it, any free seat is booked."}
      responses:
        "200": {$ref: "#/components/responses/Booking"}
        "201": {$ref: "#/components/responses/Booking"}
        "409": {$ref: "#/components/responses/Problem"}
        "422": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/NotExecuted"}
        "504": {$ref: "#/components/responses/Problem"}
        "500": {$ref: "#/components/responses/Problem"}
        4XX: {$ref: "#/components/responses/Problem"}
    get:
      operationId: readBooking
      summary: Read a booking. The read is linearizable.
      responses:
        "200": {$ref: "#/components/responses/Booking"}
        "503": {$ref: "#/components/responses/NotExecuted"}
        "500": {$ref: "#/components/responses/Problem"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/capacity:
    get:
      operationId: readCapacity
      summary: Read the advertised capacity of the whole chain.
      responses:
        "200":
          description: Requests per second, or 0 before any load has been measured.
          content:
            application/json:
              schema:
                type: object
                required: [advertised_capacity]
                properties:
                  advertised_capacity: {type: integer, format: int64, minimum: 0}
  /healthz:
    get:
      operationId: readHealth
      summary: Check that the gateway runs. It is never shed.
      responses:
        "200":
          description: The gateway runs.
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string, enum: [ok]}
        "503": {$ref: "#/components/responses/NotExecuted"}
components:
  parameters:
    Train: {name: train, in: path, required: true, schema: {type: integer, minimum: 0}}
    Day: {name: day, in: path, required: true, schema: {type: integer, minimum: 0}}
    RequestTimeout:
      name: Request-Timeout-Ms
      in: header
      description: Shortens the request's deadline.
      schema: {type: integer, minimum: 0}
    RequestSent:
      name: Request-Sent-Ms
      in: header
      description: The send time, on any monotonic clock. It dates a request within the backlog of a gateway that lags.
      schema: {type: integer, format: int64, minimum: 0}
    ClientId: {name: Client-Id, in: header, description: Identifies the client., schema: {type: string}}
    QueueTicket: {name: Queue-Ticket, in: header, description: The client's latest ticket., schema: {type: string}}
    RetryAttempt:
      name: Retry-Attempt
      in: header
      description: A value above 0 marks a retry, which draws on the retry budget.
      schema: {type: integer, minimum: 0}
  responses:
    Booking:
      description: The booking, durable on a majority of replicas. 201 if this request created it.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Booking"}
    NotExecuted:
      description: The request was not executed and never will be.
      headers:
        Retry-After:
          schema: {type: integer}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Problem:
      description: An error, which the code member identifies.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    BookingId: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}
    Availability:
      type: object
      required: [train, day, seats, available, sold, age_ms]
      properties:
        train: {type: integer}
        day: {type: integer}
        seats: {type: integer}
        available: {type: integer}
        sold:
          type: string
          pattern: "^([0-9a-f]{2})+$"
          description: A hexadecimal bitmap. Seat n is bit n % 8 of byte n / 8.
        age_ms: {type: integer, description: An upper bound on the age of the data.}
    Booking:
      type: object
      required: [booking_id, train, day, seat, rider]
      properties:
        booking_id: {$ref: "#/components/schemas/BookingId"}
        train: {type: integer}
        day: {type: integer}
        seat: {type: integer}
        rider: {type: integer, format: int64}
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        forwarded:
          type: boolean
          description: Present, and false, if no query reached the store. A retry then needs no Retry-Attempt.
        booking_nodes:
          type: array
          items: {type: integer}
          description: The booking nodes that the request was sent to. Present if a call to that tier ended in a refusal after over 25 ms.
        local:
          type: boolean
          description: Present, and true, if this gateway's own load caused the shed. Another gateway may have room.
        ticket: {type: string, description: Present with the code queued.}
        estimated_wait_ms: {type: integer}
        retry_after_ms: {type: integer}
        code:
          type: string
          enum:
            - malformed_request
            - not_found
            - booking_not_found
            - method_not_allowed
            - request_timeout
            - seat_taken
            - sold_out
            - body_too_large
            - target_too_long
            - booking_id_reused
            - headers_too_large
            - internal_error
            - shed
            - queued
            - stale
            - unavailable
            - outcome_unknown
