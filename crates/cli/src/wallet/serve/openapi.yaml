openapi: 3.1.0
info:
  title: Tally wallet
  version: "1"
  description: >
    The API of `tally wallet serve`. Amounts are whole minor units, and may need 64 bits. A call that got no
    answer, or the status "unknown", is safe to repeat as it is: a repeat never turns a failure into a payment
    or pays twice. It can say "unknown" while the network is away, and "reclaimed" once the payer has taken
    the payment back. Only `again` asks for a new try. A request with no `id` is made anew each time. Unknown fields and parameters are
    refused. Answers may gain fields and codes.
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
        content: {application/json: {schema: {$ref: "#/components/schemas/RequestTerms"}}}
      responses:
        "200":
          description: The request
          content: {application/json: {schema: {$ref: "#/components/schemas/Request"}}}
        default: {$ref: "#/components/responses/Refusal"}
    get:
      operationId: getRequest
      summary: A one-time request, and what has been paid under its id
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The request
          content: {application/json: {schema: {$ref: "#/components/schemas/RequestState"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/requests/list:
    get:
      operationId: listRequests
      summary: The one-time requests that this server or its partner has made, in the order of their ids
      parameters:
        - {name: status, in: query, description: Only those, schema: {$ref: "#/components/schemas/RequestStatus"}}
        - {name: cursor, in: query, description: The last page's `next`, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200":
          description: One page. With `status`, a page before the last may be empty
          content: {application/json: {schema: {$ref: "#/components/schemas/RequestPage"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/requests/withdrawals:
    post:
      operationId: withdrawRequest
      summary: End an open request, so that any later payment of its link is late. If it is paid, the answer is 409
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RequestWithdrawal"}}}
      responses:
        "200":
          description: No payment will settle it
          content: {application/json: {schema: {$ref: "#/components/schemas/RequestWithdrawn"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/payments:
    post:
      operationId: pay
      summary: Pay, and wait for the receipt
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Refusal"}
    get:
      operationId: getPayment
      summary: A payment that was sent, by its key, or one that was received, by its id
      description: Give one of the two. A key that only another device has failed or cancelled gives 409.
      parameters:
        - {name: key, in: query, schema: {$ref: "#/components/schemas/Key"}}
        - {name: note, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: payer, in: query, description: Ask the ledger which account made a received payment, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The payment
          content: {application/json: {schema: {$ref: "#/components/schemas/Entry"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/batches:
    post:
      operationId: payEach
      summary: Make many payments, each with an answer of its own
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Payment"}}}}
      responses:
        "200":
          description: The answers, in the order of the payments
          content:
            application/json:
              schema: {type: array, items: {oneOf: [{$ref: "#/components/schemas/Commit"}, {$ref: "#/components/schemas/Refusal"}]}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/lists:
    post:
      operationId: payAll
      summary: Make up to 1,024 payments in one transaction, or none of them
      description: A list takes neither `again` nor a request that expires. Only a key that was paid apart from it leads to the code `partial`.
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/Payment"}}}}
      responses:
        "200":
          description: All are committed
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Commit"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/top-ups:
    post:
      operationId: topUp
      summary: As the issuer, mint money and pay it to a customer, both or neither. Calls that wait together share a transaction
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TopUp"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/mints:
    post:
      operationId: mint
      summary: Add money to the issuer's account. Calls that wait together share a transaction, whose sum is public
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SupplyChange"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/SupplyChanged"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/redemptions:
    post:
      operationId: redeem
      summary: Take money out of circulation from the issuer's account. Calls that wait together share a transaction
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SupplyChange"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/SupplyChanged"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/supply:
    get:
      operationId: getSupply
      summary: The money in circulation at the last block up to a date, or at the newest
      parameters:
        - {name: at_ms, in: query, description: "A date that has passed, in ms since 1970", schema: {$ref: "#/components/schemas/Whole"}}
      responses:
        "200":
          description: The supply and its block
          content: {application/json: {schema: {$ref: "#/components/schemas/Supply"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/cancellations:
    post:
      operationId: cancel
      summary: Stop an unfinished payment on every device. If it has committed, the answer is 409
      description: A pair also voids a key that it does not know, since the other server may have its order.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Cancellation"}}}
      responses:
        "200":
          description: It will never commit
          content: {application/json: {schema: {$ref: "#/components/schemas/Cancelled"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/refunds:
    post:
      operationId: refund
      summary: Give a claimed payment back to its return address
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Refund"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/reclaims:
    post:
      operationId: reclaim
      summary: Take back one unclaimed payment, waiting for its time, or all whose time has come
      description: It counts only what this call brought in. After a lost answer, look the payment up.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Reclaim"}}}
      responses:
        "200":
          description: What came back
          content: {application/json: {schema: {$ref: "#/components/schemas/Reclaimed"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/holds:
    post:
      operationId: hold
      summary: Set money aside, of which the payee can capture any part until the hold expires
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewHold"}}}
      responses:
        "200":
          description: It is committed, and `hold` is its id
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Refusal"}
    get:
      operationId: getHolds
      summary: The holds and the mandates' periods that this account has given or been given, oldest first
      parameters:
        - {name: hold, in: query, description: Only those of this id, schema: {$ref: "#/components/schemas/Id"}}
        - {name: cursor, in: query, description: "That of the last page's last entry. One from a lost block is refused with unknown_cursor", schema: {type: string}}
        - {name: after, in: query, description: "That entry's position, if no cursor is given. Do not store it, since another hold may have it after a loss of blocks", schema: {$ref: "#/components/schemas/Whole"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: A page
          content: {application/json: {schema: {$ref: "#/components/schemas/Holds"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/mandates:
    post:
      operationId: mandate
      summary: Set money aside for some periods, in each of which the payee can charge once
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewMandate"}}}
      responses:
        "200":
          description: It is committed, and `hold` is its id
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/captures:
    post:
      operationId: capture
      summary: Take money from a hold, or from a mandate's present period. The rest goes back
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Capture"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Captured"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/collections:
    post:
      operationId: collect
      summary: Charge many mandates, each at most once under the run's key
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Collection"}}}
      responses:
        "200":
          description: The answers, in the order of the charges
          content: {application/json: {schema: {type: array, items: {oneOf: [{$ref: "#/components/schemas/Captured"}, {$ref: "#/components/schemas/Refusal"}]}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/releases:
    post:
      operationId: release
      summary: Give back all that is left of a hold, as its payee, or of a mandate, as either party
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}
      responses:
        "200":
          description: Its periods, which have all ended
          content: {application/json: {schema: {$ref: "#/components/schemas/Holds"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/policy:
    get:
      operationId: getPolicy
      summary: Catch up, and say who controls the account
      responses:
        "200":
          description: The policy, its use today, and any pending recovery
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicyStatus"}}}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      operationId: setPolicy
      summary: Set the account's policy
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewPolicy"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Governed"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/kits:
    post:
      operationId: makeKit
      summary: Make the kit that members join with, and that a recovery needs
      responses:
        "200":
          description: The kit
          content: {application/json: {schema: {$ref: "#/components/schemas/Kit"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/proposals:
    post:
      operationId: propose
      summary: Pay or set a policy, or start a round of approvals for that
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProposedOrder"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Governed"}}}
        "202":
          description: It needs more approvals, and is not made
          content: {application/json: {schema: {$ref: "#/components/schemas/NeedsApproval"}}}
        default: {$ref: "#/components/responses/Refusal"}
    get:
      operationId: showProposal
      summary: What a proposal would do
      parameters:
        - {name: proposal, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: All that an approver agrees to
          content: {application/json: {schema: {$ref: "#/components/schemas/ShownProposal"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/approvals:
    post:
      operationId: approve
      summary: Approve a proposal, and carry it out if that is enough
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Proposal"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Governed"}}}
        "202":
          description: It needs more approvals, and is not made
          content: {application/json: {schema: {$ref: "#/components/schemas/NeedsApproval"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/view-keys:
    post:
      operationId: makeViewKey
      summary: Make a key that reads the whole account, and can move nothing
      responses:
        "200":
          description: The key
          content: {application/json: {schema: {$ref: "#/components/schemas/ViewKey"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/member:
    get:
      operationId: getMemberKey
      summary: The key of `--member-phrase-file`, which every call under `/v1/recoveries` needs
      responses:
        "200":
          description: The key that policies name for this server
          content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/recoveries/requests:
    post:
      operationId: requestRecovery
      summary: As the heir, ask for the kit's account
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GivenKit"}}}
      responses:
        "200":
          description: The request, for the guardians
          content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryRequest"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/recoveries/approvals:
    post:
      operationId: approveRecovery
      summary: As a guardian, approve a request
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryApproval"}}}
      responses:
        "200":
          description: The request with this approval, for the heir
          content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryRequest"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/recoveries:
    post:
      operationId: startRecovery
      summary: As the heir, start the delay. It is safe to repeat
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryStart"}}}
      responses:
        "202":
          description: The delay has begun
          content: {application/json: {schema: {$ref: "#/components/schemas/StartedRecovery"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/recoveries/completions:
    post:
      operationId: finishRecovery
      summary: As the heir, take the account. It is safe to repeat, and is refused with `too_soon` or `vetoed`
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GivenKit"}}}
      responses:
        "200":
          description: The account is the heir's
          content: {application/json: {schema: {$ref: "#/components/schemas/FinishedRecovery"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/vetoes:
    post:
      operationId: veto
      summary: Stop any pending recovery
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Veto"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Governed"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/limits:
    get:
      operationId: getLimits
      summary: The caps and the fee that the operator has set for the account
      responses:
        "200":
          description: The limits
          content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/tier:
    post:
      operationId: addTier
      summary: Take up a tier's certificate
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewTier"}}}
      responses:
        "200":
          description: It is committed
          content: {application/json: {schema: {$ref: "#/components/schemas/Governed"}}}
        "202":
          description: It needs more approvals, and is not made
          content: {application/json: {schema: {$ref: "#/components/schemas/NeedsApproval"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/receipt:
    get:
      operationId: getReceipt
      summary: A payment's receipt, for `tally receipt verify`
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}}
      responses:
        "200":
          description: The receipt
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/incoming:
    get:
      operationId: getIncoming
      summary: The payments that were claimed after a cursor, which no payer can take back
      parameters:
        - {name: cursor, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - {name: wait_ms, in: query, description: How long to wait if there is none yet, schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
        - {name: payers, in: query, description: Ask the ledger which account made each, schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The payments from the oldest on
          content: {application/json: {schema: {$ref: "#/components/schemas/IncomingPage"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/arrivals:
    get:
      operationId: getArrivals
      summary: The final payments after a cursor, as soon as they have committed and before they are claimed
      parameters:
        - {name: cursor, in: query, description: The last page's `cursor`, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - {name: wait_ms, in: query, description: How long to wait for one, schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
      responses:
        "200":
          description: The payments from the oldest on
          content: {application/json: {schema: {$ref: "#/components/schemas/ArrivalsPage"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/events:
    get:
      operationId: getEvents
      summary: Every change of the account after a cursor, in order
      parameters:
        - {name: cursor, in: query, description: "The last page's or event's `cursor`. With none, they begin after the closed periods", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: wait_ms, in: query, description: How long to wait for one, schema: {type: integer, minimum: 0, maximum: 60000, default: 0}}
      responses:
        "200":
          description: The events from the oldest on
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/history:
    get:
      operationId: getHistory
      summary: What was sent and received, newest first, with its present status
      parameters:
        - {name: cursor, in: query, description: The last page's `next`, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/HistoryPage"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/statement:
    get:
      operationId: getStatement
      summary: Each movement of the balance, oldest first. It only grows, and an empty page is its end for now
      description: If to_ms is less than a minute past the newest block, the call waits for a block that has passed it.
      parameters:
        - {name: cursor, in: query, description: The last page's `cursor`, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: from_ms, in: query, description: "The earliest date, in ms since 1970", schema: {$ref: "#/components/schemas/Whole"}}
        - {name: to_ms, in: query, description: The latest date, schema: {$ref: "#/components/schemas/Whole"}}
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/StatementPage"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/closings:
    post:
      operationId: closePeriod
      summary: Move the payments that were claimed up to a date out of this server's wallet file
      description: Save their statement first. In a pair, call each server.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PeriodEnd"}}}
      responses:
        "200":
          description: The period is closed
          content: {application/json: {schema: {$ref: "#/components/schemas/Closing"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /health:
    get:
      operationId: getHealth
      summary: Whether the wallet's file can be used, its claims can be signed, and the ledger answers and does not refuse the account
      security: []
      responses:
        "200":
          description: All of that holds
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics, for Prometheus
      responses:
        "200":
          description: Text, of the type application/openmetrics-text
        default: {$ref: "#/components/responses/Refusal"}
webhooks:
  payments:
    post:
      summary: With --webhook, each claimed payment is posted in order and at least once, until the answer is 2xx
      description: It is signed as standardwebhooks.com specifies. Keep the `note` of each payment that you have handled.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Notification"}}}
      responses:
        "2XX": {description: It is taken}
  events:
    post:
      summary: With --events-webhook, each event is posted in order and at least once, until the answer is 2xx
      description: It is signed as standardwebhooks.com specifies. Keep the `id` of each event that you have handled.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EventNotification"}}}
      responses:
        "2XX": {description: It is taken}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The text of the token file, or for a GET that of the read-only token"}
  responses:
    Refusal:
      description: >
        400 is bad input, 401 a wrong token, 403 the read-only token, and 404 something that does not exist.
        409 means that the payment will never commit, was taken back, is for a one-time request that another key
        has paid, or was cancelled or withdrawn too late. After 500 or 503 it may yet commit.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}
  schemas:
    Whole: {type: integer, format: int64, minimum: 0, maximum: 18446744073709551615}
    Amount: {type: integer, format: int64, minimum: 1, maximum: 18446744073709551615}
    Key: {type: string, minLength: 1, maxLength: 64, pattern: "^[^\\x00-\\x1f\\x7f-\\x9f]*$", description: "An idempotency key, of at most 64 bytes in UTF-8"}
    Id: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: A payment's or a transaction's id}
    Memo: {type: string, maxLength: 140, pattern: "^[^\\x1f]*$", description: "At most 140 bytes in UTF-8, or 139 together with a request's id"}
    RequestTerms:
      type: object
      additionalProperties: false
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        memo: {$ref: "#/components/schemas/Memo"}
        id: {type: string, minLength: 1, maxLength: 139, pattern: "^[^\\x00-\\x1f\\x7f-\\x9f]*$", description: "Makes it a request for one payment. It is not blank. With an amount, it is 16 random digits by default"}
        reusable: {type: boolean, default: false, description: Draw no random id. It cannot go with an id}
        expires_in: {$ref: "#/components/schemas/Whole", description: Seconds}
    Request:
      type: object
      required: [uri, id, expires]
      properties:
        uri: {type: string}
        id: {type: [string, "null"]}
        expires: {type: [integer, "null"], format: int64, description: Seconds since 1970}
    RequestState:
      type: object
      required: [id, status, uri, amount, expires, settled_by, refunded, payments]
      properties:
        id: {type: string}
        status: {type: string, enum: [open, paid, expired, withdrawn, closed, conflict, made_elsewhere], description: "It stays open while its payment waits to be claimed, and expires by the date of a block. With closed, it was paid in a closed period. With conflict, another device gave the id another amount, and that link was paid. With made_elsewhere, another device made it and no payment carries its terms"}
        uri: {type: [string, "null"]}
        amount: {type: [integer, "null"], format: int64}
        expires: {type: [integer, "null"], format: int64, description: Seconds since 1970}
        settled_by: {type: [string, "null"], description: The first claimed payment that met the terms of its link}
        refunded: {type: integer, format: int64, description: How much of that payment has been given back}
        payments: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Incoming"}}
    RequestStatus: {type: string, enum: [open, paid, expired, withdrawn, closed, conflict, made_elsewhere]}
    ListedRequest:
      type: object
      description: A RequestState without its link
      required: [id, status, amount, expires, settled_by, refunded, payments]
      properties:
        id: {type: string}
        status: {$ref: "#/components/schemas/RequestStatus"}
        amount: {type: [integer, "null"], format: int64}
        expires: {type: [integer, "null"], format: int64}
        settled_by: {type: [string, "null"]}
        refunded: {$ref: "#/components/schemas/Whole"}
        payments: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Incoming"}}
    RequestPage:
      type: object
      required: [requests, next]
      properties:
        requests: {type: array, items: {$ref: "#/components/schemas/ListedRequest"}}
        next: {type: [string, "null"], description: The cursor of the next page if there is one}
    Event:
      oneOf:
        - {$ref: "#/components/schemas/ReceivedEvent"}
        - {$ref: "#/components/schemas/MovedEvent"}
        - {$ref: "#/components/schemas/RefundedEvent"}
        - {$ref: "#/components/schemas/FailedEvent"}
        - {$ref: "#/components/schemas/RequestEvent"}
        - {$ref: "#/components/schemas/LossEvent"}
    ReceivedEvent:
      type: object
      description: A payment has been claimed
      required: [type, id, cursor, height, time_ms, data]
      properties:
        type: {type: string, enum: [payment.received]}
        id: {type: string, description: The same each time that the event is given}
        cursor: {type: string, description: Gives the events after this one}
        height: {type: [integer, "null"], format: int64, description: Of the account's transaction if one made it}
        time_ms: {$ref: "#/components/schemas/Whole"}
        data: {$ref: "#/components/schemas/Incoming"}
    MovedEvent:
      type: object
      description: A payment has been made, or the statement has another kind of row
      required: [type, id, cursor, height, time_ms, data]
      properties:
        type: {type: string, enum: [payment.sent, balance.changed]}
        id: {type: string, description: The same each time that the event is given}
        cursor: {type: string, description: Gives the events after this one}
        height: {type: [integer, "null"], format: int64, description: Of the account's transaction if one made it}
        time_ms: {$ref: "#/components/schemas/Whole"}
        data: {$ref: "#/components/schemas/Movement"}
    RefundedEvent:
      type: object
      description: A payment has been given back, whole or in part
      required: [type, id, cursor, height, time_ms, data]
      properties:
        type: {type: string, enum: [payment.refunded]}
        id: {type: string, description: The same each time that the event is given}
        cursor: {type: string, description: Gives the events after this one}
        height: {type: [integer, "null"], format: int64, description: Of the account's transaction if one made it}
        time_ms: {$ref: "#/components/schemas/Whole"}
        data: {$ref: "#/components/schemas/MadeRefund"}
    FailedEvent:
      type: object
      description: No order under a key commits, unless it is tried again with `again`
      required: [type, id, cursor, height, time_ms, data]
      properties:
        type: {type: string, enum: [payment.failed]}
        id: {type: string, description: The same each time that the event is given}
        cursor: {type: string, description: Gives the events after this one}
        height: {type: [integer, "null"], format: int64, description: Of the account's transaction if one made it}
        time_ms: {$ref: "#/components/schemas/Whole"}
        data: {$ref: "#/components/schemas/FailedKey"}
    RequestEvent:
      type: object
      description: A request has ended unpaid
      required: [type, id, cursor, height, time_ms, data]
      properties:
        type: {type: string, enum: [request.expired, request.withdrawn]}
        id: {type: string, description: The same each time that the event is given}
        cursor: {type: string, description: Gives the events after this one}
        height: {type: [integer, "null"], format: int64, description: Of the account's transaction if one made it}
        time_ms: {$ref: "#/components/schemas/Whole"}
        data: {$ref: "#/components/schemas/EndedRequest"}
    LossEvent:
      type: object
      description: The network was restored from a backup
      required: [type, id, cursor, height, time_ms, data]
      properties:
        type: {type: string, enum: [blocks.lost]}
        id: {type: string, description: The same each time that the event is given}
        cursor: {type: string, description: Gives the events after this one}
        height: {type: [integer, "null"], format: int64, description: Of the account's transaction if one made it}
        time_ms: {$ref: "#/components/schemas/Whole"}
        data: {$ref: "#/components/schemas/LostBlocks"}
    MadeRefund:
      allOf:
        - {$ref: "#/components/schemas/Movement"}
        - type: object
          required: [refund_of, refunded_request]
          properties:
            refund_of: {type: [string, "null"], description: "The payment that it gives back, unless that is in a closed period"}
            refunded_request: {type: [string, "null"], description: The request that that one paid}
    FailedKey:
      type: object
      required: [key, code]
      properties:
        key: {type: string}
        code: {type: string, description: "As in a Refusal. It is voided if this server's file does not know why"}
    EndedRequest:
      type: object
      required: [request, amount]
      properties:
        request: {type: string, description: Its id}
        amount: {type: [integer, "null"], format: int64}
        expires: {type: [integer, "null"], format: int64, description: "Only if it has expired, in seconds since 1970"}
    LostBlocks:
      type: object
      required: [after_height]
      properties:
        after_height: {type: integer, format: int64, description: The earlier events with a greater height are void}
    EventPage:
      type: object
      required: [events, cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        cursor: {type: string, description: To pass next}
    EventNotification:
      type: object
      required: [type, events, cursor]
      properties:
        type: {type: string, enum: [events]}
        events: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Event"}}
        cursor: {type: string}
    TopUp:
      type: object
      additionalProperties: false
      required: [to, amount, key]
      properties:
        to: {type: string, description: An address}
        amount: {$ref: "#/components/schemas/Amount"}
        key: {$ref: "#/components/schemas/Key"}
        memo: {$ref: "#/components/schemas/Memo"}
        again: {type: boolean, default: false, description: Try the key again if it has failed or was cancelled}
    Payment:
      type: object
      additionalProperties: false
      required: [to]
      properties:
        to: {type: string, description: "An address, or a tally: URI"}
        amount: {$ref: "#/components/schemas/Amount", description: "Needed unless the request gives it, and then equal to that"}
        key: {$ref: "#/components/schemas/Key", description: Needed unless the request has an id}
        memo: {$ref: "#/components/schemas/Memo"}
        return_address: {type: boolean, default: false}
        reclaim_after_seconds: {$ref: "#/components/schemas/Whole", description: Lets this wallet take it back if it is unclaimed that long}
        reclaim_after: {$ref: "#/components/schemas/Whole", description: The same in quarters of a second. Give only one of the two}
        again: {type: boolean, default: false, description: Try the key again if it has failed or was cancelled}
    Refund:
      type: object
      additionalProperties: false
      required: [note]
      properties:
        note: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Amount", description: All that is left by default}
        part: {type: integer, format: int64, minimum: 1, maximum: 4294967295, default: 1, description: "Numbers the refunds of one payment: 1, 2, 3. Each is made at most once, after the one before has ended"}
        again: {type: boolean, default: false, description: Try the part again if it has failed or was cancelled}
    Cancellation: {type: object, additionalProperties: false, required: [key], properties: {key: {$ref: "#/components/schemas/Key"}}}
    Cancelled:
      type: object
      required: [status, key]
      properties:
        status: {type: string, enum: [cancelled]}
        key: {type: string}
    Reclaim: {type: object, additionalProperties: false, properties: {key: {$ref: "#/components/schemas/Key"}}}
    Reclaimed:
      type: object
      required: [notes, amount, lost_notes, notes_taken_elsewhere, balance]
      properties:
        notes: {$ref: "#/components/schemas/Whole"}
        amount: {$ref: "#/components/schemas/Whole"}
        lost_notes: {type: integer, format: int64, description: Their recipients claimed these first}
        notes_taken_elsewhere: {type: integer, format: int64, description: Another call or device took these back}
        balance: {$ref: "#/components/schemas/Whole"}
    NewHold:
      type: object
      additionalProperties: false
      required: [to, amount, key, expires_in_seconds]
      properties:
        to: {type: string, description: An address}
        amount: {$ref: "#/components/schemas/Amount"}
        key: {$ref: "#/components/schemas/Key"}
        expires_in_seconds: {type: integer, minimum: 1, maximum: 31622400}
        memo: {$ref: "#/components/schemas/Memo"}
        again: {type: boolean, default: false, description: Try the key again if it has failed or was cancelled}
    NewMandate:
      type: object
      additionalProperties: false
      required: [to, amount, key, every, periods]
      properties:
        to: {type: string, description: An address}
        amount: {$ref: "#/components/schemas/Amount", description: For each period}
        key: {$ref: "#/components/schemas/Key"}
        every: {type: string, description: "A period's length, such as 90s, 3days, week, month or 3months"}
        periods: {type: integer, minimum: 1, maximum: 120}
        memo: {$ref: "#/components/schemas/Memo"}
        again: {type: boolean, default: false, description: Try the key again if it has failed or was cancelled}
    Capture:
      type: object
      additionalProperties: false
      required: [hold, key]
      properties:
        hold: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Amount", description: All that it holds by default}
        key: {$ref: "#/components/schemas/Key"}
        again: {type: boolean, default: false, description: Try the key again if it has failed or was cancelled}
    Collection:
      type: object
      additionalProperties: false
      required: [key, charges]
      properties:
        key: {type: string, minLength: 1, maxLength: 31, description: "The run's name, of at most 31 bytes. Several calls may share it"}
        charges: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Charge"}}
        again: {type: boolean, default: false, description: Try the charges again that have failed or were cancelled}
    Charge:
      type: object
      additionalProperties: false
      required: [hold]
      properties:
        hold: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Amount", description: All that it holds by default}
    Captured:
      type: object
      required: [status, repeat, key, hold, amount, transaction, height]
      properties:
        status: {type: string, enum: [committed]}
        repeat: {type: boolean}
        key: {type: string}
        hold: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Amount"}
        transaction: {$ref: "#/components/schemas/Id"}
        height: {$ref: "#/components/schemas/Whole"}
    Release: {type: object, additionalProperties: false, required: [hold], properties: {hold: {$ref: "#/components/schemas/Id"}}}
    Holds: {type: object, required: [holds], properties: {holds: {type: array, items: {$ref: "#/components/schemas/HoldEntry"}}}}
    HoldEntry:
      type: object
      required: [hold, position, cursor, is_mandate, is_sent, status, amount, captured, memo, payer, payee, opens_time_ms, expires_time_ms, note]
      properties:
        hold: {$ref: "#/components/schemas/Id"}
        position: {$ref: "#/components/schemas/Whole"}
        cursor: {type: string, description: Gives the entries after this one}
        is_mandate: {type: boolean, description: Its payer can cancel it}
        is_sent: {type: boolean, description: This account is its payer}
        status: {type: string, enum: [scheduled, open, captured, released, cancelled, expired]}
        amount: {$ref: "#/components/schemas/Amount"}
        captured: {$ref: "#/components/schemas/Whole"}
        memo: {type: string}
        payer: {type: string, description: An address}
        payee: {type: string, description: An account's id}
        opens_time_ms: {$ref: "#/components/schemas/Whole"}
        expires_time_ms: {$ref: "#/components/schemas/Whole"}
        note: {type: string, description: The id of the payment that its capture is}
    Commit:
      type: object
      required: [status, repeat, key, amount, transaction, height, note, reclaim_time_ms, reclaim_height]
      properties:
        status: {type: string, enum: [committed]}
        repeat: {type: boolean, description: "An earlier call made the payment, so this one moved nothing"}
        key: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        transaction: {$ref: "#/components/schemas/Id"}
        height: {$ref: "#/components/schemas/Whole"}
        note: {$ref: "#/components/schemas/Id"}
        hold: {type: string, description: "The id of the hold or the mandate, if it is one"}
        reclaim_time_ms: {type: [integer, "null"], format: int64, description: From when it can be taken back}
        reclaim_height: {type: [integer, "null"], format: int64}
    Refusal:
      type: object
      required: [status, code, key, error]
      properties:
        status: {type: string, enum: [failed, reclaimed, repeat, committed, unknown, error], description: What it means for the money}
        code:
          type: string
          description: >
            The cause. A code never changes its meaning. With `failed`: overdraft, gave_up, cancelled, voided
            (it failed or was cancelled on another device), hold_ended, impossible (such as an unusable address). With the
            other outcomes: reclaimed, repeat, too_late, try_expired, unknown. With `error`: invalid, key_reused, id_reused,
            uncertain (an earlier order may stand for this one),
            overdraft (the account has never had money, and the key can still be used),
            hold_captured, hold_cancelled, hold_expired, hold_not_open,
            partial, expired, not_refundable, not_reclaimable, not_found, unknown_cursor, period_closed, unauthorized, read_only,
            forbidden, over_limit, needs_approval (by the account's policy or tier, and the key can still be used),
            declined (by the signer), too_soon and vetoed (a recovery),
            unavailable, overloaded, storage, locked_out, stopped (by a control of the operator).
        key: {type: [string, "null"]}
        error: {type: string, description: For people. Its wording may change}
        cursor: {type: string, description: "With period_closed: the cursor from which the same call goes on"}
    Role:
      type: object
      additionalProperties: false
      required: [name, power, keys]
      properties:
        name: {type: string}
        power: {type: string, enum: [till, pay, govern, recover]}
        keys: {type: array, minItems: 1, maxItems: 16, items: {type: string}, description: "Each is ed25519:HEX, p256:HEX, or self"}
        threshold: {type: integer, minimum: 1, maximum: 16}
        daily_amount: {$ref: "#/components/schemas/Whole"}
        daily_transactions: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
    Policy:
      type: object
      additionalProperties: false
      required: [roles]
      properties:
        roles: {type: array, minItems: 1, maxItems: 16, items: {$ref: "#/components/schemas/Role"}}
        recovery_delay_seconds: {$ref: "#/components/schemas/Whole", description: A week by default}
    NewPolicy:
      type: object
      additionalProperties: false
      required: [key, policy]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        policy: {$ref: "#/components/schemas/Policy"}
        hand_over: {type: boolean, default: false, description: Allow a policy in which no governing key stays}
    PolicyStatus:
      type: object
      required: [ruled, policy, own_key, today, day_ends_ms, recovery]
      properties:
        ruled: {type: boolean, description: "If not, the policy is what a plain account amounts to"}
        version: {type: [integer, "null"], description: "Of ruled accounts: 1 or 2"}
        policy: {$ref: "#/components/schemas/Policy"}
        own_key: {type: [string, "null"]}
        today: {type: array, items: {$ref: "#/components/schemas/RoleUsage"}}
        day_ends_ms: {$ref: "#/components/schemas/Whole"}
        recovery: {oneOf: [{$ref: "#/components/schemas/PendingRecovery"}, {type: "null"}]}
    RoleUsage:
      type: object
      required: [role, sent, transactions]
      properties: {role: {type: string}, sent: {$ref: "#/components/schemas/Whole"}, transactions: {$ref: "#/components/schemas/Whole"}}
    PendingRecovery:
      type: object
      required: [heir, ready_time_ms, is_ready]
      properties: {heir: {type: string}, ready_time_ms: {$ref: "#/components/schemas/Whole"}, is_ready: {type: boolean}}
    Kit: {type: object, required: [kit], properties: {kit: {type: string}}}
    GivenKit: {type: object, additionalProperties: false, required: [kit], properties: {kit: {type: string}}}
    ViewKey: {type: object, required: [view_key], properties: {view_key: {type: string}}}
    Member: {type: object, required: [key], properties: {key: {type: string}}}
    RecoveryRequest:
      type: object
      required: [request, account, heir]
      properties: {request: {type: string}, account: {type: string}, heir: {type: string}}
    RecoveryApproval:
      type: object
      additionalProperties: false
      required: [request, account, heir]
      properties:
        request: {type: string}
        account: {type: string, description: "An address of the account that you guard for this person, from your own records"}
        heir: {type: string, description: "The new key, as the account's owner has told it to you. Never copy it from the request"}
    RecoveryStart:
      type: object
      additionalProperties: false
      required: [kit, approved]
      properties:
        kit: {type: string}
        approved: {type: array, minItems: 1, items: {type: string}, description: The request as each guardian has returned it}
    StartedRecovery:
      type: object
      required: [status, recovery]
      properties: {status: {type: string, enum: [pending]}, recovery: {$ref: "#/components/schemas/PendingRecovery"}}
    FinishedRecovery:
      type: object
      required: [status, kit, wallet_file]
      properties:
        status: {type: string, enum: [committed]}
        kit: {type: string}
        wallet_file: {type: string, description: "The account's wallet, which lies beside the server's own and has its passphrase"}
    Veto: {type: object, additionalProperties: false, required: [key], properties: {key: {$ref: "#/components/schemas/Key"}}}
    ProposedOrder:
      type: object
      additionalProperties: false
      required: [key]
      description: Give either `to` or `policy`
      properties:
        key: {$ref: "#/components/schemas/Key"}
        to: {type: string, description: "An address, or a tally: URI that does not expire"}
        amount: {$ref: "#/components/schemas/Amount"}
        memo: {$ref: "#/components/schemas/Memo"}
        policy: {$ref: "#/components/schemas/Policy"}
        hand_over: {type: boolean, default: false}
    Proposal: {type: object, additionalProperties: false, required: [proposal], properties: {proposal: {type: string}}}
    NeedsApproval:
      type: object
      required: [status, key, proposal]
      properties:
        status: {type: string, enum: [needs_approval]}
        key: {type: string}
        proposal: {type: string, description: For the next approver}
    ShownProposal:
      type: object
      required: [account, key, kind, amount, to, memo, policy, tier]
      properties:
        account: {$ref: "#/components/schemas/Id"}
        key: {type: string}
        kind: {type: string, enum: [sent, minted, redeemed, governed]}
        amount: {$ref: "#/components/schemas/Whole"}
        to: {type: [string, "null"]}
        memo: {type: string}
        policy: {oneOf: [{$ref: "#/components/schemas/Policy"}, {type: "null"}]}
        tier: {type: [string, "null"]}
        upgrade: {type: boolean, description: It would move the account to version 2}
    Governed:
      type: object
      required: [status, repeat, key, amount, transaction, height]
      properties:
        status: {type: string, enum: [committed]}
        repeat: {type: boolean, description: An earlier call or another device carried it out}
        key: {type: string}
        amount: {$ref: "#/components/schemas/Whole"}
        transaction: {$ref: "#/components/schemas/Id"}
        height: {$ref: "#/components/schemas/Whole"}
        note: {type: [string, "null"], description: A payment's id}
        reclaim_time_ms: {type: "null"}
        reclaim_height: {type: "null"}
    NewTier:
      type: object
      additionalProperties: false
      required: [key, certificate]
      properties: {key: {$ref: "#/components/schemas/Key"}, certificate: {type: string}}
    Limits:
      type: object
      required: [tier, tier_ends_ms, balance_cap, daily_cap, sent_today, day_ends_ms, fee_basis_points]
      properties:
        tier: {type: [string, "null"]}
        tier_ends_ms: {type: [integer, "null"], format: int64}
        balance_cap: {type: [integer, "null"], format: int64}
        daily_cap: {type: [integer, "null"], format: int64}
        sent_today: {type: [integer, "null"], format: int64}
        day_ends_ms: {$ref: "#/components/schemas/Whole"}
        fee_basis_points: {$ref: "#/components/schemas/Whole"}
    Receipt:
      type: object
      required: [version, statement, receipt, note]
      properties:
        version: {type: integer}
        statement: {type: string}
        receipt: {type: string}
        note: {type: string}
    Health:
      type: object
      required: [status, height]
      properties:
        status: {type: string, enum: [ok]}
        role: {type: string, enum: [leader, follower, alone, undecided], description: "Only in a pair. It is leader or follower only while each has all of the other's requests"}
        height: {$ref: "#/components/schemas/Whole"}
    Balance:
      type: object
      required: [address, balance, unclaimed, unclaimed_notes, revocable, set_aside, reclaimable, height, lost_payments, held, mandated]
      properties:
        address: {type: string}
        balance: {$ref: "#/components/schemas/Whole"}
        unclaimed: {$ref: "#/components/schemas/Whole"}
        unclaimed_notes: {$ref: "#/components/schemas/Whole"}
        revocable: {type: integer, format: int64, description: The part of unclaimed that its senders may take back}
        set_aside: {type: integer, format: int64, description: For payments with no outcome yet}
        reclaimable: {type: integer, format: int64, description: Sent and unclaimed and this wallet's to take back}
        height: {$ref: "#/components/schemas/Whole"}
        lost_payments: {type: integer, format: int64, description: In blocks that the network has lost}
        spendable: {type: integer, format: int64, description: "The balance and the final notes, less what is set aside, and less what the account's tier would refuse or charge"}
        stopped_by: {type: [string, "null"], description: "The operator's control, `frozen` or `no_permit`, under which nothing is spendable"}
        held: {type: integer, format: int64, description: In holds that it has given and that have not ended}
        mandated: {type: integer, format: int64, description: The same for mandates}
        statements_void_after: {type: integer, format: int64, description: "Only if blocks of a closed period were lost. In statements saved before that, the rows after this height are void"}
        catching_up: {type: boolean, description: "The server is reading a backlog of notes, and these figures go only as far as it has read"}
        unsearched_notes: {type: integer, format: int64, description: "Only if `restore` was cut off. Run it again, since one of these may be a payment"}
    Incoming:
      type: object
      required: [cursor, amount, memo, return_address, height, time_ms, position, note, request, requested_amount, underpaid, late, duplicate_of, unreadable, hold]
      properties:
        cursor: {$ref: "#/components/schemas/Whole"}
        amount: {$ref: "#/components/schemas/Amount"}
        memo: {type: string}
        return_address: {type: [string, "null"]}
        height: {$ref: "#/components/schemas/Whole"}
        time_ms: {$ref: "#/components/schemas/Whole"}
        payer: {type: string, description: "The account whose transaction made it, if payers were asked for"}
        position: {$ref: "#/components/schemas/Whole"}
        note: {$ref: "#/components/schemas/Id"}
        request: {type: [string, "null"], description: The id of the one-time request that it names}
        requested_amount: {type: [integer, "null"], format: int64, description: What that request asked for if the payment carries its terms or this wallet file made it}
        underpaid: {type: [boolean, "null"], description: "It is less than that, so it does not settle the request. Null if the terms are not known"}
        late: {type: [boolean, "null"], description: "Its block is dated past the expiry or the withdrawal, so it does not settle the request. Null if the terms are not known"}
        duplicate_of: {type: [string, "null"], description: The payment that had settled that request already}
        unreadable: {type: boolean, description: "Only the device that claimed it can read its memo, its request and its return address"}
        hold: {type: [string, "null"], description: The id of the hold or the mandate that it was captured from}
    IncomingPage:
      type: object
      required: [payments, cursor]
      properties:
        payments: {type: array, items: {$ref: "#/components/schemas/Incoming"}}
        cursor: {type: integer, format: int64, description: To pass next}
    Arrival:
      type: object
      description: Its other fields are those of an Incoming, which it also becomes once it is claimed
      required: [cursor, note, amount, memo, return_address, height, time_ms, request, requested_amount, underpaid, late]
      properties:
        cursor: {type: string}
        note: {$ref: "#/components/schemas/Id"}
        amount: {$ref: "#/components/schemas/Amount"}
        memo: {type: string}
        return_address: {type: [string, "null"]}
        height: {$ref: "#/components/schemas/Whole"}
        time_ms: {$ref: "#/components/schemas/Whole"}
        request: {type: [string, "null"]}
        requested_amount: {type: [integer, "null"], format: int64}
        underpaid: {type: [boolean, "null"]}
        late: {type: [boolean, "null"]}
    ArrivalsPage:
      type: object
      required: [payments, cursor]
      properties:
        payments: {type: array, items: {$ref: "#/components/schemas/Arrival"}}
        cursor: {type: [string, "null"], description: To pass next}
    RequestWithdrawal: {type: object, additionalProperties: false, required: [id], properties: {id: {type: string}}}
    RequestWithdrawn:
      type: object
      required: [status, id]
      properties:
        status: {type: string, enum: [withdrawn]}
        id: {type: string}
    SupplyChange:
      type: object
      additionalProperties: false
      required: [amount, key]
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        key: {$ref: "#/components/schemas/Key"}
        again: {type: boolean, default: false, description: Try the key again if it has failed or was cancelled}
    SupplyChanged:
      type: object
      required: [status, repeat, key, amount, transaction, height]
      properties:
        status: {type: string, enum: [committed]}
        repeat: {type: boolean}
        key: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        transaction: {$ref: "#/components/schemas/Id"}
        height: {$ref: "#/components/schemas/Whole"}
    Supply:
      type: object
      required: [supply, height, time_ms, block]
      properties:
        supply: {$ref: "#/components/schemas/Whole"}
        height: {$ref: "#/components/schemas/Whole"}
        time_ms: {$ref: "#/components/schemas/Whole"}
        block: {type: string, description: Its hash}
    PeriodEnd: {type: object, additionalProperties: false, required: [to_ms], properties: {to_ms: {$ref: "#/components/schemas/Whole"}, rows: {$ref: "#/components/schemas/Whole", description: "How many rows of the period's statement were saved. With another number, nothing is closed"}}}
    Closing:
      type: object
      required: [payments, cursor]
      properties:
        payments: {type: integer, format: int64, description: How many this call has moved out}
        cursor: {type: integer, format: int64, description: The incoming payments go on from this one}
    Notification:
      type: object
      required: [type, payments, cursor]
      properties:
        type: {type: string, enum: [payments.received, payments.lost], description: "With payments.lost the network was restored from a backup, and what came after `cursor` is void unless it is posted again"}
        payments: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Incoming"}}
        cursor: {$ref: "#/components/schemas/Whole"}
    Entry:
      type: object
      required: [kind, status, amount, memo, address, key, height, time_ms, reclaim_height, reclaim_time_ms, revocable, transaction, note, request]
      properties:
        kind: {type: string, enum: [sent, received, minted, redeemed, rotated, governed, fee, held, captured, released, returned]}
        status: {type: string, enum: [pending, committed, failed, unclaimed, claimed, reclaimed, lost]}
        amount: {$ref: "#/components/schemas/Whole"}
        memo: {type: string}
        address: {type: [string, "null"], description: Whom it was sent to or the return address that came with it}
        key: {type: [string, "null"]}
        height: {type: [integer, "null"], format: int64}
        time_ms: {type: [integer, "null"], format: int64}
        reclaim_height: {type: [integer, "null"], format: int64}
        reclaim_time_ms: {type: [integer, "null"], format: int64}
        revocable: {type: boolean, description: It is unclaimed and its sender may take it back}
        transaction: {type: [string, "null"], description: Of this account's orders only}
        note: {type: [string, "null"], description: The payment's id}
        refunded: {type: integer, format: int64, description: "How much of a received payment has been given back, if it was looked up by itself"}
        payer: {type: [string, "null"], description: "The account that made a received payment, if that was asked for"}
        request: {type: [string, "null"]}
    HistoryPage:
      type: object
      required: [entries, next]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        next: {type: [string, "null"], description: The cursor of the older entries}
    Movement:
      type: object
      required: [cursor, kind, amount, balance, transaction, height, time_ms, address, key, memo, note, request, revocable]
      properties:
        cursor: {type: string}
        kind: {type: string, enum: [opening, received, sent, reclaimed, minted, redeemed, held, returned, fee], description: "Only sent, redeemed, held and fee lower the balance"}
        amount: {$ref: "#/components/schemas/Amount"}
        balance: {type: integer, format: int64, description: After this movement}
        transaction: {$ref: "#/components/schemas/Id"}
        height: {$ref: "#/components/schemas/Whole"}
        time_ms: {type: integer, format: int64, description: A received payment has the date of its claim}
        address: {type: [string, "null"]}
        key: {type: [string, "null"]}
        memo: {type: string}
        note: {type: [string, "null"], description: The payment's id}
        request: {type: [string, "null"]}
        revocable: {type: boolean, description: It was sent so that it could be taken back}
    StatementPage:
      type: object
      required: [movements, cursor]
      properties:
        movements: {type: array, items: {$ref: "#/components/schemas/Movement"}}
        cursor: {type: [string, "null"], description: To pass next}
