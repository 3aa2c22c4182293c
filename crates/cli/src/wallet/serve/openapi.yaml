openapi: 3.1.0
info:
  title: Tally wallet
  version: "1"
  description: >
    The API of `tally wallet serve`. Amounts are whole minor units. A call that got no answer, or
    the status "unknown", is safe to repeat as it is.
servers:
  - url: http://127.0.0.1:8420
security:
  - token: []
paths:
  /v1/balance:
    get:
      operationId: getBalance
      summary: Catch up with the ledger, and give the balance and the address
      responses:
        "200":
          description: The balance
          content: {application/json: {schema: {$ref: "#/components/schemas/Balance"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/requests:
    post:
      operationId: makeRequest
      summary: Make a payment request
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                amount: {$ref: "#/components/schemas/Amount"}
                memo: {type: string, description: Up to 140 bytes}
                id: {type: string, description: "Makes it a request for one payment. Random by default, if there is an amount"}
                reusable: {type: boolean, description: Draw no random id}
                expires_in: {type: integer, minimum: 0, description: Seconds}
      responses:
        "200":
          description: The request
          content:
            application/json:
              schema:
                type: object
                required: [uri, id, expires]
                properties:
                  uri: {type: string}
                  id: {type: [string, "null"]}
                  expires: {type: [integer, "null"], description: Seconds since 1970}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/payments:
    post:
      operationId: pay
      summary: Pay, and wait for the receipt
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/batches:
    post:
      operationId: payEach
      summary: Make many payments, each with an answer of its own
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Payment"}}
      responses:
        "200":
          description: The answers, in the order of the payments
          content:
            application/json:
              schema:
                type: array
                items:
                  oneOf:
                    - $ref: "#/components/schemas/Commit"
                    - $ref: "#/components/schemas/Refusal"
        default: {$ref: "#/components/responses/Refusal"}
  /v1/cancellations:
    post:
      operationId: cancel
      summary: Stop an unfinished payment. If it has committed, the answer is 409
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [key], properties: {key: {type: string}}}
      responses:
        "200":
          description: It will never commit
          content:
            application/json:
              schema: {type: object, required: [status, key], properties: {status: {const: cancelled}, key: {type: string}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/refunds:
    post:
      operationId: refund
      summary: Give a claimed payment back to its return address
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [note]
              properties:
                note: {type: string, description: The payment's id}
                amount: {$ref: "#/components/schemas/Amount", description: All that is left by default}
                part: {type: integer, minimum: 1, default: 1, description: Numbers the refunds of one payment. Each is made at most once}
      responses:
        "200": {$ref: "#/components/responses/Commit"}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/receipt:
    get:
      operationId: getReceipt
      summary: A payment's receipt, for `tally receipt verify`
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The receipt
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/incoming:
    get:
      operationId: getIncoming
      summary: The payments that were claimed after a cursor, which nobody can take back
      parameters:
        - {name: cursor, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - {name: wait_ms, in: query, description: How long to wait if there is none yet, schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
      responses:
        "200":
          description: The payments, oldest first, and the cursor to pass next
          content:
            application/json:
              schema:
                type: object
                required: [payments, cursor]
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/Incoming"}}
                  cursor: {type: integer}
        default: {$ref: "#/components/responses/Refusal"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The text of the token file}
  responses:
    Commit:
      description: It is committed
      content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
    Refusal:
      description: >
        400 is bad input, and 401 a wrong token. 409 means that the payment will never commit, was
        taken back, or is for a one-time request that another key has paid. After 500 or 503 it may yet commit.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}
  schemas:
    Amount: {type: integer, minimum: 1}
    Payment:
      type: object
      additionalProperties: false
      required: [to]
      properties:
        to: {type: string, description: "An address, or a tally: URI"}
        amount: {$ref: "#/components/schemas/Amount", description: A request may give it}
        key: {type: string, description: "The idempotency key, of 1 to 64 bytes. Only a request with an id needs none"}
        memo: {type: string, description: Up to 140 bytes}
        return_address: {type: boolean}
        reclaim_after: {type: integer, minimum: 0, description: In quarters of a second}
    Commit:
      type: object
      required: [status, repeat, key, amount, transaction, height, note]
      properties:
        status: {const: committed}
        repeat: {type: boolean, description: "An earlier call made the payment, so this one moved nothing"}
        key: {type: string}
        amount: {type: integer}
        transaction: {type: string}
        height: {type: integer}
        note: {type: string, description: The payment's id}
        reclaim_time_ms: {type: [integer, "null"]}
        reclaim_height: {type: [integer, "null"]}
    Refusal:
      type: object
      required: [status, key, error]
      properties:
        status: {enum: [failed, reclaimed, repeat, committed, unknown, error]}
        key: {type: [string, "null"]}
        error: {type: string}
    Balance:
      type: object
      required: [address, balance, unclaimed, unclaimed_notes, revocable, set_aside, reclaimable, height]
      properties:
        address: {type: string}
        balance: {type: integer}
        unclaimed: {type: integer}
        unclaimed_notes: {type: integer}
        revocable: {type: integer, description: The part of unclaimed that its senders may take back}
        set_aside: {type: integer, description: For payments with no outcome yet}
        reclaimable: {type: integer, description: "Sent, unclaimed, and this wallet's to take back"}
        height: {type: integer}
        lost_payments: {type: integer, description: In blocks that the network has lost}
    Incoming:
      type: object
      required: [cursor, amount, memo, return_address, height, time_ms, position, note, request, duplicate_of]
      properties:
        cursor: {type: integer}
        amount: {type: integer}
        memo: {type: string}
        return_address: {type: [string, "null"]}
        height: {type: integer}
        time_ms: {type: integer}
        position: {type: integer}
        note: {type: string, description: The payment's id}
        request: {type: [string, "null"], description: The id of the one-time request that it pays}
        duplicate_of: {type: [string, "null"], description: The payment that had paid that request already}
