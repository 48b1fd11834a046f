openapi: 3.1.0
info:
  title: Fenceline
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Grants access, revokes it, and proves which components stopped. Any log node serves all of it.

    Unknown fields and parameters are refused. Every reply has the header `Fenceline-Leads`, which is
    `true` from the leader; a client that stays with the leader saves a hop. Each operation's
    `security` lists the roles, of which a token needs one. A token that is confined to some
    apps may use only the operations that have `x-confined`, and only for its apps.
servers:
  - url: https://localhost:7403
paths:
  /v1/revokes:
    post:
      operationId: revoke
      x-confined: true
      summary: Revoke a grant, or all grants of a patient, of an app or of the two
      description: |
        With `Accept: application/jsonl` the reply is streamed: an `Accepted` line as soon as the
        revoke is durable, and the `Receipt` once it is complete or the wait is over. If the second
        line is missing, ask for the receipt by its id. If the key had been seen, the receipt comes with
        `repeated` and `live_again`, as in `Accepted`. If it missed a live grant, it comes with `still_live`.
        Revoking a whole app, here or in a batch, needs the role `admin` as well.
      security: [token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/case"
        - $ref: "#/components/parameters/only"
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Target" } }
      responses:
        "200":
          description: Accepted and complete, or accepted and streamed.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/replayed" }
          content:
            application/json: { schema: { $ref: "#/components/schemas/Receipt" } }
            application/jsonl:
              schema:
                description: Each line.
                oneOf:
                  - $ref: "#/components/schemas/Accepted"
                  - $ref: "#/components/schemas/Receipt"
        "202":
          description: Accepted, so its deadline holds. The receipt is still pending.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/replayed" }
          content:
            application/json: { schema: { $ref: "#/components/schemas/Receipt" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/revokes/batch:
    post:
      operationId: revokeBatch
      x-confined: true
      summary: Revoke many targets, all or none
      description: Target i gets the receipt `first + i`. It streams as a single revoke does.
      security: [token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/case"
        - $ref: "#/components/parameters/only"
        - name: key_owner
          in: query
          description: |
            The name of the token to which the key belongs, for finishing its file. The key must begin with `file-`,
            and the caller needs the role `audit` too.
          schema: { $ref: "#/components/schemas/Text" }
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Targets" } }
      responses:
        "200":
          description: Accepted and all complete, or accepted and streamed.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/replayed" }
          content:
            application/json: { schema: { $ref: "#/components/schemas/RevokedBatch" } }
            application/jsonl:
              schema:
                description: Each line.
                oneOf:
                  - $ref: "#/components/schemas/Accepted"
                  - $ref: "#/components/schemas/Completion"
        "202":
          description: Accepted, and not all complete yet.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/replayed" }
          content:
            application/json: { schema: { $ref: "#/components/schemas/RevokedBatch" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/revokes/preview:
    post:
      operationId: previewRevokes
      x-confined: true
      summary: What revoking these targets, in order, would end now
      security: [token: [revoke]]
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Targets" } }
      responses:
        "200":
          description: Nothing has changed.
          content:
            application/json:
              schema:
                type: object
                required: [ended, counts, ended_nothing]
                properties:
                  ended: { type: integer, description: The live grants that would end. }
                  counts: { type: array, items: { type: integer }, description: The same for each target. }
                  ended_nothing: { $ref: "#/components/schemas/EndedNothing" }
                  still_live: { $ref: "#/components/schemas/StillLive" }
                  still_live_incomplete: { type: boolean, description: Present if the log stopped looking for those. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/calls:
    post:
      operationId: streamCalls
      x-confined: true
      summary: Many single revokes, grants and lookups on one request
      description: |
        The request may stay open. Each line is `N revoke KEY JSON`, `N grant JSON` or `N lookup JSON`:
        a number of the caller's choice, and the idempotency key and body of `/v1/revokes`, `/v1/grants`
        or `/v1/lookups`. Each call needs its own role, and is admitted and answered by itself.
        `N grant-once KEY JSON` is a grant with an idempotency key. A node that takes it names it in the
        header `fenceline-more-calls` of every reply.

        A reply line is `N KIND JSON`. `accepted` is a revoke's acceptance. `done` has the operation's
        reply and `problem` its refusal; either ends the call. Ignore other kinds.

        `N revokes {"revokes":[{"key":KEY,"patient":...},...]}` is a group of up to 64 single revokes, each
        with its own key, outcome and receipt, and perhaps an `only` as in `/v1/revokes`. Its `accepted` has
        `revokes`: in order, an `accepted` or a `problem` for each.
        Receipts come as they complete, in `receipts` lines and in `done`, as `runs`.
        A run is a whole `receipt`, and in `alike` the receipts that differ from it only in `id`, `target`,
        `epoch`, `known` and `ended`. One that has not come by `done` is pending. A `problem` line refuses
        the whole group.

        `N receipts {"ids":[ID,...]}` waits for the receipts of up to 64 revokes that were accepted earlier,
        and is answered with the same `receipts` and `done`. A node that takes it names it in
        `fenceline-more-calls`.

        `N grants KEY {"grants":[...]}` is a group of up to 64 single grants with one idempotency key, and
        `N lookups {"grants":[...]}` one of lookups. Each acts as its batch does, within the limits of single calls.
        The reply to `grants` has a batch's `tickets`, `ends` and `held`, and in `refused` the `index` and `problem`
        of each grant that has no ticket. A node that takes them names them in `fenceline-more-calls`.

        With the header `Prefer: return=minimal`, an outcome may also have `next`. Its items stand for the
        request's next revokes, which are new and took the next ids. Each is `ended`, or -1 if nothing that
        the target covers was ever granted. A run may then also have `asked`, whose items are
        `[id, epoch, ended]`, again with -1. Their target is that of the first revoke that got the id.

        After a malformed line the node says `0 problem JSON` and reads no further.
      security: [token: [revoke], token: [grant], token: [lookup]]
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        content:
          text/plain: { schema: { type: string } }
      responses:
        "200":
          description: It ends when the request has, and every call is answered.
          content:
            text/plain: { schema: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/grants:
    post:
      operationId: grant
      x-confined: true
      summary: Grant, or grant again after a revoke
      description: If the grant is in another epoch, the 409 problem has the current `epoch`. An end that has passed gives 400.
      security: [token: [grant]]
      parameters:
        - $ref: "#/components/parameters/once"
        - $ref: "#/components/parameters/closes"
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/GrantRequest" } }
      responses:
        "200":
          description: Granted. Repeating the request gives the same ticket.
          content:
            application/json: { schema: { $ref: "#/components/schemas/GrantState" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/grants/batch:
    post:
      operationId: grantBatch
      x-confined: true
      summary: Grant many
      security: [token: [grant]]
      parameters:
        - $ref: "#/components/parameters/once"
        - $ref: "#/components/parameters/closes"
        - name: tickets
          in: query
          description: A bulk load is quicker without them.
          schema: { type: boolean, default: true }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [grants]
              properties:
                grants:
                  { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/GrantRequest" } }
      responses:
        "200":
          description: Every item that is not among the conflicts was granted.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Granted" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/grants/list:
    post:
      operationId: listGrants
      x-confined: true
      summary: All that a patient has ever granted, to every app or to one
      security: [token: [grant], token: [lookup], token: [audit]]
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Patient" } }
      responses:
        "200":
          description: The grants, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [grants]
                properties:
                  grants: { $ref: "#/components/schemas/ListedGrants" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/grants/history:
    post:
      operationId: grantHistory
      summary: Whether each of a patient's grants is live, and every revoke that ended it
      security: [token: [audit]]
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Patient" } }
      responses:
        "200":
          description: The grants, oldest first, and the receipts that they name.
          content:
            application/json: { schema: { $ref: "#/components/schemas/GrantHistory" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/consent-records/read:
    post:
      operationId: readConsentRecords
      x-confined: true
      summary: What fenceline-fhir remembers of Consents, and revoke --file of its batches. Other programs have no use for it
      description: The role revoke alone reaches only the keys that begin with `Revoke/`. Any of the roles reaches `Setting/zone`. A confined token reaches only keys that begin with `Grant/`, and its apps have their own.
      security: [token: [grant], token: [revoke], token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys]
              properties:
                keys: { type: array, maxItems: 50, uniqueItems: true, items: { type: string } }
      responses:
        "200":
          description: A record for each key. One that was never written has revision 0 and an empty value.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  records:
                    type: array
                    items:
                      type: object
                      required: [key, revision, value, restored]
                      properties:
                        key: { type: string }
                        revision: { type: integer }
                        value: { type: string }
                        restored: { type: boolean, description: It was last written before a restore. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/consent-records/write:
    post:
      operationId: writeConsentRecords
      x-confined: true
      summary: Replaces each of those records that is still at the revision given
      description: A key that does not begin with `Revoke/` or `Grant/` needs both roles.
      security: [token: [grant], token: [revoke]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [records]
              properties:
                records:
                  type: array
                  maxItems: 50
                  items:
                    type: object
                    additionalProperties: false
                    required: [key, revision, value]
                    properties:
                      key: { type: string, maxLength: 256 }
                      revision: { type: integer, minimum: 0 }
                      value: { type: string, maxLength: 64000 }
      responses:
        "200":
          description: Whether each was written.
          content:
            application/json:
              schema:
                type: object
                required: [written]
                properties:
                  written: { type: array, items: { type: boolean } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lookups:
    post:
      operationId: lookUp
      x-confined: true
      summary: A grant's epoch and ticket
      security: [token: [grant], token: [lookup]]
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Grant" } }
      responses:
        "200":
          description: Its state. A grant never seen has no ticket.
          content:
            application/json: { schema: { $ref: "#/components/schemas/GrantState" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lookups/batch:
    post:
      operationId: lookUpBatch
      x-confined: true
      summary: Many grants' epochs and tickets
      security: [token: [grant], token: [lookup]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [grants]
              properties:
                grants:
                  { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Grant" } }
      responses:
        "200":
          description: One state for each item, in order.
          content:
            application/json:
              schema:
                type: object
                required: [grants]
                properties:
                  grants: { type: array, items: { $ref: "#/components/schemas/GrantState" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/receipts/{id}:
    get:
      operationId: receipt
      x-confined: true
      summary: A receipt
      description: The role `revoke` reads only receipts whose requester is the token's name.
      security: [token: [audit], token: [revoke]]
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
        - $ref: "#/components/parameters/wait"
        - name: format
          in: query
          description: "`full` lists every component, and has the proof once the receipt is complete."
          schema: { type: string, enum: [compact, full, text, html], default: compact }
      responses:
        "200":
          description: The receipt, pending or complete.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Receipt" } }
            text/plain: { schema: { type: string } }
            text/html: { schema: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/roll-calls/{id}:
    get:
      operationId: rollCall
      x-confined: true
      summary: Which components themselves confirmed a revoke
      description: |
        It waits up to 2 s for the roll call, and then says 503. The role `revoke` reads only those of
        receipts whose requester is the token's name. A receipt from before an upgrade or a restore may have none.
      security: [token: [audit], token: [revoke]]
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
      responses:
        "200":
          description: The roll call, with its proof.
          content:
            application/json: { schema: { $ref: "#/components/schemas/RollCall" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/completion:
    get:
      operationId: completion
      x-confined: true
      summary: Whether a range of receipts is complete
      security: [token: [audit], token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/first"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The answer, as soon as it is yes or the wait is over.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Completion" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/standings/{id}:
    get:
      operationId: standing
      x-confined: true
      summary: The hosts on which a revoke has yet to take effect
      description: It is no receipt. The role `revoke` reads only those whose requester is the token's name.
      security: [token: [audit], token: [revoke]]
      parameters:
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The answer, once the receipt is complete, only silent hosts are left, or the wait is over.
          content:
            application/json:
              schema:
                type: object
                required: [id, complete, stopped_by, except_on]
                properties:
                  id: { $ref: "#/components/schemas/Id" }
                  complete: { type: boolean }
                  stopped_by: { type: string, format: date-time, description: When every host must have stopped. }
                  except_on:
                    description: Guarded work has stopped on every host but these.
                    type: array
                    items:
                      type: object
                      required: [host, components, silent]
                      properties:
                        host: { type: string }
                        components: { type: integer, description: How many are not accounted for. }
                        silent: { type: boolean, description: It has not renewed its lease for 0.4 s. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/summary:
    get:
      operationId: summary
      x-confined: true
      summary: What up to 10,000 receipts come to
      description: The role `revoke` sums up only receipts whose requester is the token's name.
      security: [token: [audit], token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/first"
        - $ref: "#/components/parameters/last"
      responses:
        "200":
          description: The summary.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Summary" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/holds:
    post:
      operationId: hold
      x-confined: true
      summary: Stop a grant, a patient or an app without ending it
      description: |
        The target is as for a revoke, and a whole app needs the role `admin` as well. The receipt's id is the hold's.
        A repeated key gives the first receipt, or `not-done` if that hold has been closed.
      security: [token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [case, reason]
              properties:
                patient: { $ref: "#/components/schemas/Text" }
                app: { $ref: "#/components/schemas/Text" }
                scope: { $ref: "#/components/schemas/Scope" }
                case: { $ref: "#/components/schemas/Text" }
                reason: { $ref: "#/components/schemas/Text" }
                epoch:
                  type: integer
                  minimum: 0
                  description: For one grant. The answer is `not-done` if the grant is in another epoch.
      responses:
        "200": { $ref: "#/components/responses/HoldReceipt" }
        "202": { $ref: "#/components/responses/HoldReceipt" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/holds/lift:
    post:
      operationId: lift
      x-confined: true
      summary: Close one hold or bar
      description: |
        One that an `admin` placed needs that role as well. A repeat gives the first receipt, or `not-done` if the
        hold became a revoke.
      security: [token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [hold]
              properties:
                hold: { $ref: "#/components/schemas/Id" }
                reason: { $ref: "#/components/schemas/Text" }
      responses:
        "200": { $ref: "#/components/responses/HoldReceipt" }
        "202": { $ref: "#/components/responses/HoldReceipt" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/holds/revoke:
    post:
      operationId: revokeHeld
      x-confined: true
      summary: Turn a hold into a revoke of its target
      description: |
        It needs the same roles as a lift. A repeat gives the first receipt, or `not-done` if the hold was lifted.
        Without `bar`, the id of an open bar gets `not-done` too.
      security: [token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/wait"
        - { name: bar, in: query, description: Also bar the app., schema: { type: boolean, default: false } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [hold]
              properties:
                hold: { $ref: "#/components/schemas/Id" }
                reason: { $ref: "#/components/schemas/Text" }
      responses:
        "200": { $ref: "#/components/responses/HoldReceipt" }
        "202": { $ref: "#/components/responses/HoldReceipt" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/bars:
    post:
      operationId: bar
      x-confined: true
      summary: Revoke a whole app, and refuse it new grants
      description: |
        It needs the role `admin` as well. The bar is a hold whose id is the receipt's, and is lifted like any other.
      security: [token: [revoke]]
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [app, case, reason]
              properties:
                app: { $ref: "#/components/schemas/Text" }
                case: { $ref: "#/components/schemas/Text" }
                reason: { $ref: "#/components/schemas/Text" }
      responses:
        "200": { $ref: "#/components/responses/HoldReceipt" }
        "202": { $ref: "#/components/responses/HoldReceipt" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/holds/list:
    post:
      operationId: listHolds
      summary: List the open holds and bars
      security: [token: [audit]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                case: { $ref: "#/components/schemas/Text" }
                patient:
                  type: string
                  description: Only the holds that name this patient. The answer is `holds-off` if there can be none.
                after: { type: integer, minimum: 0, description: The last page's `next`. }
                limit: { type: integer, minimum: 1, maximum: 1000, default: 1000 }
      responses:
        "200":
          description: In order of id. A page may be short, or empty, and not be the last.
          content:
            application/json:
              schema:
                type: object
                required: [holds]
                properties:
                  holds: { type: array, items: { $ref: "#/components/schemas/Hold" } }
                  recovery:
                    $ref: "#/components/schemas/Hold"
                    description: An unfinished recovery's hold, unless a patient or another case was asked for. No lift closes it.
                  next: { type: integer, description: Absent on the last page. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/fleet-upgraded:
    put:
      operationId: fleetUpgraded
      summary: Let a cluster from before 0.5.0 take holds
      description: From then on no older agent or guard gets a lease. It cannot be undone.
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }

  /v1/searches:
    post:
      operationId: search
      x-confined: true
      summary: Find receipts
      description: |
        A search for a patient also finds the revokes of whole apps that ended a grant of that patient.
        Of the holds of whole apps and of recoveries, it finds those that stopped such a grant.
        One that names a patient and an app finds every revoke of that whole patient and of that whole
        app, whatever it ended. A page may be short, or empty, and not be the last.
      security: [token: [audit]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                patient: { $ref: "#/components/schemas/Text" }
                app: { $ref: "#/components/schemas/Text" }
                scope: { $ref: "#/components/schemas/Scope" }
                case: { $ref: "#/components/schemas/Text" }
                requester: { type: string, description: "A token's name, or `ISSUER:PERSON`. No index helps, so give times too." }
                from: { type: string, format: date-time, description: The earliest acceptance to match. }
                until: { type: string, format: date-time, description: The first acceptance not to match. }
                after: { type: integer, minimum: 0, description: The last page's `next`. }
                limit: { type: integer, minimum: 1, maximum: 1000, default: 100 }
                include: { enum: [revokes, holds], default: revokes, description: "With `holds`, it finds holds and lifts too." }
      responses:
        "200":
          description: Compact receipts in order of id.
          content:
            application/json:
              schema:
                type: object
                required: [receipts]
                properties:
                  receipts: { type: array, items: { $ref: "#/components/schemas/Receipt" } }
                  next: { type: integer, description: Absent on the last page. }
                  grants:
                    description: If a patient was named, their grants now, to every app or to the one named.
                    $ref: "#/components/schemas/ListedGrants"
                  unaffected_by:
                    description: |
                      If a patient and an app were named, the receipts on this page that name no patient,
                      and neither ended nor held such a grant of this patient.
                    $ref: "#/components/schemas/Ids"
                  perhaps_unaffected_by:
                    description: If a patient was named, the receipts on this page of which the log cannot tell that.
                    $ref: "#/components/schemas/Ids"
                  closed:
                    description: The holds and bars on this page that have been closed since.
                    type: array
                    items:
                      type: object
                      required: [hold, by, revoked]
                      properties:
                        hold: { $ref: "#/components/schemas/Id" }
                        by: { $ref: "#/components/schemas/Id" }
                        revoked: { type: boolean, description: False for a lift. }
                  accepted_by:
                    description: |
                      If a patient was named, the receipts on this page whose `accepted.latest` a wrong clock
                      has put ahead. Each had been accepted by this time, which is not signed.
                    type: array
                    items:
                      type: object
                      required: [receipt, time]
                      properties:
                        receipt: { $ref: "#/components/schemas/Id" }
                        time: { type: string, format: date-time }
        default: { $ref: "#/components/responses/Problem" }
  /v1/watch:
    post:
      operationId: watch
      x-confined: true
      summary: The next page of the stream of revokes, ends, holds and lifts
      description: |
        Events come in order of position. Send each reply's `cursor` as the next `after`, to any node.
        With `wait`, the reply comes once there is an event, once the events that were sent are
        complete, or once the time is over. A cursor from history that a restore or a recovery has
        lost gets 410.
      security: [token: [audit]]
      parameters:
        - $ref: "#/components/parameters/wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                app:
                  description: Only what touches this app's grants. The default is all that the token may see.
                  type: string
                after:
                  description: A cursor, or `now` for the cursor of the present. The default is the beginning.
                  type: string
                limit: { description: The most receipts on the page., type: integer, minimum: 1, maximum: 10000, default: 1000 }
      responses:
        "200":
          description: A page, which may have no events.
          content:
            application/json:
              schema:
                type: object
                required: [events, cursor, complete_through, more]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Change" } }
                  cursor: { type: string }
                  complete_through: { description: Every receipt up to this id is complete., type: integer, format: int64 }
                  more: { description: The node has more at once., type: boolean }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cases/summary:
    post:
      operationId: summarizeCase
      summary: What the receipts of a case come to, and which ended nothing
      description: |
        One reply covers at most 10,000 receipts. While `more` is true, ask again with `through` as
        `after`, and add the replies up.
      security: [token: [audit]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [case]
              properties:
                case: { $ref: "#/components/schemas/Text" }
                from: { type: string, format: date-time, description: The earliest acceptance to count. }
                until: { type: string, format: date-time, description: The first acceptance not to count. }
                after: { type: integer, minimum: 0, description: Only later ids are counted. }
      responses:
        "200":
          description: The sums for this stretch of ids.
          content:
            application/json:
              schema:
                type: object
                required: [revokes, pending, ended, ended_nothing, most_absent, through, more]
                properties:
                  revokes: { type: integer }
                  pending: { type: integer }
                  ended: { type: integer, description: How many live grants they ended. }
                  ended_nothing:
                    type: array
                    items:
                      type: object
                      required: [id, target, known]
                      properties:
                        id: { $ref: "#/components/schemas/Id" }
                        target: { $ref: "#/components/schemas/Target" }
                        known: { type: boolean, description: False if nothing that it covers had ever been granted. }
                  last_stale: { type: string, format: date-time, description: Absent if there is no revoke. }
                  most_absent: { type: integer, description: As in `Summary`. }
                  fully_guarded: { type: boolean, description: Whether all of their components were. Absent if that is not known. }
                  through: { type: integer, description: The last id that was examined. }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Problem" }
  /v1/stores/{name}:
    put:
      operationId: declareStore
      summary: Declare a store that must erase what is revoked, or change its owner or limit
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/store"
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [owner, erase_within_seconds]
              properties:
                owner: { description: The name of the token that speaks for it., type: string }
                erase_within_seconds: { type: integer, minimum: 1 }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: retireStore
      summary: Retire a store, so that no later revoke waits for its erasure
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/store"
        - $ref: "#/components/parameters/key"
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: beginSweep
      x-confined: true
      summary: What a store's owner may state after a sweep that begins now
      security: [token: [grant], token: [lookup], token: [revoke], token: [audit], token: [admin], token: [monitor]]
      parameters:
        - $ref: "#/components/parameters/store"
      responses:
        "200":
          description: The token has the name of the store's owner.
          content:
            application/json:
              schema:
                type: object
                required: [generation, complete_through, erase_within_seconds, marks]
                properties:
                  generation: { description: It rises whenever the store is reset., type: integer }
                  complete_through: { description: Every receipt up to this id is complete., type: integer, format: int64 }
                  erase_within_seconds: { type: integer }
                  marks: { description: The marks of the statements that stand. Reset the store if it has been restored since any of them., type: array, maxItems: 2, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/erasures:
    post:
      operationId: stateErasure
      x-confined: true
      summary: State that a store holds nothing revoked through a position
      description: |
        The token must have the name of the store's owner. Every receipt up to `through` must have been
        complete before the sweep began. It gets 409 if one is still pending, or if the store has left
        that generation. A repeat is harmless.
      security: [token: [grant], token: [lookup], token: [revoke], token: [audit], token: [admin], token: [monitor]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [store, through]
              properties:
                store: { type: string }
                through: { type: integer, format: int64, minimum: 0 }
                generation: { type: integer, minimum: 0, default: 0 }
                kept: { description: How many revoked copies may be left., type: integer, format: int64, minimum: 0, default: 0 }
                exceptions: { description: What was not swept. It must name no patient., type: string, maxLength: 128 }
                mark: { description: "The owner's own note of the store's state, by which its next sweep can tell a restore.", type: string, maxLength: 128 }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/erasures/reset:
    post:
      operationId: resetStore
      x-confined: true
      summary: Void the statements of a store that has been restored
      description: The token must have the name of the store's owner, or the role `admin` for all apps.
      security: [token: [grant], token: [lookup], token: [revoke], token: [audit], token: [admin], token: [monitor]]
      parameters:
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [store]
              properties:
                store: { type: string }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/erasures/report:
    post:
      operationId: reportErasure
      summary: Which stores have erased a case, the revokes up to a receipt, or all so far
      description: Each erasure is its owner's statement. With `prove`, the reply verifies offline.
      security: [token: [audit]]
      parameters:
        - { name: prove, in: query, schema: { type: boolean, default: false } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                case: { type: string }
                receipt: { $ref: "#/components/schemas/Id" }
      responses:
        "200":
          description: Every declared store, but those that were retired before the revokes.
          content:
            application/json: { schema: { $ref: "#/components/schemas/ErasureReport" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/registry:
    get:
      operationId: registry
      x-confined: true
      summary: The components of a registry version
      security: [token: [audit], token: [monitor]]
      parameters:
        - { name: version, in: query, description: The default is the latest., schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: The components, in order of number.
          content:
            application/json:
              schema:
                type: object
                required: [version, components, declared]
                properties:
                  version: { type: integer }
                  components: { type: array, items: { $ref: "#/components/schemas/Member" } }
                  declared: { type: array, items: { $ref: "#/components/schemas/Declaration" } }
                  absent: { $ref: "#/components/schemas/Absent" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/declarations:
    put:
      operationId: declare
      summary: Replace the list of components that must be registered
      description: It makes a new registry version. `GET /v1/registry` has the list, and what it lacks.
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/once"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [declared]
              properties:
                declared: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Declaration" } }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { type: object } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/affected:
    post:
      operationId: listAffected
      x-confined: true
      summary: The grants that an app has, or that a revoke, a hold or a case ended or stopped
      description: |
        Give exactly one of `app`, `receipt` and `case`, and the same again with `after` until a page has no `next`.
        Any node gives any page. A page may be short, or even empty, and still not be the last.
        A receipt's or a case's list does not depend on what was granted or revoked later, and a majority signs it.
        A case's list has the revokes that were accepted before its first page, and with none it is 404.
        For a lift, a hold that has been lifted or a recovery's hold, it is 409.
        A cursor of another list, or from before a restore or a recovery, is 400.
      security: [token: [audit]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                app: { $ref: "#/components/schemas/Text" }
                receipt: { type: integer, minimum: 1 }
                case: { $ref: "#/components/schemas/Text" }
                after: { type: string, description: The `next` of the page before. }
                limit:
                  type: integer
                  minimum: 1
                  maximum: 50000
                  default: 50000
                  description: A page ends with the patient at which it has so many grants, at the latest.
      responses:
        "200":
          description: A page, in order of receipt and then of the bytes of the patient.
          content:
            application/json:
              schema:
                type: object
                required: [grants]
                properties:
                  grants:
                    type: array
                    items:
                      type: object
                      required: [patient, app, scope]
                      properties:
                        receipt: { type: integer, description: What ended or stopped it. Absent in an app's list. }
                        patient: { type: string }
                        app: { type: string }
                        scope: { type: string }
                        perhaps: { type: boolean, description: The log no longer knows whether it was live then. }
                  next: { type: string, description: Absent on the last page. }
                  total:
                    type: integer
                    description: The app's live grants now, or the receipts' signed count. A case has it only on its last page.
                  exact:
                    type: boolean
                    description: On the last page of a signed list, whether the grants without `perhaps` are all that were ended or stopped. For a case it is false after any restore or recovery, which may have lost revokes of it.
                  proof:
                    type: object
                    description: On that page too. It is a majority's statement of the whole list, with its digest.
                    required: [checkpoint, note]
                    properties:
                      checkpoint:
                        type: object
                        required: [checkpoint, endorsement]
                        properties:
                          checkpoint: { type: string }
                          endorsement: { type: string }
                      note: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /v1/bundles:
    post:
      operationId: exportBundle
      summary: One proof of every revoke of a case, or of a range of time
      description: |
        Give `case`, `from` or both. It waits for the revokes' seals and roll calls, and logs a manifest
        of the bundle under the token's name. With no such revoke it is 404, and with over 200,000 it is 413.
      security: [token: [audit]]
      parameters:
        - name: limit
          in: query
          description: |
            Asks for the first part of a large selection. If it has more than about so many revokes, the `until` in the
            bundle's manifest is earlier than the one asked for. Ask for the next part with that time as `from`.
          schema: { type: integer, minimum: 1, maximum: 200000 }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                case: { $ref: "#/components/schemas/Text" }
                from: { type: string, format: date-time, description: The earliest acceptance to include. }
                until: { type: string, format: date-time, description: The first acceptance to leave out. }
      responses:
        "200":
          description: What `fenceline verify` checks.
          content:
            application/gzip: { schema: { type: string, contentMediaType: application/gzip } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/checkpoint:
    get:
      operationId: checkpoint
      x-confined: true
      summary: A signed checkpoint of the history
      security: [token: [audit]]
      responses:
        "200":
          description: Two C2SP signed notes.
          content:
            application/json:
              schema:
                type: object
                required: [checkpoint, endorsement]
                properties:
                  checkpoint: { type: string }
                  endorsement: { type: string, description: The cluster key's word for each key that signed. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/consistency:
    get:
      operationId: consistency
      x-confined: true
      summary: Proof that one checkpoint's history extends another's
      security: [token: [audit]]
      parameters:
        - { name: from, in: query, required: true, description: The older size., schema: { type: integer, minimum: 0 } }
        - { name: to, in: query, required: true, description: The newer size., schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: An RFC 9162 consistency proof.
          content:
            application/json:
              schema:
                type: object
                required: [from, to, path]
                properties:
                  from: { type: integer }
                  to: { type: integer }
                  path: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/public-key:
    get:
      operationId: publicKey
      summary: The cluster's public key
      description: It lists no signers, so auditors take their key file from the operator instead.
      security: []
      responses:
        "200":
          description: The public key file.
          content:
            text/plain: { schema: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/status:
    get:
      operationId: status
      summary: The nodes, the hosts and their leases
      security: [token: [grant], token: [lookup], token: [revoke], token: [audit], token: [admin], token: [monitor]]
      responses:
        "200":
          description: The leader's view, or this node's own if `leader` is absent.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Status" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/withdrawals:
    get:
      operationId: withdrawals
      summary: The ids of withdrawn tokens and credentials
      security: [token: [admin]]
      responses:
        "200":
          description: The ids, sorted.
          content:
            application/json:
              schema:
                type: object
                required: [withdrawn]
                properties:
                  withdrawn: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/withdrawals/{id}:
    put:
      operationId: withdraw
      summary: Withdraw a token or a credential for good
      description: An id that is not known to be the cluster's gets 404. It is barred all the same, since the ids of releases up to 0.4.0 are known only once the log has a record of them.
      security: [token: [admin]]
      parameters:
        - { name: id, in: path, required: true, schema: { type: string, pattern: "^([0-9a-f]{8}){2,5}$" } }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tokens:
    get:
      operationId: tokenEnds
      summary: When the tokens end that were renewed, or are from release 0.4.0 or earlier and in use
      security: [token: [admin]]
      responses:
        "200":
          description: The latest end for each id, withdrawn or not.
          content:
            application/json:
              schema:
                type: object
                required: [ends]
                properties:
                  ends: { type: object, additionalProperties: { type: string, format: date-time } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tokens/renewal:
    post:
      operationId: renewToken
      x-confined: true
      summary: Renew the caller's token
      description: The renewal has the same id and lasts as long again. Until half of its life is over, the answer is the token itself.
      security: [token: [grant], token: [lookup], token: [revoke], token: [audit], token: [admin], token: [monitor]]
      responses:
        "200":
          description: The token to use from now on.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/IssuedToken" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/join-tokens:
    post:
      operationId: inviteHost
      summary: Make a token with which one host can enrol once, or a pool's hosts can
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              oneOf: [required: [host], required: [pool]]
              properties:
                host: { type: string }
                pool: { type: string, maxLength: 40, description: Each host is named after it and a hash of its key. }
                seconds: { type: integer, minimum: 1, maximum: 7776000, default: 3600, description: At most 86400 for a host. }
      responses:
        "200":
          description: The join token.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/IssuedToken" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/issuers:
    get:
      operationId: issuers
      summary: The trusted OpenID Connect issuers
      security: [token: [admin]]
      responses:
        "200":
          description: Each under its name.
          content:
            application/json:
              schema:
                type: object
                required: [issuers]
                properties:
                  issuers: { type: object, additionalProperties: { $ref: "#/components/schemas/Issuer" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/issuers/{name}:
    put:
      operationId: trustIssuer
      parameters:
        - $ref: "#/components/parameters/once"
        - { name: name, in: path, required: true, schema: { type: string, pattern: "^[a-z0-9][a-z0-9-]{0,31}$" } }
      summary: Trust an issuer, or change it
      description: The node first fetches its addresses and its keys. A change signs out all who came through it.
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Issuer" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeIssuer
      parameters:
        - $ref: "#/components/parameters/once"
        - { name: name, in: path, required: true, schema: { type: string, pattern: "^[a-z0-9][a-z0-9-]{0,31}$" } }
      summary: End the trust in an issuer, and sign out all who came through it
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sign-ins:
    post:
      operationId: signIn
      summary: Exchange an issuer's token for the cluster's, or collect a sign-in that was begun here
      description: An issuer's token works once. Only a request with the same `attempt` can repeat the exchange.
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              oneOf: [required: [token, attempt], required: [device_code]]
              properties:
                token: { type: string, description: A JSON Web Token. }
                attempt: { type: string, minLength: 16, description: A secret of the caller's choice. }
                issuer: { type: string }
                device_code: { type: string }
      responses:
        "200":
          description: A person's token, a pool's join token, or no token while the person has yet to approve.
          content:
            application/json:
              schema:
                type: object
                required: [roles, slower]
                properties:
                  token: { $ref: "#/components/schemas/IssuedToken" }
                  name: { type: string, description: The requester in its receipts. }
                  roles: { type: array, items: { type: string } }
                  slower: { type: boolean, description: Wait five seconds longer between further requests. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sign-ins/device:
    post:
      operationId: beginSignIn
      summary: Begin a sign-in that a person approves at the issuer (RFC 8628)
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                issuer: { type: string, description: Needed only if people can sign in at several. }
      responses:
        "200":
          description: Show the person `url` and `user_code`, and send `device_code` to `/v1/sign-ins` at the interval.
          content:
            application/json:
              schema:
                type: object
                required: [issuer, url, user_code, device_code, interval_seconds]
                properties:
                  issuer: { type: string }
                  url: { type: string }
                  user_code: { type: string }
                  device_code: { type: string }
                  interval_seconds: { type: integer }
        default: { $ref: "#/components/responses/Problem" }
  /v1/credentials:
    get:
      operationId: knownHosts
      summary: The hosts' credentials that were enrolled or renewed, or have no end
      security: [token: [admin]]
      responses:
        "200":
          description: Their ids and names, withdrawn or not.
          content:
            application/json:
              schema:
                type: object
                required: [hosts]
                properties:
                  hosts:
                    type: array
                    items:
                      type: object
                      required: [id, name]
                      properties:
                        id: { type: string }
                        name: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /v1/enrolments:
    post:
      operationId: enrol
      summary: Have a host's key certified
      description: A retry with the same key succeeds, and another key gets 403 unless the token is a pool's.
      security: [token: [join]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [public_key]
              properties:
                public_key: { type: string, description: "A P-256 SubjectPublicKeyInfo, in DER and then base64." }
      responses:
        "200":
          description: The host's credential.
          content:
            application/json:
              schema:
                type: object
                required: [certificates, logs]
                properties:
                  certificates: { type: string, description: "The host's and the issuing node's, in DER and then base64." }
                  logs: { type: array, items: { type: string }, description: Where agents reach the log's nodes. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/nodes/{name}:
    put:
      operationId: addNode
      summary: Add a running log node that was started to join
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/once"
        - $ref: "#/components/parameters/name"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [address]
              properties:
                address: { type: string, description: "Its peer address, as host:port." }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeNode
      summary: Remove a log node
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/once"
        - $ref: "#/components/parameters/name"
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/set-aside/{name}:
    put:
      operationId: setAside
      summary: Give a host no further lease
      description: The host is fenced when its lease ends, and keeps its credential. A name that the cluster does not know gets 404.
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/once"
        - $ref: "#/components/parameters/name"
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: readmit
      summary: Give leases again to a host that was set aside
      description: It changes nothing if the host is not set aside.
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/once"
        - $ref: "#/components/parameters/name"
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/archive:
    put:
      operationId: setArchive
      summary: Set the directories that old history moves to
      security: [token: [admin]]
      parameters:
        - $ref: "#/components/parameters/once"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [directories]
              properties:
                directories:
                  description: Absolute paths, the same on every node. With none, nodes keep all history.
                  type: array
                  items: { type: string, pattern: "^/[^,]*$" }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: archive
      summary: The archive's directories, and the nodes' trouble with them
      security: [token: [admin]]
      responses:
        "200":
          description: The archive.
          content:
            application/json:
              schema:
                type: object
                required: [directories, trouble]
                properties:
                  directories: { type: array, items: { type: string } }
                  trouble: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups:
    post:
      operationId: backUp
      summary: Have this node write a backup to its own disk
      security: [token: [admin]]
      parameters:
        - name: archive
          in: query
          description: Whether the backup gets copies of the archived files, as far as time and the disk's room allow.
          schema: { type: boolean, default: true }
        - name: to
          in: query
          description: Storage that every node mounts. The backup goes there, and from now on so does old history.
          schema: { type: string }
      responses:
        "200":
          description: Where the backup is, on the node.
          content:
            application/json:
              schema:
                type: object
                required: [directory, archive_files]
                properties:
                  directory: { type: string }
                  lost: { type: string, description: "What a damaged disk has lost of the history, if anything." }
                  archive_loss: { type: string, description: "Names the archived files that had no sound copy, if any." }
                  archive_files:
                    description: The archive's files that it needs and does not contain.
                    type: array
                    items: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /v1/restores:
    get:
      operationId: restores
      x-confined: true
      summary: The times between which restores and recoveries have dropped the history
      security: [token: [grant], token: [lookup], token: [revoke], token: [audit], token: [admin], token: [monitor]]
      responses:
        "200":
          description: Oldest first. A revoke that was accepted between such times may be missing.
          content:
            application/json:
              schema:
                type: object
                required: [restores]
                properties:
                  restores: { $ref: "#/components/schemas/Restores" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery:
    get:
      operationId: recovery
      summary: How far the cluster is with its last recovery
      security: [token: [grant], token: [lookup], token: [revoke], token: [audit], token: [admin], token: [monitor]]
      responses:
        "200": { $ref: "#/components/responses/LastRecovery" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery/opening:
    post:
      operationId: openRecovery
      summary: State that all that is known of the recovery's gap has been applied
      description: Repeat it until the reply says `open`. Until then nothing is granted or confirmed.
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/LastRecovery" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery/forgetting:
    post:
      operationId: forgetGap
      summary: State that no data from the recovery's gap is needed any more
      description: That data may then be purged, and the numbers of ended grants are used again.
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/LastRecovery" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery/confirmations:
    post:
      operationId: confirm
      summary: Free recovered grants that have stood unbroken since before the gap
      security: [token: [admin]]
      parameters:
        - { name: exported, in: query, required: true, schema: { type: string, format: date-time }, description: When the export began. }
        - { name: preview, in: query, schema: { type: boolean, default: false }, description: Change nothing. }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [grants]
              properties:
                grants:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items:
                    type: object
                    required: [patient, app, scope]
                    properties:
                      patient: { $ref: "#/components/schemas/Text" }
                      app: { $ref: "#/components/schemas/Text" }
                      scope: { $ref: "#/components/schemas/Scope" }
                      since: { type: string, format: date-time }
                      ends: { type: string, format: date-time, description: "It counts if it is earlier than the grant's. For a grant that is confirmed already, it must also be earlier than every end that confirmed it, and not before `exported`. Give that time to end such a grant at once." }
      responses:
        "200":
          description: One outcome for each item.
          content:
            application/json:
              schema:
                type: object
                required: [outcomes]
                properties:
                  outcomes:
                    type: array
                    description: "`end_in_doubt` occurs only in a recovery that an earlier release opened. The grant keeps its later end, which may come from an extension. Hold it until you know which end is right."
                    items: { enum: [confirmed, confirmed_earlier, not_recovered, too_recent, end_passed, end_in_doubt] }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery/grants:
    post:
      operationId: listRecovered
      summary: List the recovered apps, and the live grants that no revoke has touched since
      security: [token: [audit]]
      parameters:
        - { name: unconfirmed, in: query, schema: { type: boolean, default: false }, description: List what the recovery still holds instead. }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RecoveredPlace" }
      responses:
        "200":
          description: A page may be empty and not be the last.
          content:
            application/json:
              schema:
                type: object
                required: [apps, grants]
                properties:
                  apps:
                    type: array
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        number: { type: integer }
                        revokes: { type: integer, description: "The count in its cell, as the recovery found it." }
                        held: { type: boolean }
                        cell: { type: integer, description: All of that cell. }
                        generation: { type: integer, description: The index of the first lost cluster in which it had this number. }
                  grants:
                    type: array
                    items:
                      type: object
                      properties:
                        target: { $ref: "#/components/schemas/Grant" }
                        ticket: { type: string, description: Only for a token that also has the role grant or lookup. }
                        held: { type: boolean, description: A hold names its patient and covers it. }
                  ended:
                    type: array
                    description: Grants that have ended, with the numbers that they had in the last lost log.
                    items:
                      type: object
                      properties:
                        target: { $ref: "#/components/schemas/Grant" }
                        number: { type: integer }
                        revokes: { type: integer, description: The count in that number's cell. }
                  next: { $ref: "#/components/schemas/RecoveredPlace" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/time:
    put:
      operationId: confirmTime
      summary: End a doubt about the time, which revokes the grants that are held at ends that have come
      description: It gets 409 unless the log nodes' clocks are within a minute of the time that is given.
      security: [token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [time]
              properties:
                time: { type: string, format: date-time, description: "The true time, from a source other than those clocks." }
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/compactions:
    post:
      operationId: compact
      summary: Have this node take a snapshot and drop the log entries that it covers
      security: [token: [admin]]
      responses:
        "200": { $ref: "#/components/responses/Done" }
        default: { $ref: "#/components/responses/Problem" }
  /healthz:
    get:
      operationId: health
      summary: Liveness
      security: []
      responses:
        "200": { $ref: "#/components/responses/Readiness" }
        default: { $ref: "#/components/responses/Problem" }
  /readyz:
    get:
      operationId: readiness
      summary: Readiness, which is 503 while the node cannot confirm
      security: []
      responses:
        "200": { $ref: "#/components/responses/Readiness" }
        "503": { $ref: "#/components/responses/Readiness" }
        default: { $ref: "#/components/responses/Problem" }
  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics
      security: [token: [monitor]]
      responses:
        "200":
          description: Prometheus text.
          content:
            text/plain: { schema: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  headers:
    replayed:
      description: The idempotency key had been seen, so nothing more was revoked.
      schema: { type: boolean }
  parameters:
    store:
      name: name
      in: path
      required: true
      schema: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$" }
    wait:
      name: wait
      in: query
      description: How long to wait for completion, such as `500ms` or `5s`; at most `30s`.
      schema: { type: string, pattern: "^[0-9]{1,6}(ms|s)$", default: 0s }
    key:
      name: Idempotency-Key
      in: header
      description: The same requester's same key gives the first answer again, and revokes nothing.
      schema: { type: string, pattern: "^[!-~]{1,128}$" }
    once:
      name: Idempotency-Key
      in: header
      description: The same caller's same key and request changes nothing a second time, so a late copy cannot undo a later call.
      schema: { type: string, pattern: "^[!-~]{1,128}$" }
    closes:
      name: Fenceline-Closes
      in: header
      description: With this, the request closes a connector's hold only if it gives that hold's id as `closes`.
      schema: { type: string, enum: [named] }
    case:
      name: case
      in: query
      description: The case to file it under, which is signed with each receipt. It must not identify a patient.
      schema: { $ref: "#/components/schemas/Text" }
    only:
      name: only
      in: query
      description: |
        A ticket, or `nothing`. The answer is 409, and nothing changes, if a target covers a live grant other
        than one that it names and that has this ticket. A key that has been used gets its first answer.
        The word `recovered` stands for any ticket that a recovery has carried over.
      schema: { $ref: "#/components/schemas/Text" }
    first: { name: first, in: query, required: true, schema: { $ref: "#/components/schemas/Id" } }
    last: { name: last, in: query, required: true, schema: { $ref: "#/components/schemas/Id" } }
    name: { name: name, in: path, required: true, schema: { type: string } }
  responses:
    Problem:
      description: An RFC 9457 error.
      headers:
        Retry-After:
          description: "`retry_after_millis`, rounded up to seconds."
          schema: { type: integer }
      content:
        application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } }
    LastRecovery:
      description: It is empty unless the cluster has been recovered since it was founded or restored.
      content:
        application/json:
          schema:
            type: object
            properties:
              last:
                type: object
                required: [recovery, lost_clusters, kept_through, open, recovered, unconfirmed, keeps_gap]
                properties:
                  recovery: { $ref: "#/components/schemas/Recovery" }
                  lost_clusters: { type: array, items: { type: string }, description: Oldest first. }
                  kept_through: { type: integer, description: The lost log's last receipt that was kept. }
                  open: { type: boolean }
                  recovered: { type: integer }
                  unconfirmed: { type: integer }
                  keeps_gap: { type: boolean, description: Whether data from the gap is kept from purgers. }
    HoldReceipt:
      description: Accepted. The status is 200 if the receipt is complete, and 202 if it is pending.
      content:
        application/json: { schema: { $ref: "#/components/schemas/Receipt" } }
    Done:
      description: It is done.
      content:
        application/json:
          schema: { type: object, required: [done], properties: { done: { type: string } } }
    Readiness:
      description: The node's word on itself.
      content:
        application/json:
          schema:
            type: object
            required: [node, state, leads]
            properties:
              node: { type: string }
              state: { type: string, enum: [healthy, cannot-confirm] }
              leads: { type: boolean }
              withdrawn_nodes:
                type: array
                items: { type: string }
                description: The serial numbers of log nodes' certificates that have been withdrawn.
  schemas:
    Id: { type: integer, format: int64, minimum: 1 }
    Ids: { type: array, items: { $ref: "#/components/schemas/Id" } }
    ErasureReport:
      type: object
      required: [format, cluster, through, at, stores]
      properties:
        format: { description: It is 1 until the log's nodes are upgraded., enum: [1, 2] }
        gaps:
          description: The times whose revokes a restore or a recovery has lost.
          type: array
          items:
            type: object
            required: [from, until]
            properties:
              from: { type: string, format: date-time }
              until: { type: string, format: date-time }
        cluster: { type: string }
        case: { type: string }
        through: { description: The last of the revokes that it is about., type: integer, format: int64 }
        at: { type: string, format: date-time }
        stores:
          type: array
          items:
            type: object
            required: [name, owner, erase_within_seconds, retired, state]
            properties:
              name: { type: string }
              owner: { type: string }
              erase_within_seconds: { type: integer }
              retired: { type: boolean }
              due: { description: For the oldest of the revokes that no statement covers., type: string, format: date-time }
              state: { type: string, enum: [erased, exceptions, pending, overdue, retired] }
              statement:
                type: object
                required: [through, kept, exceptions, at]
                properties:
                  through: { type: integer, format: int64 }
                  kept: { type: integer, format: int64 }
                  exceptions: { type: string }
                  at: { type: string, format: date-time }
        proof: { description: As docs/receipt-format.md lays it out., type: object }
    Change:
      type: object
      required: [kind]
      properties:
        kind:
          description: Only `revoke` and `end` say that grants are over for good.
          type: string
          enum: [revoke, end, hold, lift, confirm, gap, unattributed]
        receipt: { $ref: "#/components/schemas/Id" }
        patient: { description: Absent if it covers a whole app., type: string }
        app: { description: Absent if it covers all apps., type: string }
        scope: { type: string }
        epoch: { description: The new epoch of the one grant that it revoked., type: integer }
        grants: { description: How many live grants it ended or else covered., type: integer }
        whole_patient: { description: The request named only the patient and touched this app., type: boolean }
        never_granted: { description: The log knows of no grant of this patient that it covers., type: boolean }
        closes: { $ref: "#/components/schemas/Id" }
        bar: { type: boolean }
        case: { type: string }
        at: { description: The latest moment at which it can have been accepted., type: string, format: date-time }
        recovery: { $ref: "#/components/schemas/Recovery" }
    Text:
      description: |
        1 to 128 bytes of UTF-8, with no control character and no white space at either end. Texts that
        Unicode calls canonically equal are the same. Letter case matters.
      type: string
      minLength: 1
      maxLength: 128
    Scope:
      description: As `Text`, up to 4,096 bytes. It is a set of words with spaces between them, in any order.
      type: string
      minLength: 1
      maxLength: 4096
    Targets:
      type: object
      additionalProperties: false
      required: [targets]
      properties:
        targets: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Target" } }
    Grant:
      type: object
      additionalProperties: false
      required: [patient, app, scope]
      properties:
        patient: { $ref: "#/components/schemas/Text" }
        app: { $ref: "#/components/schemas/Text" }
        scope: { $ref: "#/components/schemas/Scope" }
    Target:
      oneOf:
        - $ref: "#/components/schemas/Grant"
        - title: Every grant of a patient
          type: object
          additionalProperties: false
          required: [patient]
          properties: { patient: { $ref: "#/components/schemas/Text" } }
        - title: Every grant of a patient to one app
          type: object
          additionalProperties: false
          required: [patient, app]
          properties:
            patient: { $ref: "#/components/schemas/Text" }
            app: { $ref: "#/components/schemas/Text" }
        - title: Every grant to an app
          type: object
          additionalProperties: false
          required: [app]
          properties: { app: { $ref: "#/components/schemas/Text" } }
    Patient:
      type: object
      additionalProperties: false
      required: [patient]
      properties:
        patient: { $ref: "#/components/schemas/Text" }
        app: { $ref: "#/components/schemas/Text" }
    ListedGrants:
      type: array
      items:
        type: object
        required: [target, epoch, live]
        properties:
          target: { $ref: "#/components/schemas/Grant" }
          epoch: { type: integer }
          live: { type: boolean }
          ends: { type: string, format: date-time }
          granted:
            type: string
            format: date-time
            description: When a live grant was made. Repeating it while it is live does not move this.
          hold: { $ref: "#/components/schemas/HeldBy" }
          granted_before:
            type: string
            format: date-time
            description: |
              The grant was made before this. It stands in place of `granted` if a release before 0.3.0 made
              the grant, is later than that if a release up to 0.6.0 did, and is equal if the time was in doubt.
    GrantHistory:
      type: object
      required: [never_granted, grants, receipts]
      properties:
        never_granted: { type: boolean, description: "The patient has granted nothing, or nothing to this app. It is false on a restored cluster, which cannot know." }
        grants:
          type: array
          items:
            type: object
            required: [target, epoch, live, ended_by, perhaps_ended_by, ended_by_restores]
            properties:
              target: { $ref: "#/components/schemas/Grant" }
              epoch: { type: integer }
              live: { type: boolean, description: Whether it is live now. }
              ends: { type: string, format: date-time }
              ended_by:
                description: The revokes that ended it. If it is live, it was granted again after them.
                $ref: "#/components/schemas/Ids"
              perhaps_ended_by:
                description: Revokes that covered it at a time for which the log has no record of whether it was live.
                $ref: "#/components/schemas/Ids"
              hold: { $ref: "#/components/schemas/HeldBy" }
              ended_by_restores: { type: integer, description: How often a restore from a backup ended it. }
              status: { $ref: "#/components/schemas/GrantStatus" }
        receipts: { type: array, items: { $ref: "#/components/schemas/Receipt" } }
        omitted_through: { type: integer, description: "If present, the revokes up to this id were not examined." }
        other_spelling:
          description: The other form of the patient's id, if that has ever granted anything. Its count of live grants may be 0.
          $ref: "#/components/schemas/LiveTarget"
        restores:
          description: Grants and revokes between such times are missing. Absent if the cluster was never restored.
          $ref: "#/components/schemas/Restores"
    GrantStatus:
      description: What to tell a person about a grant. The console and `fenceline grants` show this.
      type: object
      required: [state, granted_again, open_holds, unconfirmed, reasons, endings]
      properties:
        state: { enum: [live, held, to_be_revoked, revoked], description: Only a grant that is `live` gives access. }
        granted_again: { type: boolean, description: "Something has ended it, and it was given again after that." }
        stopped:
          description: |
            The start of the unbroken time without access, through any number of holds and a revoke.
            It is absent if the grant is live, or if no receipt proves such a time.
          type: object
          required: [receipt, since]
          properties:
            receipt: { $ref: "#/components/schemas/Id" }
            since: { type: string, format: date-time, description: That receipt's `last_stale`. }
        open_holds:
          description: Every open hold and bar that covers it.
          $ref: "#/components/schemas/Ids"
        unconfirmed: { type: boolean, description: "A recovery holds it, and it may have been revoked in that recovery's gap." }
        caveat: { type: string, description: "Why the receipts do not prove in full that access has stopped, if they do not." }
        reasons:
          description: The time and the holds in words.
          $ref: "#/components/schemas/Remarks"
        endings:
          description: Each revoke and restore that ended it, with the oldest first.
          $ref: "#/components/schemas/Remarks"
    Remarks:
      type: array
      items:
        type: object
        required: [text]
        properties:
          text: { type: string, description: For a person to read. The wording may change. }
          receipt: { type: integer, description: "The receipt that it is about, whose id is the first number in the text." }
    Restores:
      type: array
      items:
        type: object
        required: [until]
        properties:
          from: { type: string, description: An RFC 3339 time. Absent if it is not known. }
          until: { type: string, description: A time after the cluster was founded again. }
          recovery:
            description: Absent for a restore. A recovery's own gap ends sooner, when the lost log was off.
            $ref: "#/components/schemas/Recovery"
          text: { type: string, description: The gap in a sentence. }
    Recovery:
      description: The recovery that the cluster began with, and its gap.
      type: object
      required: [id, from, until]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        from: { type: string, format: date-time }
        until: { type: string, format: date-time }
    RecoveredPlace:
      description: Empty at first, and then the last page's `next`.
      type: object
      properties:
        from_app: { type: integer }
        after_patient: { type: string }
    GrantRequest:
      type: object
      additionalProperties: false
      required: [patient, app, scope]
      properties:
        patient: { $ref: "#/components/schemas/Text" }
        app: { $ref: "#/components/schemas/Text" }
        scope: { $ref: "#/components/schemas/Scope" }
        epoch:
          { type: integer, minimum: 0, default: 0, description: The epoch that the grant is expected to be in. }
        ends:
          description: When the log is to revoke it. For a grant that is live, it counts only if it is earlier.
          type: string
          format: date-time
        extends:
          description: The live grant's present end. If that is right and has not passed, `ends`, or its absence, replaces it.
          type: string
          format: date-time
        closes:
          description: The id of a connector's hold on this grant, which then gives way as its case says.
          type: integer
          minimum: 1
        after:
          description: >-
            The id of the hold of the case `(withdrawn)` that the lookup showed beside `epoch` when the patient consented.
            That hold becomes a revoke, and the grant is then given anew, unless anything else has revoked it since.
          type: integer
          minimum: 1
    Hold:
      type: object
      required: [id, target, case, reason, requester, placed, bar, needs_admin]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        target:
          oneOf:
            - $ref: "#/components/schemas/Target"
            - { title: "Every recovered grant, for a recovery's hold", type: object, maxProperties: 0 }
        case: { type: string }
        reason: { type: string }
        requester: { type: string }
        placed: { type: string, format: date-time }
        bar: { type: boolean, description: A revoke opened it. }
        needs_admin: { type: boolean, description: Only a token with the role admin can close it. }
    HeldBy:
      description: An open hold that covers the grant. A live grant keeps its ticket, and any other cannot be granted.
      type: object
      required: [id, case]
      properties: { id: { $ref: "#/components/schemas/Id" }, case: { type: string } }
    GrantState:
      type: object
      required: [epoch]
      properties:
        epoch: { type: integer, description: How many revokes have covered it. }
        ticket: { type: string, description: Absent unless it is granted in this epoch. }
        hold: { $ref: "#/components/schemas/HeldBy" }
        ends: { type: string, format: date-time, description: When the log will revoke it. }
    Granted:
      type: object
      required: [granted, conflicts, tickets]
      properties:
        granted: { type: integer }
        conflicts:
          description: The items that named another epoch than the current one, are held, or whose end has passed, counted from 0.
          type: array
          items:
            type: object
            required: [index, epoch]
            properties: { index: { type: integer }, epoch: { type: integer }, hold: { $ref: "#/components/schemas/HeldBy" } }
        ends:
          description: The items whose grants now have an end, which may be earlier than they asked.
          type: array
          items:
            type: object
            required: [index, ends]
            properties: { index: { type: integer }, ends: { type: string, format: date-time } }
        held:
          description: The items that are granted, and whose tickets do not work while a hold is open.
          type: array
          items:
            type: object
            required: [index, hold]
            properties: { index: { type: integer }, hold: { $ref: "#/components/schemas/HeldBy" } }
        tickets:
          description: One for each item, and null for a conflict. Empty with `tickets=false`.
          type: array
          items: { type: [string, "null"] }
    Accepted:
      type: object
      required: [first, last, repeated, ended, ended_nothing, live_again]
      properties:
        first: { $ref: "#/components/schemas/Id" }
        last: { $ref: "#/components/schemas/Id" }
        repeated:
          description: The key had been seen. Nothing more was revoked, and the next two are the first request's.
          type: boolean
        ended: { type: integer, description: How many live grants it ended. }
        ended_nothing: { $ref: "#/components/schemas/EndedNothing" }
        live_again: { $ref: "#/components/schemas/LiveAgain" }
        still_live: { $ref: "#/components/schemas/StillLive" }
        still_live_incomplete: { type: boolean, description: Present if the log stopped looking for those. }
        live_again_checked: { type: integer, description: "Present if only so many of the first targets were checked for `live_again`." }
    EndedNothing:
      description: The targets that covered no live grant.
      type: array
      items:
        type: object
        required: [index, target, known]
        properties:
          index: { type: integer, description: "Its place in the request, from 0." }
          target: { $ref: "#/components/schemas/Target" }
          known: { type: boolean, description: False if nothing that it covers had ever been granted. }
    LiveAgain:
      description: For a repeated key, the targets that have been granted since and are not revoked.
      type: array
      items: { $ref: "#/components/schemas/LiveTarget" }
    StillLive:
      description: |
        Live grants that the target at `index` resembles and does not cover. They are under the other form
        of its patient's id (`8` or `Patient/8`), or to the same app in another scope. A revoke leaves this
        out if it finds none.
        One request looks beside about 500 targets, starting with those that were never granted.
      type: array
      items: { $ref: "#/components/schemas/LiveTarget" }
    LiveTarget:
      type: object
      required: [index, target, grants]
      properties:
        index: { type: integer, description: "A place in the request, from 0." }
        target: { $ref: "#/components/schemas/Target" }
        grants: { type: integer, description: How many live grants this target covers. }
    RevokedBatch:
      type: object
      required: [first, last, repeated, ended, ended_nothing, live_again, complete]
      properties:
        first: { $ref: "#/components/schemas/Id" }
        last: { $ref: "#/components/schemas/Id" }
        repeated: { type: boolean, description: As in `Accepted`. }
        ended: { type: integer }
        ended_nothing: { $ref: "#/components/schemas/EndedNothing" }
        live_again: { $ref: "#/components/schemas/LiveAgain" }
        still_live: { $ref: "#/components/schemas/StillLive" }
        still_live_incomplete: { type: boolean, description: Present if the log stopped looking for those. }
        live_again_checked: { type: integer, description: "Present if only so many of the first targets were checked for `live_again`." }
        complete: { type: boolean }
    Completion:
      type: object
      required: [first, last, complete]
      properties:
        first: { $ref: "#/components/schemas/Id" }
        last: { $ref: "#/components/schemas/Id" }
        complete: { type: boolean }
    Summary:
      type: object
      required: [first, last, pending, unknown, last_stale, most_components, most_fenced, most_absent, ended, ended_nothing]
      properties:
        first: { $ref: "#/components/schemas/Id" }
        last: { $ref: "#/components/schemas/Id" }
        pending: { type: integer }
        unknown:
          description: The receipts whose target had never been granted.
          type: array
          items: { $ref: "#/components/schemas/Id" }
        last_stale: { type: string, format: date-time }
        most_components: { type: integer }
        most_fenced: { type: integer, description: Not counting those that were blocked at their hosts. }
        most_absent: { type: integer, description: The most declared components that one shows as not registered. }
        ended: { type: integer, description: The live grants that they ended. Format 1 does not say. }
        ended_nothing:
          description: The receipts that ended no live grant.
          type: array
          items: { $ref: "#/components/schemas/Id" }
    Moment:
      description: True time lay between these two.
      type: object
      required: [earliest, latest]
      properties:
        earliest: { type: string, format: date-time }
        latest: { type: string, format: date-time }
    Cause: { type: string, enum: [barred, exited, released, lease_expired, blocked_at_host] }
    Declaration:
      description: So many components of one name, or of one kind, must be registered.
      type: object
      additionalProperties: false
      oneOf: [required: [name], required: [kind]]
      properties:
        name: { type: string }
        kind: { type: string }
        owner: { type: string, description: Whom to ask. It takes no part in matching. }
        count: { type: integer, minimum: 1, maximum: 100000, default: 1 }
    Absent:
      description: The declared components that are not registered. It is left out if there are none.
      type: object
      required: [components, declarations]
      properties:
        components:
          type: integer
          description: |
            The fewest that would have to register to meet every declaration. A receipt before format 4 has the sum of
            what the declarations lack.
        declarations:
          description: Those that are not met. A receipt and the status have the first 32.
          type: array
          items:
            type: object
            required: [declared, registered]
            properties:
              declared: { $ref: "#/components/schemas/Declaration" }
              registered: { type: integer }
    Member:
      type: object
      required: [number, name, kind, owner, host, table, enforcement]
      properties:
        number: { type: integer }
        name: { type: string }
        kind: { type: string }
        owner: { type: string }
        host: { type: string }
        table: { type: integer }
        enforcement: { type: string }
    Component:
      type: object
      required: [number, name, kind, owner, host, table, enforcement, outcome]
      properties:
        number: { type: integer }
        name: { type: string }
        kind: { type: string }
        owner: { type: string }
        host: { type: string }
        table: { type: integer }
        enforcement: { type: string }
        outcome: { type: string, enum: [acknowledged, fenced, pending] }
        cause: { $ref: "#/components/schemas/Cause" }
    Receipt:
      type: object
      required:
        [format, cluster, id, state, target, epoch, known, requester, requested, accepted, bound_millis,
         last_stale, registry_version, counts, fenced, expired_hosts]
      properties:
        format: { type: integer, enum: [1, 2, 3, 4, 5] }
        cluster: { type: string }
        id: { $ref: "#/components/schemas/Id" }
        state: { type: string, enum: [pending, complete] }
        target:
          description: Empty for a recovery's hold, and for the lifts that confirm its grants.
          anyOf: [{ $ref: "#/components/schemas/Target" }, { type: object, maxProperties: 0 }]
        recovery: { $ref: "#/components/schemas/Recovery" }
        epoch: { type: integer }
        known: { type: boolean, description: False if nothing that the target covers had ever been granted. }
        ended: { type: integer, description: How many live grants it ended. Absent in format 1. }
        repeated: { type: boolean, description: Only in the reply to a revoke whose key had been seen. }
        live_again: { $ref: "#/components/schemas/LiveAgain" }
        still_live: { $ref: "#/components/schemas/StillLive" }
        still_live_incomplete: { type: boolean, description: Present if the log stopped looking for those. }
        case: { type: string }
        hold:
          description: Absent for a plain revoke. With the action `hold` or `lift`, nothing was revoked.
          type: object
          required: [action, covered]
          properties:
            action: { enum: [hold, lift, revoke, revoke_and_bar] }
            covered: { type: integer, description: "For a hold or a lift, how many live grants its target covered." }
            closes: { type: integer, description: The hold that it closed. }
            reason: { type: string }
        requester: { type: string }
        requested: { $ref: "#/components/schemas/Moment" }
        accepted: { $ref: "#/components/schemas/Moment" }
        bound_millis: { type: integer }
        last_stale: { type: string, format: date-time, description: The latest moment stale work could have run. }
        completed: { $ref: "#/components/schemas/Moment" }
        restored: { type: boolean, description: "Present, and true, if it was pending in a backup and closed after the restore." }
        registry_version: { type: integer }
        counts:
          type: object
          required: [total, acknowledged, fenced, pending]
          properties:
            total: { type: integer }
            acknowledged: { type: integer }
            fenced: { type: integer }
            pending: { type: integer }
            blocked: { type: integer, description: How many of the fenced were blocked at their hosts. Absent if none. }
        fenced:
          description: The components fenced one by one, and not blocked at their hosts, up to 256.
          type: array
          items: { $ref: "#/components/schemas/Component" }
        expired_hosts:
          description: The hosts fenced as a whole, up to 32.
          type: array
          items:
            type: object
            required: [host, table, components]
            properties: { host: { type: string }, table: { type: integer }, components: { type: integer } }
        open_work:
          description: The components whose open work the receipt waited for, up to 256. Absent if none.
          type: array
          items:
            type: object
            required: [component]
            properties:
              component: { type: object, description: A component without its outcome and cause. }
              stopped_by: { type: string, format: date-time, description: "By then the work had ended, or its deadline had passed." }
              lifted_by: { type: string, format: date-time, description: "In place of stopped_by, if a lift had freed the work by then." }
              killed_by: { type: string, format: date-time, description: Present if its process ended as the deadline came. }
        absent: { $ref: "#/components/schemas/Absent" }
        fully_guarded:
          type: boolean
          description: False if a component was not fully guarded, and otherwise absent. Only the compact form has it.
        components: { type: array, items: { $ref: "#/components/schemas/Component" } }
        proof: { type: object, description: What `fenceline verify` checks. }
    RollCall:
      type: object
      required: [format, cluster, id, counts, silent, silent_hosts, statement, proof]
      properties:
        format: { type: integer, enum: [1] }
        cluster: { type: string }
        id: { $ref: "#/components/schemas/Id" }
        counts:
          type: object
          required: [total, confirmed, silent]
          properties: { total: { type: integer }, confirmed: { type: integer }, silent: { type: integer } }
        silent:
          description: The components that are silent one by one, up to 256.
          type: array
          items: { $ref: "#/components/schemas/Component" }
        silent_hosts:
          description: The hosts that are silent as a whole, up to 32, in the form of a receipt's `expired_hosts`.
          type: array
          items: { type: object }
        statement: { type: object, description: What the log recorded for this and neighbouring revokes. }
        proof: { type: object, description: What `fenceline verify` checks. }
    Issuer:
      type: object
      additionalProperties: false
      required: [url, audience, rules]
      properties:
        url: { type: string, description: As its tokens give it in `iss`. }
        audience: { type: string, description: What they must have in `aud`. People sign in through the client of that id. }
        keys: { type: string, description: The address of its key set. By default discovery gives it. }
        authority: { type: string, description: PEM certificates to trust for its addresses. }
        name_claim: { type: string, default: sub }
        scopes: { type: string, default: openid profile email }
        session_seconds: { type: integer, minimum: 1, maximum: 86400, default: 28800 }
        rules:
          description: The first that matches a token decides.
          type: array
          minItems: 1
          items:
            type: object
            additionalProperties: false
            required: [claim, value]
            oneOf: [required: [roles], required: [pool]]
            properties:
              claim: { type: string, description: A claim's name or a JSON pointer. }
              value: { type: string }
              roles: { type: array, items: { enum: [grant, lookup, revoke, audit, admin, monitor] } }
              apps: { type: array, minItems: 1, items: { type: string } }
              pool: { type: string, maxLength: 40 }
    IssuedToken:
      type: object
      required: [id, token, ends]
      properties:
        id: { type: string }
        token: { type: string }
        ends: { type: string, description: An RFC 3339 time. }
    Status:
      type: object
      required:
        [cluster, node, term, lease_millis, bound_millis, position, open_receipts, grants, registry_version,
         nodes, hosts]
      properties:
        cluster: { type: string }
        node: { type: string, description: The node that answered. }
        leader: { type: string }
        term: { type: integer }
        lease_millis: { type: integer }
        bound_millis: { type: integer }
        position: { type: integer, description: The latest receipt's id. }
        open_receipts: { type: integer }
        revokes: { type: integer, description: How many there have been. }
        grants: { type: integer, description: How many are live. }
        holds:
          type: object
          required: [stage, open]
          properties:
            stage: { enum: ["off", waiting, "on"], description: The log takes holds only when this is on. }
            open: { type: integer, description: The open holds and bars. }
            oldest: { type: string, format: date-time, description: When the oldest was placed. }
        set_aside: { type: array, items: { type: string }, description: The hosts that an operator has set aside. Absent if there are none. }
        time_in_doubt:
          type: object
          description: Absent unless the log doubts the time. It then holds an end by the latest of these, and revokes it by the earliest. A log that takes no holds gives no lease at such an end.
          required: [clocks, least, most, held_ends]
          properties:
            clocks: { type: string, format: date-time, description: "What most log nodes' wall clocks read, at most 10 s ago." }
            least: { type: string, format: date-time, description: The time that had surely passed by then. }
            most: { type: string, format: date-time, description: "The same, if each outage was as long as it may have been." }
            held_ends: { type: integer, description: "The grants that are held at their ends. Confirming the time may revoke them." }
        credentials:
          type: object
          description: The tokens and certificates that have been seen in use, and have no end or are in trouble.
          required: [endless, in_trouble, listed]
          properties:
            endless: { type: integer }
            in_trouble: { type: integer }
            listed:
              type: array
              maxItems: 200
              items:
                type: object
                required: [id, kind, name]
                properties:
                  id: { type: string }
                  kind: { enum: [token, host, node] }
                  name: { type: string }
                  ends: { type: string, description: Absent if it has no end. }
                  trouble: { type: string }
        registry_version: { type: integer }
        nodes:
          type: array
          items:
            type: object
            required: [name, address, reachable]
            properties:
              name: { type: string }
              address: { type: string }
              site: { type: string, description: Absent if it has none or has not been heard. }
              reachable: { type: boolean }
              trouble: { type: string }
        hosts: { type: array, items: { $ref: "#/components/schemas/Host" } }
        absent: { $ref: "#/components/schemas/Absent" }
    Host:
      type: object
      required: [host, table, components, millis_since_renewal, lease_expired, reported_through, laggards]
      properties:
        host: { type: string }
        table: { type: integer }
        components: { type: integer }
        site: { type: string, description: Absent if it has none or has not been heard by this leader. }
        millis_since_renewal: { type: integer }
        lease_expired: { type: boolean }
        reported_through: { type: integer }
        trouble: { type: string }
        more_laggards: { type: integer, description: "Those not listed. A status lists 10,000 in all, the pending ones first." }
        laggards:
          type: array
          items:
            type: object
            required: [component, acknowledged_through, held]
            properties:
              component: { type: integer }
              acknowledged_through: { type: integer }
              cause: { $ref: "#/components/schemas/Cause" }
              held:
                description: The receipts that it holds open with an effect, up to 16.
                type: array
                items: { $ref: "#/components/schemas/Id" }
    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type:
          type: string
          enum:
            - urn:fenceline:problem:invalid
            - urn:fenceline:problem:unauthenticated
            - urn:fenceline:problem:forbidden
            - urn:fenceline:problem:not-found
            - urn:fenceline:problem:method-not-allowed
            - urn:fenceline:problem:too-slow
            - urn:fenceline:problem:epoch-mismatch
            - urn:fenceline:problem:not-done
            - urn:fenceline:problem:held
            - urn:fenceline:problem:holds-off
            - urn:fenceline:problem:gone
            - urn:fenceline:problem:too-large
            - urn:fenceline:problem:key-reused
            - urn:fenceline:problem:overloaded
            - urn:fenceline:problem:internal
            - urn:fenceline:problem:unavailable
        title: { type: string }
        status: { type: integer }
        detail: { type: string }
        retry_after_millis: { type: integer, description: Present if the same request may succeed later. }
        epoch: { type: integer, description: "For an epoch mismatch, the current epoch." }
        hold: { $ref: "#/components/schemas/HeldBy" }
