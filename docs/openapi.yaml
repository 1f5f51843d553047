openapi: 3.0.3
info:
  title: gtflow HTTP API
  version: "1"
  description: Every node serves the whole API. A request body has at most 8 MiB.
security:
  - token: []
paths:
  /v1/jobs/{job}/sources/{source}/records:
    post:
      operationId: sendRecords
      summary: Sends lines to a source. A repeat or an overlap adds nothing twice. Needs the produce token.
      parameters:
        - { name: job, in: path, required: true, schema: { type: string } }
        - { name: source, in: path, required: true, schema: { type: string } }
        - { name: producer, in: query, required: true, schema: { type: string } }
        - name: sequence
          in: query
          required: true
          description: The number of records that this producer sent before this body.
          schema: { type: integer, format: int64, minimum: 0 }
        - name: replay
          in: query
          description: States that the client replays its own journal, so that repeats which are too old to compare are skipped.
          schema: { type: boolean, default: false }
        - name: abandon
          in: query
          description: With an empty body, gives up the records before sequence that a failure has left unstored and that the client has lost.
          schema: { type: boolean, default: false }
      requestBody:
        required: true
        content:
          text/plain:
            schema: { type: string, description: UTF-8 lines of at most 1 MiB. Empty lines and a CSV header are not records. A quoted CSV field may span lines. }
      responses:
        "200":
          description: All lines are saved.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nextSequence: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Error" }
  /v1/jobs/{job}/sinks/{sink}/records:
    get:
      operationId: readRecords
      summary: Reads a page of committed records, each key's in order. Needs the read token.
      parameters:
        - { name: job, in: path, required: true, schema: { type: string } }
        - { name: sink, in: path, required: true, schema: { type: string } }
        - name: cursor
          in: query
          description: The cursor of the previous page. Without it, reading begins at the start.
          schema: { type: string }
        - name: waitMillis
          in: query
          description: How long to wait for records, up to 20000. Without it, an empty page means the sink's end.
          schema: { type: integer, minimum: 0 }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  records: { type: array, items: {} }
                  cursor: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/jobs/{job}/sinks/{sink}/latest:
    get:
      operationId: readLatestRecords
      summary: Up to 20 records from the ends of up to five partitions, preferring those that wrote recently. Needs the read token.
      parameters:
        - { name: job, in: path, required: true, schema: { type: string } }
        - { name: sink, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: The records, by partition and offset.
          content:
            application/json:
              schema:
                type: object
                properties:
                  records:
                    type: array
                    items:
                      type: object
                      properties:
                        partition: { type: integer }
                        offset: { type: integer, format: int64 }
                        text: { type: string, description: "The record's JSON, cut at 2,000 characters." }
                        truncated: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/jobs/{job}/sinks/{sink}/groups:
    get:
      operationId: listGroups
      summary: The sink's reader groups, with their present lag. Needs the read token.
      parameters:
        - { name: job, in: path, required: true, schema: { type: string } }
        - { name: sink, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: The groups by name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  groups: { type: array, items: { $ref: "#/components/schemas/GroupSummary" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/jobs/{job}/sinks/{sink}/groups/{group}:
    parameters: &groupParameters
      - { name: job, in: path, required: true, schema: { type: string } }
      - { name: sink, in: path, required: true, schema: { type: string } }
      - { name: group, in: path, required: true, schema: { type: string } }
    delete:
      operationId: deleteGroup
      summary: Deletes a group. 409 group_active if it has members. Needs the administration token.
      responses: &groupResponses
        "200": { description: The change is durable. }
        default: { $ref: "#/components/responses/Error" }
  /v1/jobs/{job}/sinks/{sink}/groups/{group}/reset:
    parameters: *groupParameters
    post:
      operationId: resetGroup
      summary: Creates a group, or moves one without members. Needs the administration token.
      parameters:
        - name: to
          in: query
          required: true
          description: start, end, or a commit time such as 2027-01-31T00:00:00Z.
          schema: { type: string }
      responses: *groupResponses
  /v1/jobs/{job}/sinks/{sink}/groups/{group}/poll:
    parameters: *groupParameters
    post:
      operationId: pollGroup
      summary: Commits a member's last page, and reads its next. 409 member_superseded after its timeout.
      parameters:
        - name: waitMillis
          in: query
          description: How long to wait for records, up to a third of the timeout.
          schema: { type: integer, minimum: 0 }
        - name: timeoutMillis
          in: query
          description: The member loses its keys unless its next request arrives within this time.
          schema: { type: integer, minimum: 2000, maximum: 600000, default: 6000 }
        - name: maxRecords
          in: query
          description: By default, what the member processes in a third of its timeout, and at least 100.
          schema: { type: integer, minimum: 1 }
      requestBody: &receipt
        description: The receipt of the member's last poll. An empty body joins the group.
        content:
          text/plain:
            schema: { type: string }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                properties:
                  records: { type: array, items: {} }
                  receipt: { type: string }
                  atEnd: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/jobs/{job}/sinks/{sink}/groups/{group}/leave:
    parameters: *groupParameters
    post:
      operationId: leaveGroup
      summary: Commits a member's last page, and frees its keys.
      requestBody: *receipt
      responses: *groupResponses
  /v1/jobs/{job}/stages/{stage}/state:
    parameters:
      - { name: job, in: path, required: true, schema: { type: string } }
      - { name: stage, in: path, required: true, schema: { type: string } }
    post:
      operationId: getStates
      summary: Like getState, for up to 10,000 keys with 2 MiB of encoded state. It changes nothing.
      parameters: &stateSelection
        - name: states
          in: query
          description: The names of the states and timers to return, separated by commas. By default, all.
          schema: { type: string }
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: array, maxItems: 10000, items: {}, description: Keys as text; a composite one as JSON. }
      responses:
        "200":
          description: One object for each key, in their order.
          content:
            application/json:
              schema: { type: array, items: { type: object } }
        default: { $ref: "#/components/responses/Error" }
  /v1/jobs/{job}/stages/{stage}/state/{key}:
    parameters:
      - { name: job, in: path, required: true, schema: { type: string } }
      - { name: stage, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    get:
      operationId: getState
      summary: The key's committed state and timers. Needs the administration token, or one with `--read-state`. 400 state_too_large above 1 MiB; 429 overloaded.
      parameters: *stateSelection
      responses: &stateResponses
        "200":
          description: The members version, state and timers, after any change.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: replaceState
      summary: Replaces them. 409 state_changed if the body has an outdated version; 504 if the outcome is unknown.
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses: *stateResponses
    delete:
      operationId: deleteState
      summary: Deletes them.
      responses: *stateResponses
  /v1/status:
    get:
      operationId: getStatus
      summary: The output of `gtflow status --json`. Needs the read token.
      responses:
        "200":
          description: The cluster as this node sees it.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ClusterStatus" }
        default: { $ref: "#/components/responses/Error" }
  /v1/status/history:
    get:
      operationId: getHistory
      summary: Each stage's totals of the last 15 minutes, every 5 s. Needs the read token.
      responses:
        "200":
          description: A point lacks the tasks of failed nodes if `partitionCount` exceeds its `taskCount`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  stages:
                    type: array
                    items:
                      type: object
                      properties:
                        job: { type: string }
                        stage: { type: string }
                        points:
                          type: array
                          items:
                            type: object
                            properties:
                              timeMillis: { type: integer, format: int64 }
                              partitionCount: { type: integer }
                              totals: { $ref: "#/components/schemas/StageTotals" }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: This node's metrics. Needs the read token.
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /health:
    get:
      operationId: checkHealth
      summary: Readiness.
      security: []
      responses:
        "200": { description: The node is in contact with the controller. }
        "503": { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "The administration token is valid for every request, and a scoped token for those that its scope covers." }
  responses:
    Error:
      description: |
        - 400: a malformed request, parameter or cursor, an unknown parameter, or a CSV header that does not match the source (`invalid_header`)
        - 401, 403: an unknown, expired or revoked token, or one without the permission or scope
        - 404: an unknown path, job, source or sink
        - 409: a sequence gap, a repeat that is too old to compare, or a producer id that was used with other input or through the Java client
        - 410: a cursor before the trimmed start, or a retired producer
        - 413: a body or line over its limit
        - 415: a body that is compressed, whose Content-Type is binary or multipart, or whose header or byte order mark names a charset other than UTF-8
        - 429: too many producers
        - 503: a temporary failure; repeat the same request, on any node
      content:
        application/json:
          schema:
            type: object
            required: [code, message]
            properties:
              code: { type: string, description: "Stable, such as `sequence_gap` or `unavailable`." }
              message: { type: string }
              expectedSequence: { type: integer, format: int64, description: Only with `sequence_gap`. }
  schemas:
    ClusterStatus:
      type: object
      properties:
        reportingNode: { type: string }
        connected: { type: boolean }
        timeMillis: { type: integer, format: int64 }
        tolerance: { $ref: "#/components/schemas/FaultTolerance" }
        missingServerCount: { type: integer, description: How many more servers a majority needs. }
        warnings: { type: array, items: { type: string } }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeSummary" } }
        jobs: { type: array, items: { $ref: "#/components/schemas/JobSummary" } }
        failovers: { type: array, items: { $ref: "#/components/schemas/FailoverSummary" } }
    FaultTolerance:
      type: object
      properties:
        configured: { type: integer }
        present: { type: integer }
    NodeSummary:
      type: object
      properties:
        id: { type: string }
        machine: { type: string }
        zone: { type: string }
        role: { type: string }
        address: { type: string }
        pid: { type: integer, format: int64 }
        state: { type: string }
        dataDirectory: { type: string }
        httpUrl: { type: string }
        kafkaAddress: { type: string, description: Empty without kafka.enabled }
        controller: { type: boolean }
        disk: { $ref: "#/components/schemas/DiskUsage" }
    DiskUsage:
      type: object
      description: All zero for a worker, and for a node that does not answer.
      properties:
        totalBytes: { type: integer, format: int64 }
        freeBytes: { type: integer, format: int64 }
        checkpointBytes: { type: integer, format: int64 }
        historyBytes: { type: integer, format: int64 }
        historyBytesByJob: { type: object, additionalProperties: { type: integer, format: int64 } }
        corruptSegmentCount: { type: integer }
        corruptionCount: { type: integer, format: int64 }
    FailoverSummary:
      type: object
      properties:
        timeMillis: { type: integer, format: int64 }
        node: { type: string }
        cause: { type: string }
        taskCount: { type: integer }
        tasks:
          type: array
          description: Those that run stages, with their present node and state.
          items:
            type: object
            properties:
              job: { type: string }
              task: { type: string }
              node: { type: string }
              state: { type: string }
    JobSummary:
      type: object
      properties:
        name: { type: string }
        state: { type: string }
        stallCause: { type: string, nullable: true }
        bottleneck:
          type: object
          nullable: true
          properties:
            stage: { type: string }
            task: { type: string }
            node: { type: string }
            cause: { type: string, enum: [compute, blocked, state, call, commit, collector, marks, network] }
            taskCount: { type: integer, description: The stage's tasks with this cause. }
            lagMillis: { type: integer, format: int64 }
            description: { type: string }
            remedy: { type: string }
        keyedState:
          type: array
          description: Each stage's state, summed over its tasks. The counts of accesses and reads halve every 10 s.
          items:
            type: object
            properties:
              stage: { type: string }
              storedBytes: { type: integer, format: int64 }
              memoryBytes: { type: integer, format: int64 }
              debtBytes: { type: integer, format: int64 }
              accessCount: { type: integer, format: int64 }
              missCount: { type: integer, format: int64 }
              readCount: { type: integer, format: int64 }
              readNanos: { type: integer, format: int64 }
        eventTimeProgress:
          type: array
          description: The slowest producer of each source that is complete by event time.
          items:
            type: object
            properties:
              stage: { type: string }
              producer: { type: string }
              completeBeforeMillis: { type: integer, format: int64, description: The least int64 if it has no mark yet. }
        laggingProducers: { type: array, items: { $ref: "#/components/schemas/LaggingProducer" } }
        consumers:
          type: array
          description: The jobs that read its sinks.
          items:
            type: object
            properties:
              sink: { type: string }
              job: { type: string }
              heldRecordCount: { type: integer, format: int64, nullable: true, description: The records that the job has yet to read. Null if a task did not answer. }
        readerGroups: { type: array, items: { $ref: "#/components/schemas/GroupSummary" } }
        stages: { type: array, items: { $ref: "#/components/schemas/StageSummary" } }
        channels: { type: array, items: { $ref: "#/components/schemas/ChannelSummary" } }
        tasks: { type: array, items: { $ref: "#/components/schemas/TaskSummary" } }
        systemTasks: { type: array, items: { $ref: "#/components/schemas/TaskSummary" } }
    LaggingProducer:
      type: object
      properties:
        source: { type: string }
        producer: { type: string }
        lagMillis: { type: integer, format: int64 }
        backlogBytes: { type: integer, format: int64 }
        cause: { type: string }
    GroupSummary:
      type: object
      properties:
        sink: { type: string }
        name: { type: string }
        members: { type: integer }
        lagRecords: { type: integer, format: int64 }
        trimmed: { type: boolean, description: Whether records that it has not read were deleted. }
    StageSummary:
      type: object
      properties:
        name: { type: string }
        kind: { type: string }
        group: { type: integer }
        partitionCount: { type: integer }
        busyPermille: { type: integer, description: The mean share of its tasks' time that their threads spend in it. }
        totals: { $ref: "#/components/schemas/StageTotals" }
    StageTotals:
      type: object
      properties:
        recordsPerSecond: { type: number }
        lagMillis: { type: integer, format: int64 }
        stateBytes: { type: integer, format: int64 }
        taskCount: { type: integer, description: The tasks that reported. }
    ChannelSummary:
      type: object
      properties:
        name: { type: string }
        from: { type: string }
        to: { type: string }
        elementType: { type: string }
        ordering: { type: string }
        delivery: { type: string }
        fused: { type: boolean }
        cost: { type: string }
    TaskSummary:
      type: object
      properties:
        name: { type: string }
        stages: { type: array, items: { type: string } }
        group: { type: integer }
        partition: { type: integer }
        range:
          description: The routing hashes of the task's keys, from `start` up to but excluding `end`.
          type: object
          properties:
            start: { type: integer, format: int64 }
            end: { type: integer, format: int64 }
        node: { type: string }
        epoch: { type: integer, format: int64 }
        state: { type: string }
        stallCause: { type: string, nullable: true }
        processedRecordCount: { type: integer, format: int64 }
        queuedInputBytes: { type: integer, format: int64 }
        retainedOutputBytes: { type: integer, format: int64 }
        lagMillis: { type: integer, format: int64 }
        recordsPerSecond: { type: number }
        stateBytes: { type: integer, format: int64 }
        time:
          type: object
          description: The recent permille of compute, blocked, state, call, commit, backpressure, collector and idle.
          additionalProperties: { type: integer }
        hotKeys:
          type: array
          items:
            type: object
            properties:
              key: { type: string }
              percent: { type: integer }
